package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OutageMetricsTest {
  private static final Rig RIG = Rig.shared();

  @AfterEach
  void catchUp() {
    RIG.catalogIsBehind = false;
  }

  @Test
  void aNodeThatCannotJudgeATokenShowsItsOwnGaugesAndNoTenant() {
    Client team = RIG.namespace();
    team.put("/runbooks/look", "steps: [{id: look, tool: echo}]").expect(201);
    team.run("w", "look");
    Client scraper = RIG.root.with(RIG.root.under("/v1").as("outage-scraper", "read").token());
    RIG.catalogIsBehind = true;

    Client.Response scraped = scraper.get("/metrics");

    assertThat(scraped.status()).isEqualTo(200);
    assertThat(scraped.text())
        .contains("forkline_replicas_without_leader ")
        .doesNotContain("namespace=");
    assertThat(scraper.with(null).get("/metrics").status()).isEqualTo(401);
  }
}
