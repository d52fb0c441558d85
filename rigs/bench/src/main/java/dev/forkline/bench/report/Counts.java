package dev.forkline.bench.report;

import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Adds outcomes up into {@link Figures}. */
final class Counts {
  private static final int DIGITS = 3;

  private final Histogram waits = new Histogram(DIGITS);
  private final Histogram firstWrite = new Histogram(DIGITS);
  private final Histogram toolSum = new Histogram(DIGITS);
  private final Histogram ceiling = new Histogram(DIGITS);
  private final Histogram ceilingFirstWrite = new Histogram(DIGITS);
  private final Histogram gaps = new Histogram(DIGITS);
  private final Histogram confirmedQueueing = new Histogram(DIGITS);
  private final Histogram lag = new Histogram(DIGITS);
  private final double timeScale;
  private long workflows;
  private long calls;
  private long speculativeCalls;
  private long refusals;
  private long confirmedRefusals;
  private long sharedWrites;
  private long sharedReads;
  private long toolMicros;

  Counts(double timeScale) {
    this.timeScale = timeScale;
  }

  void add(Outcome outcome) {
    workflows++;
    sharedWrites += outcome.verdict().sharedWrites();
    sharedReads += outcome.verdict().sharedReads();
    lag.recordValue(Math.max(0, outcome.began() - outcome.due()));
    add(outcome.calls());
    if (outcome.doubted()) {
      return;
    }
    var expected = outcome.verdict().expected();
    waits.recordValue(outcome.ended() - outcome.due());
    toolSum.recordValue(Micros.of(expected.seconds() * timeScale));
    ceiling.recordValue(Micros.of(expected.ceilingSeconds() * timeScale));
    addFirstWrite(outcome);
    addGaps(outcome.verdict().committed());
  }

  void add(List<CallRecord> records) {
    for (var call : records) {
      calls++;
      speculativeCalls += call.speculative() ? 1 : 0;
      toolMicros += call.ended() - call.started();
      if (call.status() == 429) {
        refusals++;
        confirmedRefusals += call.speculative() ? 0 : 1;
      } else if (!call.speculative()) {
        confirmedQueueing.recordValue(call.started() - call.arrived());
      }
    }
  }

  private void addFirstWrite(Outcome outcome) {
    var expected = outcome.verdict().expected();
    int position = expected.firstWrite();
    for (var call : outcome.verdict().committed()) {
      if (position >= 0 && call.step().equals(expected.turns().get(position).spec().id())) {
        firstWrite.recordValue(Math.max(0, call.arrived() - outcome.due()));
        ceilingFirstWrite.recordValue(Micros.of(expected.ceilingSeconds(position) * timeScale));
        return;
      }
    }
  }

  private void addGaps(List<CallRecord> committed) {
    for (int i = 1; i < committed.size(); i++) {
      long gap = committed.get(i).arrived() - committed.get(i - 1).ended();
      // Calls that overlap have no gap between them.
      if (gap >= 0) {
        gaps.recordValue(gap);
      }
    }
  }

  Figures figures() {
    return new Figures(
        workflows,
        Spread.of(waits),
        Spread.of(firstWrite),
        Spread.of(toolSum),
        Spread.of(ceiling),
        Spread.of(ceilingFirstWrite),
        Spread.of(gaps),
        Spread.of(confirmedQueueing),
        Spread.of(lag),
        calls,
        speculativeCalls,
        refusals,
        confirmedRefusals,
        sharedWrites,
        sharedReads,
        toolMicros / 1e6);
  }
}
