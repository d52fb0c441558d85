package dev.forkline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Clients that run workflows through one coordinator until told to stop. No request may fail. */
final class Traffic {
  private final TestCluster cluster;
  private final Coordinator door;
  private final Queue<String> completed = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean stopping;

  Traffic(TestCluster cluster, Coordinator door) {
    this.cluster = cluster;
    this.door = door;
    for (int i = 0; i < 4; i++) {
      clients.add(CompletableFuture.runAsync(this::run, Thread::startVirtualThread));
    }
    awaitMore();
  }

  void awaitMore() {
    int goal = completed.size() + 20;
    TestCluster.await(
        "more workflows to complete",
        () -> {
          clients.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
          return completed.size() >= goal ? null : completed.size();
        });
  }

  /** Stops, checks that each workflow paged once, and returns their ids. */
  List<String> finish() {
    awaitMore();
    stopping = true;
    clients.forEach(CompletableFuture::join);
    assertThat(completed).allSatisfy(id -> assertThat(cluster.tools.pages(id)).as(id).isOne());
    return List.copyOf(completed);
  }

  private void run() {
    while (!stopping) {
      String id = UUID.randomUUID().toString();
      ask(TestCluster.submission(id, "page"));
      Reply.Found end = ask(TestCluster.untilNot(Status.RUNNING, id));
      assertThat(end.progress().status()).as("%s", end).isEqualTo(Status.COMPLETED);
      assertThat(String.valueOf(end.steps().getLast().output())).contains(id);
      completed.add(id);
    }
  }

  private Reply.Found ask(Request request) {
    while (true) {
      Reply reply = door.ask(request, TestCluster.PATIENCE_MILLIS).join();
      // The machine that runs the tests may really be overloaded.
      if (!(reply instanceof Reply.Refused refused && refused.cause() == Reply.Cause.OVERLOADED)) {
        return TestCluster.found(reply);
      }
    }
  }
}
