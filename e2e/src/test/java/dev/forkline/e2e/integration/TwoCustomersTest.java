package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Two customers have the same addresses, pool, tools and runbook. One is cut off in mid-write. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class TwoCustomersTest {
  private static final int WORKFLOWS = 1_000;
  private static final int CUT_AT = 400;
  private static final int MENDED_AT = 850;
  private static final int GAP_MILLIS = 25;

  @Test
  void neitherLearnsOfTheOtherNorFeelsItsOutage(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      assumeTrue(
          machine.run(machine.command("unshare", "--map-root-user", "--net", "true")).exit() == 0,
          "This machine makes no network namespaces.");
      var site = new Site(machine);
      CustomerNetwork acme = machine.own(new CustomerNetwork(machine, site, "acme-corp"));
      CustomerNetwork globex = machine.own(new CustomerNetwork(machine, site, "globex-inc"));
      machine.until(
          "both have a worker",
          () ->
              site.cluster.send(Request.to("cluster")).path("pools").findValues("id").size() == 2);

      Instant start = Instant.now();
      for (int i = 0; i < WORKFLOWS; i++) {
        Thread.sleep(Duration.between(Instant.now(), start.plusMillis((long) i * GAP_MILLIS)));
        if (i == CUT_AT) {
          acme.cut();
        } else if (i == MENDED_AT) {
          checkOutage(machine, site, acme, globex);
          acme.mend();
        }
        acme.workflows.submit(acme.name + i, "check", Site.json("{}"));
        globex.workflows.submit(globex.name + i, "check", Site.json("{}"));
      }

      checkEnd(site, acme, globex);
      checkEnd(site, globex, acme);
      System.out.printf(
          "The other's p99: %d ms before the cut, and %d ms during it.%n",
          p99(globex, CUT_AT / 2, CUT_AT), p99(globex, CUT_AT, MENDED_AT));
    }
  }

  private static void checkOutage(
      Machine machine, Site site, CustomerNetwork cut, CustomerNetwork other) throws Exception {
    Site.assertStatus(other.workflows.await(other.name + (MENDED_AT - 1)), "completed");
    Request doubts = Request.to("namespaces", cut.name, "workflows").with("status", "in_doubt");
    machine.until(
        "its open writes are in doubt",
        () -> !site.cluster.send(doubts).path("workflows").isEmpty());
    assertThat(site.cluster.send(doubts).path("workflows"))
        .as("no unsent write is in doubt")
        .allMatch(
            row -> Integer.parseInt(row.path("id").asText().substring(cut.name.length())) < CUT_AT);
    assertThat(cut.workflows.get(cut.name + (MENDED_AT - 1)).toString()).contains("no_worker");
  }

  private static void checkEnd(Site site, CustomerNetwork own, CustomerNetwork other)
      throws Exception {
    for (int i = 0; i < WORKFLOWS; i++) {
      JsonNode state = own.workflows.watch(own.name + i, _ -> true);
      assertThat(state.path("output").asText()).as("%s", state).isEqualTo(own.name);
    }
    assertThat(own.pages()).hasSize(WORKFLOWS).doesNotHaveDuplicates();
    assertThat(own.received().contains(own.name)).isTrue();
    assertThat(own.received().contains(other.name)).isFalse();
    assertThatThrownBy(
            () ->
                Stub.get(
                    site.apis.getFirst() + "/v1/whoami", "Authorization", "Bearer " + own.token()))
        .hasMessageEndingWith("401");
  }

  private static long p99(CustomerNetwork customer, int from, int to) throws InterruptedException {
    var waits = new ArrayList<Long>();
    for (int i = from; i < to; i++) {
      JsonNode state = customer.workflows.get(customer.name + i);
      waits.add(
          Duration.between(
                  Instant.parse(state.path("started_at").asText()),
                  Instant.parse(state.path("ended_at").asText()))
              .toMillis());
    }
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }
}
