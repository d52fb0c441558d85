package dev.forkline.bench.run;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.tools.Setup;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What every mode of a run has in common.
 *
 * @param prefix what workflow ids start with
 * @param guessing the settings to give each namespace, if not the defaults
 * @param patienceSeconds how long a workflow may take, in real time, before it counts as late
 * @param settles whether each write tool has a check
 * @param workerKills the workload's times at which a worker process is killed
 * @param recheckSeconds if not 0, each workflow is also read midway, and so long after its end
 * @param oneNamespace whether the lanes of all tool servers share a namespace
 * @param digests whether most workflows' outputs are checked by their digests
 */
public record Plan(
    Workload workload,
    SerialLoad load,
    long seed,
    double timeScale,
    String prefix,
    @Nullable Object guessing,
    double patienceSeconds,
    boolean settles,
    List<Double> workerKills,
    double recheckSeconds,
    boolean oneNamespace,
    boolean digests) {

  /** With digests, one workflow in so many is still read whole. */
  private static final int READ_WHOLE = 100;

  /** With guessing, calls and idle connections come to about this many per serial workflow. */
  private static final double SOCKETS_PER_WORKFLOW = 1.6;

  /**
   * From 14,000 connections to one address, Linux searches long for each new port. This leaves room
   * for a cluster that is catching up.
   */
  private static final int SOCKETS_PER_PROCESS = 10_000;

  /** Workflows in a second of workload time. */
  public double rate() {
    var learning = workload.learning();
    if (learning != null) {
      return learning.trials() / learning.every();
    }
    return load.rate(workload);
  }

  public int toolProcesses() {
    return (int) Math.ceil(rate() * load.seconds() * SOCKETS_PER_WORKFLOW / SOCKETS_PER_PROCESS);
  }

  /** A tool has one URL, so each tool server needs tools and runbooks of its own. */
  public int lanes(int toolServers) {
    if (workload.server() != null) {
      return workload.server().namespaces();
    }
    return workload.learning() == null ? toolServers : workload.learning().trials();
  }

  public Map<String, Integer> slots(int lanes) {
    var capacity = workload.capacity();
    return capacity == null ? Map.of() : load.slots(rate() / lanes, capacity.factor());
  }

  public boolean declaresLimits() {
    return workload.capacity() != null && workload.capacity().declared();
  }

  public Setup setup(int toolServers, boolean keepsArgs) {
    return new Setup(workload, seed, timeScale, slots(lanes(toolServers)), 0, keepsArgs, settles);
  }

  boolean readsDigests(Arrival arrival) {
    return digests && arrival.index() % READ_WHOLE != 0;
  }

  public Arrivals arrivals() {
    return new Arrivals(workload, seed, prefix);
  }

  public Stream<Arrival> schedule() {
    return arrivals().schedule(rate());
  }

  /** The real length of so many seconds of workload time. */
  public long micros(double seconds) {
    return Micros.of(seconds * timeScale);
  }
}
