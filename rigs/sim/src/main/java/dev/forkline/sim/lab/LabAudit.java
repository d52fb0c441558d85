package dev.forkline.sim.lab;

import dev.forkline.bench.audit.StampRules;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.World;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks each completed workflow against its serial run, and stops the lab if it differs. */
final class LabAudit {
  /** Messages between the lab's nodes take a few milliseconds at most. */
  private static final double SLACK_SECONDS = 0.05;

  private final World world;
  private final Oracle oracle;
  private final Map<String, Map<String, Stamp>> stampsByWorkflow = new HashMap<>();

  LabAudit(World world) {
    this.world = world;
    oracle = new Oracle(world);
  }

  void onCommitted(String workflow, StepRecord step) {
    Json output = step.output();
    if (world.workload().changes() > 0 && output != null) {
      stampsByWorkflow
          .computeIfAbsent(workflow, _ -> new HashMap<>())
          .compute(step.id(), (_, _) -> Stamp.in(Documents.read(output.bytes(), Object.class)));
    }
  }

  /** Returns the serial run. {@code arrivedAt} is in the agenda's milliseconds. */
  SerialRun check(Arrival arrival, long arrivedAt, Json output) {
    var stamps =
        Objects.requireNonNullElse(stampsByWorkflow.remove(arrival.id()), Map.<String, Stamp>of());
    SerialRun serial = oracle.run(arrival, Map.of(), stamps);
    var prepares = world.workload().prepares();
    long wantedFrom = arrivedAt - (prepares == null ? 0 : Math.round(prepares.ahead() * 1_000));
    var problems =
        new StampRules(world, 1, SLACK_SECONDS).check(serial, stamps, wantedFrom * 1_000);
    if (!problems.isEmpty()) {
      throw new IllegalStateException(arrival.id() + ", " + problems.getFirst());
    }
    // A shared page's reply is another workflow's, which the oracle alone cannot know.
    var bursts = world.workload().bursts();
    if ((bursts == null || bursts.shared() == null)
        && !LabCatalog.json(serial.output()).sameValue(output)) {
      throw new IllegalStateException(arrival.id() + " differs from its serial run");
    }
    return serial;
  }
}
