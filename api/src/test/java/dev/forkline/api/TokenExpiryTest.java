package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TokenExpiryTest {
  private static final Rig RIG = Rig.shared();

  @Test
  void anExpiredTokenIsRevokedAndItsNameIsFree() {
    Client in = RIG.namespace();
    JsonNode brief =
        in.post("/tokens", "{'name': 'brief', 'role': 'read', 'expires': '1ms'}").expect(201);
    JsonNode lasting =
        in.post("/tokens", "{'name': 'lasting', 'role': 'read', 'expires': '30d'}").expect(201);

    Rig.until(() -> !in.get("/tokens").text().contains("brief"));

    in.with(brief.get("token").asText()).get("").expect(401);
    in.with(lasting.get("token").asText()).get("").expect(200);
    assertThat(
            Duration.between(
                Instant.parse(lasting.get("created_at").asText()),
                Instant.parse(lasting.get("expires_at").asText())))
        .isCloseTo(Duration.ofDays(30), Duration.ofHours(1));
    JsonNode last =
        in.get("/audit")
            .expect(200)
            .at("/entries")
            .valueStream()
            .filter(it -> it.get("by").asText().equals("(expiry)"))
            .findFirst()
            .orElseThrow();
    assertThat(last.get("action").asText()).isEqualTo("revoked token brief");
    in.as("brief", "read").get("").expect(200);
  }

  @Test
  void aNodeRefusesAnExpiredTokenThatIsStillInTheCatalog() {
    Client in = RIG.namespace();
    Client hourly =
        in.with(
            in.post("/tokens", "{'name': 'hourly', 'role': 'read', 'expires': '1h'}")
                .expect(201)
                .get("token")
                .asText());
    RIG.timeOfDayAhead = Duration.ofHours(1);
    try {
      assertThat(hourly.get("").detail(401)).contains("expired");
    } finally {
      RIG.timeOfDayAhead = Duration.ZERO;
    }
  }

  @Test
  void aLifetimeHasBounds() {
    for (String wrong : new String[] {"0s", "3651d", "soon"}) {
      assertThat(
              RIG.root
                  .post(
                      "/v1/tokens",
                      "{'name': 'never', 'role': 'read', 'expires': '%s'}".formatted(wrong))
                  .detail(400))
          .contains("expires");
    }
  }
}
