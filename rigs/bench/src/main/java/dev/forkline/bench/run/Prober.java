package dev.forkline.bench.run;

import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.report.Report;
import dev.forkline.bench.report.Tally;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.tools.Setup;
import dev.forkline.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** The overhead test's side measurements: the gap on an idle cluster, and memory per workflow. */
final class Prober {
  private static final double HOLD_SECONDS = 15;

  private final Rig rig;
  private final Plan plan;
  private final String name;
  private final List<String> toolServers;

  Prober(Rig rig, String name, List<String> toolServers) {
    this.rig = rig;
    this.plan = rig.plan();
    this.name = name;
    this.toolServers = toolServers;
  }

  Report.Probes run(Workload.Probes sizes) throws IOException {
    var idle = idle(sizes.idle());
    Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
    double hold = HOLD_SECONDS * plan.timeScale();
    var trial = prepare("held", hold, outcomes::add);
    var tally = tally();
    long before = rig.meter().read().residentBytes();
    long start = Micros.now();
    var ended =
        CompletableFuture.runAsync(
            () -> trial.offer(plan.arrivals().atOnce(sizes.held()), start, tally));
    Micros.sleep(0.9 * hold);
    long sampledAt = Micros.now();
    long growth = rig.meter().read().residentBytes() - before;
    ended.join();
    trial.stopTools();
    long held =
        outcomes.stream()
            .flatMap(outcome -> outcome.calls().stream())
            .filter(call -> call.arrived() <= sampledAt && sampledAt < call.ended())
            .count();
    double bytesEach = before == 0 ? Double.NaN : (double) growth / held;
    return new Report.Probes(
        idle.firstWindow().gaps(), held, bytesEach, List.of(idle.checks(), tally.checks()));
  }

  private Tally idle(int count) throws IOException {
    var trial = prepare("idle", 0, _ -> {});
    var tally = tally();
    plan.arrivals().atOnce(count).forEachOrdered(each -> trial.follow(each, Micros.now(), tally));
    trial.finish(tally);
    trial.stopTools();
    return tally;
  }

  private Trial prepare(String probe, double hold, Consumer<Outcome> observer) throws IOException {
    var instant = new Setup(plan.workload(), plan.seed(), 0, Map.of(), hold, false);
    return rig.prepare(
        plan.workload().modes().getLast(), name + "-" + probe, toolServers, instant, observer);
  }

  private Tally tally() {
    return new Tally(plan.workload(), plan.timeScale(), Micros.now());
  }
}
