package dev.forkline.bench.report;

import dev.forkline.bench.tools.CallRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a workflow's wait. The parts add up to the whole: they follow the chain of calls that
 * ended last, back from the end. The first and the last compare the generator's clock with the
 * tools'.
 */
enum Phase {
  START("until the first call"),
  READS("reads, at their tools"),
  BEFORE_READS("before later reads"),
  BEFORE_WRITES("before writes"),
  WRITES("writes, at their tools"),
  RETRIES("failed attempts, and pauses"),
  END("until the client knows");

  final String label;

  Phase(String label) {
    this.label = label;
  }

  /** The microseconds in each phase, in their order. */
  static long[] split(Outcome outcome) {
    var writes = new HashSet<String>();
    outcome.calls().stream().filter(CallRecord::applied).forEach(call -> writes.add(call.tool()));
    var committed = outcome.verdict().committed();
    var needed = attemptsAt(committed, outcome.calls());
    var micros = new EnumMap<Phase, Long>(Phase.class);
    long at = outcome.ended();
    Phase gap = END;
    // Not capped by the client's end, which is on another clock.
    var call = lastEnded(needed, Long.MAX_VALUE);
    while (call != null) {
      boolean failed = !committed.contains(call);
      boolean write = writes.contains(call.tool());
      micros.merge(failed ? RETRIES : gap, at - call.ended(), Long::sum);
      micros.merge(
          failed ? RETRIES : write ? WRITES : READS, call.ended() - call.arrived(), Long::sum);
      at = call.arrived();
      gap = write ? BEFORE_WRITES : BEFORE_READS;
      // A call waits only for earlier steps, and for its own earlier attempts.
      needed = needed.subList(0, needed.indexOf(call));
      call = lastEnded(needed, at);
    }
    micros.put(START, at - outcome.due());
    return Arrays.stream(values()).mapToLong(phase -> micros.getOrDefault(phase, 0L)).toArray();
  }

  /** In step order, each committed call after the attempts at it that had failed. */
  private static List<CallRecord> attemptsAt(List<CallRecord> committed, List<CallRecord> calls) {
    var attempts = new ArrayList<CallRecord>();
    for (var last : committed) {
      for (var call : calls) {
        if (call.status() != 200
            && call.argsHash() == last.argsHash()
            && call.tool().equals(last.tool())
            && call.ended() <= last.arrived()) {
          attempts.add(call);
        }
      }
      attempts.add(last);
    }
    return attempts;
  }

  private static @Nullable CallRecord lastEnded(List<CallRecord> calls, long by) {
    return calls.stream()
        .filter(call -> call.ended() <= by)
        .max(Comparator.comparingLong(CallRecord::ended))
        .orElse(null);
  }
}
