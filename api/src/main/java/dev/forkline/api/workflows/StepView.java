package dev.forkline.api.workflows;

import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A committed step, as clients see it. */
record StepView(
    String id,
    StepRecord.Result status,
    @Nullable Json args,
    @Nullable Json output,
    @Nullable String error,
    @Nullable Boolean shared,
    @Nullable String sharedFrom,
    @Nullable Resolved resolved,
    @Nullable Boolean carriedOn) {

  record Resolved(String by, Instant at, Settlement.Outcome outcome, boolean forced) {
    static Resolved of(Resolution word) {
      return new Resolved(
          word.by(),
          Instant.ofEpochMilli(word.at()),
          word.applied() ? Settlement.Outcome.APPLIED : Settlement.Outcome.NOT_APPLIED,
          word.forced());
    }
  }

  static StepView of(StepRecord step) {
    return new StepView(
        step.id(),
        step.result(),
        step.args(),
        step.output(),
        step.error(),
        step.timing().isShared() ? true : null,
        step.sharedFrom(),
        step.resolved() == null ? null : Resolved.of(step.resolved()),
        step.carriedOn() ? true : null);
  }
}
