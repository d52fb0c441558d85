package dev.forkline.faults.check;

import dev.forkline.faults.record.Edition;
import dev.forkline.faults.record.Entry;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.JobEnd;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.PoolOutage;
import dev.forkline.faults.record.Probe;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Retention;
import dev.forkline.faults.record.Wait;
import dev.forkline.faults.workload.Runbook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Checks a whole record, a few cohorts at a time. */
public final class Checker {
  /** The kind of the one fault that stands for whatever is done to a cluster from outside. */
  public static final String OUTSIDE = "FROM_OUTSIDE";

  private static final int COHORTS_AT_ONCE = 6;

  private final Verdict verdict = new Verdict();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Hold> holds;
  private final List<PoolOutage> outages;
  private final long retention;
  private final Map<Integer, Edition> editions;

  Checker(List<Entry> clusterEntries) {
    holds = Cohort.only(Hold.class, clusterEntries).toList();
    outages = Cohort.only(PoolOutage.class, clusterEntries).toList();
    editions =
        Cohort.only(Edition.class, clusterEntries)
            .collect(Collectors.toMap(Edition::number, edition -> edition));
    retention =
        Cohort.only(Retention.class, clusterEntries)
            .mapToLong(Retention::micros)
            .findAny()
            .orElse(Long.MAX_VALUE);
    holds.forEach(hold -> verdict.tally("holds"));
    for (Entry entry : clusterEntries) {
      if (entry instanceof Fault fault) {
        faults.add(fault);
        if (fault.slowsTools()) {
          verdict.tally("times that the run's own tools were starved");
        } else {
          verdict.tally("faults");
          verdict.tally("faults: " + fault.kind());
        }
      } else if (entry instanceof Probe probe) {
        verdict.check(
            probe.rule(),
            probe.held(),
            () -> "at %.1f s: %s".formatted(probe.at() / 1e6, probe.detail()));
      }
    }
    new RateRule(Cohort.only(Metered.class, clusterEntries).toList(), faults, verdict).check();
    new JobRule(Cohort.only(JobEnd.class, clusterEntries).toList(), faults, verdict).check();
    new StallRule(Cohort.only(Wait.class, clusterEntries).toList(), faults, verdict).check();
  }

  public static Verdict check(Path record) throws IOException {
    Path clusterFile = record.resolve(Recorder.CLUSTER_FILE);
    var checker = new Checker(Recorder.read(clusterFile));
    try (var files = Files.list(record);
        var threads = Executors.newFixedThreadPool(COHORTS_AT_ONCE)) {
      files
          .filter(file -> !file.equals(clusterFile))
          .sorted()
          .map(
              file ->
                  CompletableFuture.runAsync(
                      () -> checker.checkCohort(Recorder.read(file)), threads))
          .toList()
          .forEach(done -> done.join());
    }
    return checker.verdict;
  }

  Verdict verdict() {
    return verdict;
  }

  void checkCohort(List<Entry> entries) {
    var cohort = new Cohort(entries, verdict);
    var preparations = new PreparationRules(cohort, verdict);
    cohort.preparedIds().forEach(preparations::checkUnsubmitted);
    for (History history : cohort.histories()) {
      new AnswerRules(history, retention).check();
      new PostscriptRules(history, cohort).check();
      var run = new SerialRun(history, cohort);
      new LockRules(history, cohort).check();
      if (history.runbook().equals(Runbook.DECLARE) || history.runbook().locks()) {
        new GroupRules(history, cohort).check();
        new RetryAfterRule(history, cohort, faults).check();
        history.calls().forEach(new HoldRules(history, run, holds, faults)::checkWasOnItsWay);
        continue;
      }
      new StepRules(history, cohort, run, outages).check();
      new TimeRules(history, run).check();
      new VersionRule(history, cohort, editions).check();
      new GuessRules(history, cohort).check();
      new ReadRules(history, run, faults).check();
      preparations.check(history, run);
      new SharingRules(history, cohort, run, faults).check();
      new WriteRules(history, cohort, run, faults).check();
      new RetryAfterRule(history, cohort, faults).check();
      new HoldRules(history, run, holds, faults).check();
      new NoticeRules(history, run).check();
      new DoubtRules(history, cohort, run, faults).check();
    }
    new KeyRules(cohort).check();
  }
}
