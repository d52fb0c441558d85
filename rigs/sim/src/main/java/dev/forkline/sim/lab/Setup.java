package dev.forkline.sim.lab;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.workload.Workload;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.core.state.Mode;
import java.util.Map;

/**
 * All that decides a lab run's figures.
 *
 * @param rate workflows a second
 * @param gossip whether coordinators share what they learn
 */
public record Setup(
    Workload workload,
    long seed,
    double rate,
    Mode mode,
    Guessing guessing,
    Tactics tactics,
    int coordinators,
    boolean gossip) {

  /** The slots of the tools that have a capacity of their own. */
  Map<String, Integer> slots() {
    var capacity = workload.capacity();
    return capacity == null ? Map.of() : SerialLoad.of(workload).slots(rate, capacity.factor());
  }
}
