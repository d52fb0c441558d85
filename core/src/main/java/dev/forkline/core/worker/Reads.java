package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's open reads, and the finished ones that a new leader may yet adopt. */
final class Reads {
  /** Past either bound the oldest result goes, and a new leader would make that read again. */
  static final long MAX_KEPT_BYTES = 32L << 20;

  static final long MAX_KEPT_MILLIS = 120_000;
  private static final long REMIND_AGAIN_MILLIS = 1_000;
  private static final int OVERHEAD_BYTES = 512;
  private static final Comparator<CallId> ISSUED =
      Comparator.comparingLong(CallId::term).thenComparingLong(CallId::number);

  private final Map<CallId, Read> open = new LinkedHashMap<>();
  private final SequencedMap<CallId, Read> finished = new LinkedHashMap<>();

  /** For each shard, the last read that was forgotten. No read up to it is made any more. */
  private final Map<Integer, CallId> floors = new HashMap<>();

  private record Reminder(long at, CallId call) {}

  private final Queue<Reminder> reminders =
      new PriorityQueue<>(Comparator.comparingLong(Reminder::at));

  private final Consumer<DeskEffect> effects;
  private long keptBytes;

  Reads(Consumer<DeskEffect> effects) {
    this.effects = effects;
  }

  int open() {
    return open.size();
  }

  int size() {
    return open.size() + finished.size();
  }

  void asked(String from, ToWorker.Read order, boolean refused, long now) {
    CallId call = order.call().id();
    Read known = finished.get(call);
    if (known != null && known.outcome != null) {
      tell(from, new FromWorker.ReadEnded(call, known.outcome, known.tookMillis));
    } else if (open.containsKey(call)) {
      return;
    } else if (refused || now > order.deadline() || mayBeForgotten(call)) {
      tell(from, new FromWorker.ReadEnded(call, new Outcome.NotSent(), 0));
    } else {
      open.put(call, new Read(order, now, from));
      Long overdueMillis = order.call().overdueMillis();
      if (overdueMillis != null) {
        reminders.add(new Reminder(now + overdueMillis, call));
      }
      effects.accept(new DeskEffect.MakeRead(order.call(), order.deadline()));
    }
  }

  /** Were a read made twice, a new leader could take the first's result with the second's age. */
  private boolean mayBeForgotten(CallId call) {
    CallId floor = floors.get(call.shard());
    return floor != null && ISSUED.compare(call, floor) <= 0;
  }

  void ended(CallId call, Outcome outcome, long now) {
    Read read = open.remove(call);
    if (read == null) {
      return;
    }
    while (!reminders.isEmpty() && !open.containsKey(reminders.element().call())) {
      reminders.remove();
    }
    read.tookMillis = now - read.askedAt;
    read.tool = null;
    if (read.forgotten) {
      tell(read.leader, new FromWorker.ReadDropped(call, withoutOutput(outcome), read.tookMillis));
      return;
    }
    tell(read.leader, new FromWorker.ReadEnded(call, outcome, read.tookMillis));
    read.outcome = outcome;
    finished.put(call, read);
    keptBytes += read.bytes();
    while (keptBytes > MAX_KEPT_BYTES) {
      forget(finished.firstEntry().getKey());
    }
  }

  void forget(CallId call) {
    floors.merge(call.shard(), call, BinaryOperator.maxBy(ISSUED));
    Read kept = finished.remove(call);
    if (kept != null) {
      keptBytes -= kept.bytes();
    }
    Read running = open.get(call);
    if (running != null) {
      running.forgotten = true;
    }
  }

  /** Gives the shard's reads of earlier terms to a new leader. */
  FromWorker.Holding handOver(
      int shard, long term, String leader, List<FromWorker.Term> terms, long now) {
    var held = new ArrayList<FromWorker.HeldRead>();
    var atTools = new ArrayList<FromWorker.OpenRead>();
    for (Map<CallId, Read> reads : List.of(finished, open)) {
      reads.forEach(
          (call, read) -> {
            if (call.shard() == shard && call.term() < term) {
              read.leader = leader;
              if (!read.forgotten) {
                held.add(read.held(call, now));
              }
              if (read.tool != null) {
                String namespace = read.version.workflow().namespace();
                atTools.add(
                    new FromWorker.OpenRead(call, namespace, read.tool, now - read.askedAt));
              }
            }
          });
    }
    return new FromWorker.Holding(shard, term, held, atTools, terms);
  }

  /** When {@link #reportOverdue} may next have something to say. */
  long nextOverdueAt() {
    return reminders.isEmpty() ? Long.MAX_VALUE : reminders.element().at();
  }

  void reportOverdue(long now) {
    while (nextOverdueAt() <= now) {
      CallId call = reminders.remove().call();
      Read read = open.get(call);
      if (read != null && !read.forgotten) {
        tell(read.leader, new FromWorker.ReadOverdue(call));
        reminders.add(new Reminder(now + REMIND_AGAIN_MILLIS, call));
      }
    }
  }

  void sweep(long now) {
    while (!finished.isEmpty() && finished.firstEntry().getValue().expiredAt(now)) {
      forget(finished.firstEntry().getKey());
    }
  }

  private void tell(String coordinator, FromWorker message) {
    effects.accept(new DeskEffect.Tell(coordinator, message));
  }

  private static Outcome withoutOutput(Outcome outcome) {
    return outcome instanceof Outcome.Succeeded ? new Outcome.Succeeded(Json.NULL, null) : outcome;
  }

  private static final class Read {
    final Version version;
    final boolean speculative;
    final long askedAt;
    String leader;
    boolean forgotten;
    @Nullable Outcome outcome;
    long tookMillis;

    /** Kept only while the read is open. */
    @Nullable Json tool;

    Read(ToWorker.Read order, long askedAt, String leader) {
      version = order.version();
      speculative = order.call().speculative();
      tool = order.call().tool();
      this.askedAt = askedAt;
      this.leader = leader;
    }

    long bytes() {
      int output = outcome instanceof Outcome.Succeeded success ? success.output().size() : 0;
      return (long) OVERHEAD_BYTES + version.args().size() + output;
    }

    boolean expiredAt(long now) {
      return now - askedAt - tookMillis >= MAX_KEPT_MILLIS;
    }

    FromWorker.HeldRead held(CallId call, long now) {
      // Both readings are whole milliseconds, so the real age may be almost one more.
      long age = now - askedAt + 1;
      return new FromWorker.HeldRead(call, version, speculative, age, outcome, tookMillis);
    }
  }
}
