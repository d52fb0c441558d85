package dev.forkline.core.shard;

import dev.forkline.core.port.Timeshare;
import dev.forkline.runbook.expression.WorkRation;
import java.util.ArrayDeque;
import java.util.Deque;

/** A node's time as a story sets it. At first, moves take none and every evaluation is cheap. */
final class StoryTime implements Timeshare {
  long nanosPerMove;
  long ration = Long.MAX_VALUE;
  int live;
  long leftBytes;
  final Deque<Runnable> jobs = new ArrayDeque<>();
  private long nanos;

  @Override
  public long nanos() {
    nanos += nanosPerMove;
    return nanos;
  }

  @Override
  public WorkRation ration() {
    return new WorkRation(ration);
  }

  @Override
  public void aside(String namespace, Runnable job) {
    jobs.add(job);
  }

  @Override
  public void live(String namespace, int change) {
    live += change;
  }

  @Override
  public void leftWrites(String namespace, long bytes) {
    leftBytes += bytes;
  }
}
