package dev.forkline.api.workflows;

import dev.forkline.api.http.PieceSource;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Undo;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A committed step or undo, as clients see it. */
record StepView(
    String id,
    @Nullable Integer index,
    StepRecord.Result status,
    @Nullable Json args,
    @Nullable Json output,
    @Nullable String outputDigest,
    @Nullable String error,
    @Nullable Boolean shared,
    @Nullable String sharedFrom,
    @Nullable Resolved resolved,
    @Nullable String settledBy,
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

  /** Null unless the workflow has begun to undo its writes, or a cancel has asked it to. */
  static @Nullable List<StepView> undone(Progress progress) {
    return progress.undoing() == null && !progress.asksUndo()
        ? null
        : progress.undone().stream()
            .map(undo -> of(undo, undo.id().substring(Undo.PREFIX.length()), undo.item()))
            .toList();
  }

  static StepView of(StepRecord step) {
    return of(step, step.id(), null);
  }

  /** With the digest of its output in place of that. It blocks while a large one is fetched. */
  StepView digested(PieceSource source) {
    String digest = output == null ? null : source.load(output).digest();
    return new StepView(
        id,
        index,
        status,
        args,
        null,
        digest,
        error,
        shared,
        sharedFrom,
        resolved,
        settledBy,
        carriedOn);
  }

  private static StepView of(StepRecord step, String id, @Nullable Integer index) {
    return new StepView(
        id,
        index,
        step.result(),
        step.args(),
        step.output(),
        null,
        step.error(),
        step.timing().isShared() ? true : null,
        step.sharedFrom(),
        step.resolved() == null ? null : Resolved.of(step.resolved()),
        step.settledBy(),
        step.carriedOn() ? true : null);
  }
}
