package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A worker's reads that may ask for a new deadline, until they have left. */
final class StagedReads {
  private static final class Read {
    final String leader;
    final boolean tellsLeaving;
    long deadline;
    boolean hasPlace;
    boolean withdrawn;

    Read(String leader, ToWorker.StageRead order) {
      this.leader = leader;
      tellsLeaving = order.tellsLeaving();
      deadline = order.read().deadline();
    }
  }

  private final Map<CallId, Read> reads = new LinkedHashMap<>();
  private final Consumer<WorkerEffect> effects;

  StagedReads(Consumer<WorkerEffect> effects) {
    this.effects = effects;
  }

  void add(String from, ToWorker.StageRead order) {
    reads.put(order.read().call().id(), new Read(from, order));
  }

  void foundPlace(CallId call, long now) {
    Read read = reads.get(call);
    if (read != null) {
      read.hasPlace = true;
      proceedOrAsk(call, read, now);
    }
  }

  void go(CallId call, long deadline, long now) {
    Read read = reads.get(call);
    if (read != null) {
      read.deadline = Math.max(read.deadline, deadline);
      proceedOrAsk(call, read, now);
    }
  }

  void withdraw(CallId call, long now) {
    Read read = reads.get(call);
    if (read != null) {
      read.withdrawn = true;
      proceedOrAsk(call, read, now);
    }
  }

  /** Their leaders count them as lost with their link. */
  void withdrawAll(long now) {
    List.copyOf(reads.keySet()).forEach(call -> withdraw(call, now));
  }

  void ended(CallId call) {
    reads.remove(call);
  }

  private void proceedOrAsk(CallId call, Read read, long now) {
    if (!read.hasPlace) {
      return;
    }
    if (read.withdrawn) {
      reads.remove(call);
      effects.accept(new WorkerEffect.Proceed(call, Long.MIN_VALUE));
    } else if (now > read.deadline) {
      effects.accept(new WorkerEffect.Tell(read.leader, new FromWorker.Ready(call)));
    } else {
      reads.remove(call);
      effects.accept(new WorkerEffect.Proceed(call, read.deadline));
      if (read.tellsLeaving) {
        effects.accept(new WorkerEffect.Tell(read.leader, new FromWorker.ReadLeft(call)));
      }
    }
  }
}
