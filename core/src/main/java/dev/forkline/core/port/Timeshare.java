package dev.forkline.core.port;

import dev.forkline.runbook.expression.WorkRation;
import java.util.function.Supplier;

/** The node's time, which its leaders spend on namespaces. Nothing here affects a result. */
public interface Timeshare {
  /** For a node on which work takes no time, so that nothing ever has to wait. */
  Timeshare BOUNDLESS =
      new Timeshare() {
        @Override
        public long nanos() {
          return 0;
        }

        @Override
        public WorkRation ration() {
          return new WorkRation(Long.MAX_VALUE);
        }

        @Override
        public void aside(String namespace, Runnable job) {
          job.run();
        }
      };

  /** A stopwatch. */
  long nanos();

  /** How much a workflow may evaluate at a stretch on its leader's turn. */
  WorkRation ration();

  /** Runs a job on another thread, some time. */
  void aside(String namespace, Runnable job);

  /** Runs a dear evaluation that cannot be put aside. It may wait for the heap that others hold. */
  default <T> T atOnce(Supplier<T> evaluation) {
    return evaluation.get();
  }

  /** A workflow has had so much of its leader's time, after waiting so long for it. */
  default void used(String namespace, long nanos, long waitedMillis) {}

  /** The leader has one live workflow more, or one fewer. */
  default void live(String namespace, int change) {}

  /** The leader holds so much more heap, or less, in writes for which no step waits. */
  default void leftWrites(String namespace, long bytes) {}
}
