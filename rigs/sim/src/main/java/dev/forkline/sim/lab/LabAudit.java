package dev.forkline.sim.lab;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.audit.Auditor;
import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.World;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Audits each completed workflow as the benchmark does, and stops the lab at a mismatch. */
final class LabAudit {
  /** Messages between the lab's nodes take a few milliseconds at most. */
  private static final double SLACK_SECONDS = 0.05;

  private final Auditor auditor;
  private final Map<String, List<WorkflowState.Entry>> entries = new HashMap<>();

  LabAudit(World world) {
    auditor = new Auditor(new Oracle(world), 1, SLACK_SECONDS);
  }

  void onCommitted(String workflow, StepRecord step) {
    var entry =
        new WorkflowState.Entry(
            step.id(),
            step.result().name().toLowerCase(Locale.ROOT),
            parse(step.args()),
            parse(step.output()),
            step.error(),
            step.sharedFrom(),
            step.timing().isShared(),
            step.settledBy(),
            null);
    entries.computeIfAbsent(workflow, _ -> new ArrayList<>()).add(entry);
  }

  /** Returns the serial run. {@code arrivedAt} is in the agenda's milliseconds. */
  SerialRun check(
      Arrival arrival,
      long arrivedAt,
      Submission workflow,
      @Nullable Json output,
      List<CallRecord> calls) {
    var pinnedAt = Instant.ofEpochMilli(workflow.pinnedAt()).toString();
    var state =
        new WorkflowState(
            "completed",
            requireNonNull(entries.remove(arrival.id())),
            parse(output),
            pinnedAt,
            workflow.preparedAt() == null ? null : pinnedAt,
            null);
    var verdict = auditor.audit(arrival, arrivedAt * 1_000, state, calls);
    if (!verdict.problems().isEmpty()) {
      throw new IllegalStateException(arrival.id() + ", " + verdict.problems().getFirst());
    }
    return verdict.expected();
  }

  private static @Nullable Object parse(@Nullable Json value) {
    return value == null ? null : Documents.read(value.bytes(), Object.class);
  }
}
