package dev.forkline.bench.report;

import dev.forkline.bench.audit.Verdict;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The running totals of one mode. It keeps no workflow, so a long run needs no more memory. */
public final class Tally {
  private static final int MAX_EXAMPLES = 10;

  private final Workload workload;
  private final double timeScale;
  private final long measuredFrom;
  private final Counts measured;
  private final Counts nearBursts;
  private final Counts high;
  private final Map<Long, Counts> windows = new TreeMap<>();
  private final Map<Integer, Slice.Sum> slices = new TreeMap<>();
  private final long[] speculativeCallsBySecond;
  private final List<String> examples = new ArrayList<>();
  private final Map<String, String> unchecked = new LinkedHashMap<>();
  private final Map<String, Verdict.Late> late = new LinkedHashMap<>();
  private final Phases.Sum phases = new Phases.Sum();
  private long checked;
  private long mismatches;
  private long doubts;
  private long settled;
  private long doubtsAfterLostReply;
  private long stepsWhileMeasuring;

  /** {@code start} is the {@link Micros} of the workload's time 0. */
  public Tally(Workload workload, double timeScale, long start) {
    this.workload = workload;
    this.timeScale = timeScale;
    measuredFrom = start + Micros.of(workload.warmup() * timeScale);
    measured = new Counts(timeScale);
    nearBursts = new Counts(timeScale);
    high = new Counts(timeScale);
    speculativeCallsBySecond = new long[(int) Math.ceil(workload.end() - workload.warmup())];
  }

  public synchronized void add(Outcome outcome) {
    checked++;
    sliceOf(outcome.arrival()).add(outcome);
    var id = outcome.arrival().id();
    if (!outcome.verdict().problems().isEmpty()) {
      mismatch(id, String.join("; ", outcome.verdict().problems()));
    }
    if (outcome.verdict().late() != null) {
      late.put(id, outcome.verdict().late());
    } else if (!outcome.doubted() && outcome.arrival().seconds() >= workload.warmup()) {
      phases.add(outcome, Micros.of(outcome.verdict().expected().ceilingSeconds() * timeScale));
    }
    if (outcome.doubted()) {
      doubts++;
      if (outcome.calls().stream().anyMatch(c -> c.applied() && c.status() == CallRecord.LOST)) {
        doubtsAfterLostReply++;
      }
    }
    countsFor(id).forEach(counts -> counts.add(outcome));
    if (outcome.arrival().high() && outcome.arrival().seconds() >= workload.warmup()) {
      high.add(outcome);
    }
    countByTimeOfCall(outcome.calls());
    stepsWhileMeasuring +=
        outcome.verdict().committed().stream().filter(call -> second(call.ended()) >= 0).count();
  }

  public synchronized void submitted(Arrival arrival, long tookMicros) {
    sliceOf(arrival).submitted(tookMicros / 1e6);
  }

  private Slice.Sum sliceOf(Arrival arrival) {
    return slices.computeIfAbsent(
        ((int) arrival.seconds()) / Slice.SECONDS * Slice.SECONDS, _ -> new Slice.Sum());
  }

  /**
   * Calls that no audit saw: they came after their workflow's, or it had none. Of a late workflow,
   * they are all its calls.
   */
  public synchronized void addLeftovers(String workflow, List<CallRecord> calls) {
    var unfinished = late.get(workflow);
    if (unfinished != null) {
      unfinished.writes().problemsIn(calls).stream()
          .findFirst()
          .ifPresent(problem -> mismatch(workflow, problem));
      return;
    }
    countsFor(workflow).forEach(counts -> counts.add(calls));
    countByTimeOfCall(calls);
    var written = calls.stream().filter(CallRecord::applied).map(CallRecord::step).toList();
    if (!written.isEmpty() && !isUnchecked(workflow)) {
      mismatch(workflow, "a write took effect that no audited step accounts for");
    } else if (written.stream().distinct().count() < written.size()) {
      mismatch(workflow, "a write took effect more than once");
    }
  }

  public synchronized void addSettled(long steps) {
    settled += steps;
  }

  public synchronized void mismatch(String subject, String problem) {
    mismatches++;
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(subject + ": " + problem);
    }
  }

  /** The benchmark could not get what a check needs. That says nothing of the cluster's answer. */
  public synchronized void unchecked(String subject, String why) {
    unchecked.put(subject, why);
  }

  public synchronized boolean isUnchecked(String workflow) {
    return unchecked.containsKey(workflow);
  }

  public synchronized boolean isLate(String workflow) {
    return late.containsKey(workflow);
  }

  public synchronized Checks checks() {
    var reasons =
        unchecked.entrySet().stream()
            .limit(MAX_EXAMPLES)
            .map(each -> each.getKey() + ": " + each.getValue())
            .toList();
    return new Checks(
        checked,
        mismatches,
        List.copyOf(examples),
        late.size(),
        late.entrySet().stream()
            .limit(MAX_EXAMPLES)
            .map(each -> each.getKey() + ": " + each.getValue().progress())
            .toList(),
        unchecked.size(),
        reasons,
        doubts,
        doubtsAfterLostReply,
        settled);
  }

  /** Committed steps whose tool answered during the measured time, whenever they had arrived. */
  public synchronized long stepsWhileMeasuring() {
    return stepsWhileMeasuring;
  }

  /** The figures of the earliest arrivals, in the warm-up or not. */
  public synchronized Figures firstWindow() {
    return windows.values().stream().findFirst().orElse(measured).figures();
  }

  public synchronized ModeReport report(String mode, Cost cost) {
    var spans =
        windows.entrySet().stream()
            .map(w -> new ModeReport.Window(w.getKey() * windowSeconds(), w.getValue().figures()))
            .toList();
    return new ModeReport(
        mode,
        checks(),
        measured.figures(),
        nearBursts.figures(),
        high.figures(),
        cost,
        spans,
        speculativeCallsBySecond.clone(),
        slices.entrySet().stream().map(it -> it.getValue().from(it.getKey())).toList(),
        phases.phases(),
        measuredFrom / 1e6);
  }

  private List<Counts> countsFor(String workflow) {
    double since = Arrival.secondsOf(workflow) - workload.warmup();
    long index = (long) Math.floor(since / windowSeconds());
    var window = windows.computeIfAbsent(index, _ -> new Counts(timeScale));
    if (since < 0) {
      return List.of(window);
    }
    return workload.nearBurst(Arrival.secondsOf(workflow))
        ? List.of(window, measured, nearBursts)
        : List.of(window, measured);
  }

  private double windowSeconds() {
    return workload.learning() == null ? Workload.WINDOW_SECONDS : workload.learning().every();
  }

  private void countByTimeOfCall(List<CallRecord> calls) {
    for (var call : calls) {
      if (call.speculative() && second(call.arrived()) >= 0) {
        speculativeCallsBySecond[second(call.arrived())]++;
      }
    }
  }

  /** The second of the measured time that this moment falls in, or -1. */
  private int second(long micros) {
    double since = (micros - measuredFrom) / 1e6 / timeScale;
    return since >= 0 && since < workload.end() - workload.warmup() ? (int) since : -1;
  }
}
