package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test plays the leader for the watch, so it sees all that the watch and the webhook ask. */
class PendingAlertsTest {
  private static final Rig RIG = Rig.shared();
  private static final String STEPS = "steps: [{id: look, tool: echo}]";

  private final Client team = RIG.namespace();
  private final List<Request.Prepare> prepared = new CopyOnWriteArrayList<>();
  private final List<Request.ClaimPreparation> claimed = new CopyOnWriteArrayList<>();
  private final AtomicInteger looks = new AtomicInteger();

  @BeforeEach
  void define() {
    String inputs = "inputs: {service: string, region: string}\n";
    team.put("/runbooks/triage", "prepare: true\n" + inputs + STEPS).expect(201);
    team.put("/runbooks/plain", inputs + STEPS).expect(201);
    team.put("/runbooks/untyped", "prepare: true\n" + STEPS).expect(201);
  }

  @AfterEach
  void endTheWatch() {
    team.put("/alert-routes", "{'routes': []}").expect(200);
    RIG.leader = _ -> null;
  }

  private void prometheusShows(String... rules) {
    String groups = "[{'interval': 2, 'rules': [%s]}]".formatted(String.join(",", rules));
    RIG.leader =
        request -> {
          switch (request) {
            case Request.Look _ -> {
              looks.incrementAndGet();
              return new Reply.Looked(Json.parse(groups.replace('\'', '"')));
            }
            case Request.Prepare prepare -> prepared.add(prepare);
            case Request.ClaimPreparation claim -> claimed.add(claim);
            default -> {}
          }
          return null;
        };
  }

  private static String rule(String service, String state, int forSeconds) {
    return "{'duration': %d, 'alerts': [{'state': '%s', 'activeAt': '%s', 'labels': {'service': '%s'}}]}"
        .formatted(forSeconds, state, Instant.ofEpochMilli(RIG.coordinator().now()), service);
  }

  @Test
  void onlyAnAlertThatIsAboutToFireIsPreparedAndOnlyOnce() {
    prometheusShows(
        rule("cart", "pending", 19),
        rule("later", "pending", 3_600),
        rule("fired", "firing", 0),
        rule("elsewhere", "pending", 10));
    team.put(
            "/alert-routes",
            """
            {'routes': [{'match': {'service': 'elsewhere'}, 'runbook': 'plain'},
              {'match': {'region': 'north'}, 'runbook': 'triage', 'prepare': {'tool': 'echo', 'labels': {'region': 'north'}}}]}
            """)
        .expect(200);
    Rig.until(() -> looks.get() >= 3);

    assertThat(prepared).hasSize(1);
    Request.Prepare cart = prepared.getFirst();
    assertThat(cart.input()).hasToString("{\"region\":\"north\",\"service\":\"cart\"}");
    assertThat(cart.dueInMillis()).isLessThanOrEqualTo(20_000);

    team.post(
            "/alertmanager",
            """
            {'alerts': [{'status': 'firing', 'fingerprint': 'a1', 'startsAt': '2024-01-01T09:00:00Z',
              'labels': {'service': 'cart', 'region': 'north'}}]}
            """)
        .expect(200);
    assertThat(claimed)
        .containsExactly(
            new Request.ClaimPreparation(
                cart.key(),
                Map.of("service", "cart", "region", "north"),
                "triage.a1.1704099600000"));
  }

  @Test
  void aRouteCannotPrepareWhatNoFiringCouldAdopt() {
    Map.of(
            "'runbook': 'plain', 'prepare': {'tool': 'echo'}", "prepare: true",
            "'runbook': 'untyped', 'prepare': {'tool': 'echo'}", "only labels and annotations",
            "'runbook': 'triage', 'prepare': {'tool': 'page'}", "prepare.tool",
            "'runbook': 'triage', 'prepare': {'tool': 'echo', 'ahead': '5m'}", "prepare.ahead",
            "'runbook': 'triage', 'mode': 'serial', 'prepare': {'tool': 'echo'}", "serial")
        .forEach(
            (route, reason) ->
                assertThat(team.put("/alert-routes", "{'routes': [{" + route + "}]}").detail(400))
                    .contains(reason));
  }

  @Test
  void aPreparationIsAcceptedAndShowsNothing() {
    team.put("/workflows/soon/preparation", "{'runbook': 'untyped'}").expect(202);
    team.get("/workflows/soon").expect(404);
  }
}
