package dev.forkline.api.workflows;

import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.List;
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

  record Resolved(
      String by,
      Instant at,
      Settlement.Outcome outcome,
      boolean forced,
      @Nullable Boolean newKey,
      @Nullable List<ResolvedItem> items) {
    static Resolved of(Resolution word) {
      return new Resolved(
          word.by(),
          Instant.ofEpochMilli(word.at()),
          outcomeOf(word.applied()),
          word.forced(),
          word.newKey(),
          word.items() == null ? null : word.items().stream().map(ResolvedItem::of).toList());
    }
  }

  record ResolvedItem(
      int index,
      String by,
      Instant at,
      Settlement.Outcome outcome,
      boolean forced,
      @Nullable Boolean newKey) {
    static ResolvedItem of(Resolution.Item word) {
      return new ResolvedItem(
          word.index(),
          word.by(),
          Instant.ofEpochMilli(word.at()),
          outcomeOf(word.applied()),
          word.forced(),
          word.newKey());
    }
  }

  private static Settlement.Outcome outcomeOf(boolean applied) {
    return applied ? Settlement.Outcome.APPLIED : Settlement.Outcome.NOT_APPLIED;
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
