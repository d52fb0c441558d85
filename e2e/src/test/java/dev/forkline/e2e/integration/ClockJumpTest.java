package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every node's wall clock moves and its monotonic clock does not, as when a machine has slept. */
@Tag("long")
class ClockJumpTest {
  private static final Duration JUMP = Duration.ofDays(40);
  private static final Duration CLOSE = Duration.ofMinutes(1);

  @Test
  void timersAndWindowsFollowAJumpAndQueriesFollowItBack(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var clocks = new WallClocks(machine);
      var site = new Site(machine);
      Stub pager = machine.own(new Stub(_ -> new Stub.Answer(200, "{}")));
      machine.write(
          "definitions/all.yaml",
          """
          {kind: tool, name: page, effect: write, url: '%s'}
          ---
          kind: runbook
          name: wake
          steps: [{id: wake, tool: page, idempotency_key: cart, idempotency_window: 1h}]
          output: ${{ workflow.started_at }}
          ---
          {kind: runbook, name: nap, steps: [{id: nap, wait: 1h}]}
          ---
          {kind: runbook, name: doze, steps: [{id: doze, wait: 10s}]}
          """
              .formatted(pager.url()));
      site.apply("default");
      assertStartsAt(site.run("before", "wake", "{}"), Instant.now());
      site.workflows.submit("nap", "nap", Site.json("{}"));

      clocks.setOffBy(JUMP);
      machine.until("the wait is over", () -> site.workflows.await("nap").has("ended_at"));

      assertStartsAt(site.run("after", "wake", "{}"), Instant.now().plus(JUMP));
      assertThat(pager.calls).as("the key's window has passed").hasSize(2);

      clocks.setOffBy(Duration.ZERO);
      Thread.sleep(2000); // No answer shows when every node has heard of it.

      assertStartsAt(site.run("back", "wake", "{}"), Instant.now());
      assertThat(pager.calls).as("a window's length is as before").hasSize(2);

      site.workflows.submit("doze", "doze", Site.json("{}"));
      site.forkline("down").exits(0);
      site.up();
      machine.until("a short wait is over", () -> site.workflows.await("doze").has("ended_at"));
      assertStartsAt(site.run("restarted", "wake", "{}"), Instant.now());
      assertThat(site.forkline("list", "--json").exits(0).json().findValuesAsText("started_at"))
          .filteredOn(time -> Instant.parse(time).isAfter(Instant.now().plus(CLOSE)))
          .as("only the one that began while the clocks were wrong")
          .hasSize(1);
    }
  }

  private static void assertStartsAt(JsonNode state, Instant time) {
    assertStatus(state, "completed");
    assertThat(Instant.parse(state.path("output").asText()))
        .isEqualTo(Instant.parse(state.path("started_at").asText()))
        .isCloseTo(time, within(CLOSE));
  }
}
