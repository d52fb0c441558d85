package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Patience.pause;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Story;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class SickCoordinatorTest extends Story {
  @Test
  void aStarvedCoordinatorSaysSoAndLeadsNothingUntilItIsWell() {
    Node starved = cluster.coordinators().getLast();
    var over = new AtomicBoolean();
    var starving =
        CompletableFuture.runAsync(() -> starve(starved, over), Thread::startVirtualThread);
    try {
      Api own = cluster.api(starved);
      await("its answers name the cause")
          .until(
              () ->
                  own.ask("GET", "/healthz", "")
                      .is(200)
                      .header("Forkline-Sick")
                      .equals("starved_cpu"));
      await("its metrics do")
          .until(
              () ->
                  own.ask("GET", "/metrics", "")
                      .text()
                      .contains("forkline_sick{cause=\"starved_cpu\"} 1"));
      await("the status does").until(() -> statusOf(starved).path("sick").asText().contains("CPU"));
      await("it leads nothing").until(() -> statusOf(starved).path("leads").asInt(-1) == 0);
      call(write()).ends("completed");
    } finally {
      over.set(true);
      starving.join();
    }

    await("it leads again").until(() -> statusOf(starved).path("leads").asInt() > 0);
    assertThat(cluster.api(starved).ask("GET", "/healthz", "").header("Forkline-Sick")).isEmpty();
  }

  private static void starve(Node node, AtomicBoolean over) {
    while (!over.get()) {
      node.signal("STOP");
      pause(250);
      node.signal("CONT");
      pause(20);
    }
  }

  private JsonNode statusOf(Node node) {
    return cluster
        .api(cluster.coordinators().getFirst())
        .ask("GET", "/v1/cluster", "")
        .json()
        .path("coordinators")
        .valueStream()
        .filter(each -> each.path("id").asText().equals(node.id()))
        .findFirst()
        .orElseThrow();
  }
}
