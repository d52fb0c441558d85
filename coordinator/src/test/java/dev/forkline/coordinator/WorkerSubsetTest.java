package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("long")
class WorkerSubsetTest {
  private static final int COORDINATORS = 8;
  private static final int WORKERS = 32;

  @TempDir Path directory;

  @Test
  void newLeadersFinishTheOpenCallsOfWorkersThatTheyHadNoLinkTo() throws IOException {
    try (var cluster = TestCluster.start(directory, COORDINATORS, 2)) {
      awaitLinks(cluster, 2 * COORDINATORS); // Two workers are too few to share out.
      cluster.startWorkers(WORKERS);
      // The first two have dialled much, and so keep their links for a while.
      WorkerId[] firstTwo = {cluster.worker(0).id(), cluster.worker(1).id()};
      awaitLinks(cluster, 3 * (WORKERS - 2), firstTwo);

      CompletableFuture<Integer> pager = cluster.tools.stallPages();
      List<String> paging = submitMany(cluster, "paging", cluster.tools::pages);
      CompletableFuture<Void> echo = cluster.tools.stallEchoes();
      List<String> reading = submitMany(cluster, "reading", cluster.tools::echoes);

      String leader = requireNonNull(cluster.any().peers().leader(0));
      cluster.stop(leader);
      cluster.any().grow(6, "growth").join();
      TestCluster.await(
          "the growth", () -> cluster.any().ownShards().shards() == 6 ? null : "under way");
      // Each shard has ended its adoption once it makes a new read.
      List<String> later = submitMany(cluster, "later", cluster.tools::echoes);
      echo.complete(null);
      pager.complete(200);

      for (String id : Stream.of(paging, reading, later).flatMap(List::stream).toList()) {
        assertThat(cluster.ask(TestCluster.untilNot(Status.RUNNING, id)).progress().status())
            .as(id)
            .isEqualTo(Status.COMPLETED);
        assertThat(List.of(cluster.tools.echoes(id), cluster.tools.pages(id)))
            .as(id)
            .containsOnly(1);
      }
      cluster.start(leader);
      awaitLinks(cluster, 3 * (WORKERS - 2), firstTwo);
      cluster.worker(0).drain();
      assertThat(cluster.worker(0).finished().join()).isTrue();
    }
  }

  private static List<String> submitMany(
      TestCluster cluster, String prefix, Function<String, Integer> calls) {
    List<String> ids = IntStream.range(0, 30).mapToObj(i -> prefix + i).toList();
    for (String id : ids) {
      Request.Submit usual = TestCluster.submission(id, "page");
      cluster.ask(
          new Request.Submit(usual.key(), "page", usual.input(), Mode.SERIAL, false, "test", null));
    }
    TestCluster.await(
        "the calls", () -> ids.stream().filter(id -> calls.apply(id) == 0).findAny().orElse(null));
    return ids;
  }

  private static void awaitLinks(TestCluster cluster, int links, WorkerId... except) {
    TestCluster.await(
        links + " links",
        () -> {
          List<Integer> each =
              cluster.nodes().stream()
                  .map(
                      node ->
                          Sets.difference(
                                  Set.copyOf(node.parts.shards.workers().all()), Set.of(except))
                              .size())
                  .toList();
          return each.stream().mapToInt(it -> it).sum() == links ? null : each;
        });
  }
}
