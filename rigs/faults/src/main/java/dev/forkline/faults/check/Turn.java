package dev.forkline.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.workload.Step;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;

/**
 * One step of the serial run. Its times are the earliest that the record allows, so a delay on the
 * way can hide a violation, but never make one up.
 *
 * @param entry missing if the step is the first that was not committed
 * @param arguments those of each call that the serial run makes, so none if it is skipped
 * @param used the calls whose replies the entry holds
 * @param came when every earlier step had finished
 */
record Turn(
    int index,
    Step step,
    JsonNode entry,
    List<JsonNode> arguments,
    List<Call> used,
    long came,
    long finished) {
  boolean is(String status) {
    return entry.path("status").asText().equals(status);
  }

  boolean committed() {
    return !entry.isMissingNode();
  }

  boolean timedOut(Step.Approval approval) {
    return !approval.timeout().isZero()
        && is("failed")
        && entry.path("error").asText().contains("in time");
  }

  boolean endsWorkflow() {
    return is("failed")
        && !(step instanceof ToolStep call
            && call.has(ToolStep.Trait.CARRIES_ON)
            && !call.tool().writes());
  }
}
