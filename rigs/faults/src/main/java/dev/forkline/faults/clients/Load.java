package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.tools.Canary;
import dev.forkline.faults.tools.World;
import dev.forkline.faults.workload.Draws;
import dev.forkline.faults.workload.Runbook;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** Starts workflows at a steady rate, whether or not the cluster keeps up. */
public final class Load {
  /** Past this, arrivals are dropped and counted, so that a dead cluster cannot fill the heap. */
  private static final int MAX_OPEN_WORKFLOWS = 20_000;

  private static final int GROUPS_ONE_IN = 13;
  private static final int LOCKS_ONE_IN = 11;
  private static final int READERS = 96;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Client client;
  private final Draws draws;
  private final World world;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<String> started = new ConcurrentLinkedQueue<>();
  private final AtomicInteger open = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();
  private final AtomicInteger dropped = new AtomicInteger();

  public Load(Client client, Draws draws, World world) {
    this.client = client;
    this.draws = draws;
    this.world = world;
  }

  public void run(double perSecond, Duration duration, Canary canary) {
    long start = Clock.now();
    for (int number = 0; number < perSecond * duration.toSeconds(); number++) {
      LockSupport.parkNanos((start + (long) (number * 1e6 / perSecond) - Clock.now()) * 1000);
      if (open.get() < MAX_OPEN_WORKFLOWS) {
        start(number, canary);
      } else {
        dropped.incrementAndGet();
      }
    }
  }

  private void start(int number, Canary canary) {
    open.incrementAndGet();
    String id = WorkflowIds.of(number);
    var operator = new Operator(client, world, canary, threads, draws.about("operator " + id));
    threads.execute(
        () -> {
          try {
            ObjectNode submission = draws.submission(number);
            Runbook locking = number % 4 == 0 ? Runbook.REFRESH : Runbook.RENEW;
            if (number % GROUPS_ONE_IN == 0 && client.offers(Runbook.DECLARE)) {
              submission.put("runbook", Runbook.DECLARE.name());
            } else if (number % LOCKS_ONE_IN == 0 && client.offers(locking)) {
              submission.put("runbook", locking.name());
            }
            // Labels came with the same release as locks.
            if (number % 2 == 0 && client.offers(Runbook.RENEW)) {
              submission.putObject("labels").put("ticket", "T-" + number % 10);
            }
            started.addAll(operator.run(id, submission));
          } finally {
            open.decrementAndGet();
            ended.incrementAndGet();
          }
        });
  }

  /** Races some writes with a cancel, and others with a read that must show the steps before. */
  public void onWrite(String id) {
    int roll = ThreadLocalRandom.current().nextInt(100);
    if (roll < 12 && !client.isStopped()) {
      threads.execute(() -> client.read(id, roll < 2 ? Ask.CANCEL : Ask.GET));
    }
  }

  /** Waits for the open workflows, for as long as they keep ending. */
  public void drain() {
    awaitZero(open::get);
    Clock.sleep(2000); // The last workflows' watchers and late requests.
    client.stop();
    threads.close();
  }

  /**
   * Reads the workflows once more, or an even sample of {@code most}, while the cluster answers.
   */
  public void readAgain(Client reader, Ask ask, int most) {
    int stride = Math.max(1, Math.ceilDiv(started.size(), most));
    var left = new LinkedBlockingQueue<String>();
    started.stream().filter(id -> WorkflowIds.number(id) % stride == 0).forEach(left::add);
    try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < READERS; i++) {
        readers.execute(
            () -> {
              for (String id = left.poll(); id != null && !reader.isStopped(); id = left.poll()) {
                reader.insist(id, ask, Json.object());
              }
            });
      }
      readers.shutdown();
      awaitZero(() -> readers.isTerminated() ? 0 : left.size() + 1);
      reader.stop();
    }
  }

  private static void awaitZero(IntSupplier count) {
    boolean falling = true;
    while (count.getAsInt() > 0 && falling) {
      int before = count.getAsInt();
      falling = before == 0 || Clock.await(PATIENCE, () -> count.getAsInt() < before);
    }
  }

  public String progress() {
    return "%d workflows ended, %d open, %d not started"
        .formatted(ended.get(), open.get(), dropped.get());
  }
}
