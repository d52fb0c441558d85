package dev.forkline.faults.clients;

import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Wait;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Times submissions all through the faults. Each needs its shard's leader, that leader's lease and
 * a commit, and is sent to every coordinator, so its time is the shard's and not a client's luck.
 */
public final class Stopwatch implements AutoCloseable {
  private static final String NAMESPACE = "/v1/namespaces/stopwatch";

  /** So that each of 24 shards is asked about every two seconds and a half. */
  private static final long GAP_MILLIS = 100;

  /** A stall has been shown by then, and more would only pile up. */
  private static final int MAX_OPEN = 200;

  private final Api api;
  private final Recorder recorder;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore room = new Semaphore(MAX_OPEN);
  private volatile boolean closed;

  public Stopwatch(Api api, Recorder recorder) {
    this.api = api;
    this.recorder = recorder;
    var runbook = Json.object();
    runbook.putArray("steps").addObject().put("id", "nothing").put("wait", "1ms");
    api.insist("PUT", NAMESPACE, Json.object());
    api.insist("PUT", NAMESPACE + "/runbooks/tick", runbook);
    threads.execute(this::run);
  }

  private void run() {
    while (!closed) {
      if (room.tryAcquire()) {
        long began = Clock.now();
        Thread.startVirtualThread(() -> time("tick-" + began, began));
      }
      Clock.sleep(GAP_MILLIS);
    }
  }

  private void time(String id, long began) {
    var accepted = new CompletableFuture<Boolean>();
    for (String node : api.nodes()) {
      Thread.startVirtualThread(() -> insist(node, id, accepted));
    }
    accepted.join();
    recorder.add(new Wait(id, began, Clock.now()));
    room.release();
  }

  private void insist(String node, String id, CompletableFuture<Boolean> accepted) {
    var submission = Json.object().put("runbook", "tick");
    while (!accepted.isDone()) {
      int status = api.send(node, "PUT", NAMESPACE + "/workflows/" + id, submission).status();
      if (status / 100 == 2 || closed) {
        accepted.complete(status / 100 == 2);
      } else {
        Clock.sleep(2 * GAP_MILLIS);
      }
    }
  }

  /** Those that are still open are recorded with the time that they have taken so far. */
  @Override
  public void close() {
    closed = true;
    threads.close();
    room.acquireUninterruptibly(MAX_OPEN);
  }
}
