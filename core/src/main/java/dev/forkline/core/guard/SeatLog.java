package dev.forkline.core.guard;

import java.util.Map;

/**
 * The log of a shard that this node leads, as its guard uses it. Any thread may call it. What is to
 * run afterwards runs on any thread, and never if the seat is lost first.
 */
public interface SeatLog {
  /** For a leader that nobody can depose. */
  SeatLog UNCONTESTED =
      new SeatLog() {
        @Override
        public Map<String, Long> refills(ToolId tool) {
          return Map.of();
        }

        @Override
        public void afterRound(Runnable then) {
          then.run();
        }

        @Override
        public void record(ToolId tool, Map<String, Long> fullAt, Runnable then) {
          then.run();
        }
      };

  /** What was last recorded for the tool, by any leader, and made late enough for this clock. */
  Map<String, Long> refills(ToolId tool);

  /** Proves that this node still led the shard at some moment after this call. */
  void afterRound(Runnable then);

  /** The same, and tells later leaders when the tool's buckets will be full. */
  void record(ToolId tool, Map<String, Long> fullAt, Runnable then);
}
