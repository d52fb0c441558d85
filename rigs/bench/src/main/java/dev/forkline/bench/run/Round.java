package dev.forkline.bench.run;

import dev.forkline.bench.report.ModeReport;
import dev.forkline.bench.report.Tally;
import dev.forkline.bench.tools.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs one or more trials at the same time, and watches the cluster meanwhile. */
public final class Round {
  private static final double TICK_SECONDS = 0.25;

  private final Rig rig;
  private final Plan plan;
  private final List<Trial> trials;
  private final List<Tally> tallies = new ArrayList<>();

  /** {@code seconds} is workload time. */
  public record Progress(double seconds, long live, long checked, long mismatches) {}

  public Round(Rig rig, List<Trial> trials) {
    this.rig = rig;
    this.plan = rig.plan();
    this.trials = trials;
  }

  public List<ModeReport> run(Consumer<Progress> progress) {
    var costs = new CostWatch(rig);
    long start = Micros.now() + Micros.of(TICK_SECONDS);
    var all =
        CompletableFuture.allOf(
            trials.stream().map(trial -> start(trial, start)).toArray(CompletableFuture<?>[]::new));
    long from = start + plan.micros(plan.workload().warmup());
    long to = start + plan.micros(plan.workload().end());
    while (Micros.now() < from) {
      tick(start, from, progress);
    }
    costs.begin();
    while (Micros.now() < to) {
      tick(start, to, progress);
      costs.sample(live());
    }
    while (!all.isDone()) {
      tick(start, Long.MAX_VALUE, progress);
    }
    all.join();
    var cost = costs.cost(tallies.stream().mapToLong(Tally::stepsWhileMeasuring).sum());
    var reports = new ArrayList<ModeReport>();
    for (int i = 0; i < trials.size(); i++) {
      reports.add(tallies.get(i).report(trials.get(i).mode(), cost));
    }
    return reports;
  }

  private CompletableFuture<Void> start(Trial trial, long start) {
    var tally = new Tally(plan.workload(), plan.timeScale(), start);
    tallies.add(tally);
    // A platform thread, so that busy virtual threads cannot make arrivals late.
    return CompletableFuture.runAsync(
        () -> trial.offer(plan.schedule(), start, tally),
        task -> Thread.ofPlatform().daemon().name("arrivals-" + trial.mode()).start(task));
  }

  private void tick(long start, long notAfter, Consumer<Progress> progress) {
    Micros.sleepUntil(Math.min(notAfter, Micros.now() + Micros.of(TICK_SECONDS)));
    progress.accept(
        new Progress(
            Math.max(0, Micros.now() - start) / 1e6 / plan.timeScale(),
            live(),
            tallies.stream().mapToLong(tally -> tally.checks().checked()).sum(),
            tallies.stream().mapToLong(tally -> tally.checks().mismatches()).sum()));
  }

  private long live() {
    return trials.stream().mapToLong(Trial::live).sum();
  }
}
