package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.admission.AdmissionController;
import dev.forkline.coordinator.admission.LiveCounts;
import dev.forkline.core.port.Timeshare;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.expression.WorkRation;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** One leader's use of its node's time, which goes on the namespaces' usage. */
final class TermTime implements Timeshare {
  /** A sixty-fourth of a step's budget. It bounds the functions that are paid for in advance. */
  private static final long RATION = 1 << 20;

  private static final long RATION_NANOS = 10_000_000;

  /** About what it costs to log a byte, replicate it, store it and show it to a client. */
  private static final long NANOS_PER_BYTE = 10;

  private final AdmissionController admission;
  private final SideThreads side;
  final LiveCounts.Seat counted;
  private final Map<String, Integer> live = new HashMap<>();
  private final Map<String, Long> left = new HashMap<>();

  TermTime(AdmissionController admission, SideThreads side, ShardTerm seat) {
    counted = admission.seat(seat.shard(), seat.term());
    this.admission = admission;
    this.side = side;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public WorkRation ration() {
    long until = System.nanoTime() + RATION_NANOS;
    return new WorkRation(RATION, () -> System.nanoTime() - until > 0);
  }

  @Override
  public void aside(String namespace, Runnable job) {
    side.run(namespace, job);
  }

  @Override
  public <T> T atOnce(Supplier<T> evaluation) {
    return side.room.houseUrgently(evaluation);
  }

  @Override
  public void used(String namespace, long nanos, long waitedMillis) {
    admission.used(namespace, nanos, waitedMillis);
  }

  void committed(String namespace, StepRecord step) {
    admission.used(namespace, step.bytes() * NANOS_PER_BYTE);
    if (step.timing().attempts() > 0) {
      admission.called(namespace, step.timing().repliedAt() - step.timing().sentAt());
    }
  }

  @Override
  public void live(String namespace, int change) {
    live.merge(namespace, change, (before, _) -> before + change == 0 ? null : before + change);
    counted.add(namespace, change);
    admission.live(namespace, change);
  }

  @Override
  public void leftWrites(String namespace, long bytes) {
    left.merge(namespace, bytes, (before, _) -> before + bytes == 0 ? null : before + bytes);
    admission.leftWrites.add(namespace, bytes);
  }

  /** A leader that has failed may not have counted its workflows out. */
  void end() {
    live.forEach((namespace, count) -> admission.live(namespace, -count));
    live.clear();
    left.forEach((namespace, bytes) -> admission.leftWrites.add(namespace, -bytes));
    left.clear();
  }
}
