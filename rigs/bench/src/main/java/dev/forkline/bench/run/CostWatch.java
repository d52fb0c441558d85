package dev.forkline.bench.run;

import dev.forkline.bench.cluster.Meter;
import dev.forkline.bench.report.Cost;
import dev.forkline.bench.tools.Micros;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;

/** Samples the cluster's processes, and this one, over the measured time. */
final class CostWatch {
  private final Rig rig;
  private final Meter meter;
  private final Sample atRest;
  private final long retriesBefore;
  private final long refusalsBefore;
  private final LongSummaryStatistics live = new LongSummaryStatistics();
  private final LongSummaryStatistics resident = new LongSummaryStatistics();
  private Sample first;
  private Sample last;

  private record Sample(long micros, Meter.Reading nodes, Duration ownCpu) {}

  CostWatch(Rig rig) {
    this.rig = rig;
    meter = rig.meter();
    retriesBefore = rig.api().retries();
    refusalsBefore = rig.api().refusals();
    atRest = read();
    first = atRest;
    last = atRest;
  }

  void begin() {
    first = read();
    last = first;
  }

  void sample(long liveWorkflows) {
    last = read();
    live.accept(liveWorkflows);
    resident.accept(last.nodes().residentBytes());
  }

  Cost cost(long steps) {
    double seconds = (last.micros() - first.micros()) / 1e6;
    var cpuMillis = new TreeMap<String, Double>();
    var before = first.nodes().cpuSecondsByRole();
    last.nodes()
        .cpuSecondsByRole()
        .forEach(
            (role, cpu) ->
                cpuMillis.put(role, 1e3 * (cpu - before.getOrDefault(role, 0.0)) / steps));
    return new Cost(
        steps / seconds,
        live.getAverage(),
        cpuMillis,
        (resident.getAverage() - atRest.nodes().residentBytes()) / live.getAverage(),
        last.ownCpu().minus(first.ownCpu()).toMillis() / 1e3 / seconds,
        rig.api().retries() - retriesBefore,
        rig.api().refusals() - refusalsBefore,
        rig.api().causesOfRetries());
  }

  private Sample read() {
    var ownCpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Sample(Micros.now(), meter.read(), ownCpu);
  }
}
