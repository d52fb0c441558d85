package dev.forkline.store;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The facts of one workflow's life, as a leader would log them. */
record Facts(
    WorkflowKey key, String runbook, long startedAt, @Nullable Map<String, String> labels) {
  Facts(WorkflowKey key, String runbook, long startedAt) {
    this(key, runbook, startedAt, null);
  }

  static Facts of(String id, long startedAt) {
    return new Facts(new WorkflowKey("default", id), "triage", startedAt);
  }

  /** A JSON string that does not compress. */
  static Json noise(Random random, int bytes) {
    byte[] raw = new byte[bytes * 3 / 4];
    random.nextBytes(raw);
    return Json.parse('"' + Base64.getEncoder().encodeToString(raw) + '"');
  }

  Batch start() {
    Json input = Json.parse("{\"service\":\"checkout\"}");
    var submission =
        new Submission(
            key,
            "n" + startedAt,
            runbook,
            runbook,
            input,
            Mode.SERIAL,
            false,
            startedAt,
            "me",
            null,
            null,
            0,
            null,
            null,
            null,
            null,
            labels,
            labels == null ? null : 3);
    return new Batch(List.of(new Fact.Started(submission), advanced(0, Phase.RUNNING)));
  }

  Batch step(int index, Json output) {
    var timing = new StepRecord.Timing(startedAt, startedAt, startedAt, startedAt, 1, false);
    var step =
        new StepRecord(
            "s" + index,
            StepRecord.Result.COMPLETED,
            Json.NULL,
            output,
            null,
            null,
            null,
            false,
            timing);
    return new Batch(
        List.of(new Fact.StepCommitted(key, index, step), advanced(index + 1, Phase.RUNNING)));
  }

  Batch enter(int committed, Phase phase) {
    return new Batch(List.of(advanced(committed, phase)));
  }

  Batch end(int committed, Status status, long at) {
    return enter(
        committed, new Phase.Ended(status, Json.parse("7"), null, at, List.of(), List.of(), null));
  }

  /** Starts, commits one step, and completes. */
  void run(ShardStore store, Json output, long endedAt) {
    store.apply(start());
    store.apply(step(0, output));
    store.apply(end(1, Status.COMPLETED, endedAt));
  }

  private Fact advanced(int committed, Phase phase) {
    var progress = new Progress("request-" + startedAt, committed, phase, List.of(), null);
    return new Fact.Advanced(key, runbook, startedAt, progress);
  }
}
