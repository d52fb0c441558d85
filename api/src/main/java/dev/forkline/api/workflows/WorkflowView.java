package dev.forkline.api.workflows;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.PieceSource;
import dev.forkline.api.observe.TraceParent;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.ResumeIds;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.Undoing;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A workflow's state, as clients see it. */
record WorkflowView(
    String id,
    String namespace,
    String runbook,
    @Nullable Integer runbookVersion,
    @Nullable Map<String, String> labels,
    Status status,
    Mode mode,
    @Nullable Priority priority,
    @Nullable Boolean dryRun,
    Instant startedAt,
    @Nullable Instant preparedAt,
    String startedBy,
    @Nullable String resumedFrom,
    @Nullable String resumeId,
    @Nullable String traceId,
    @Nullable NextStepView nextStep,
    Reply.@Nullable Retrying retrying,
    @Nullable String lock,
    @Nullable String skippedFor,
    @Nullable WaitingView waiting,
    @Nullable DoubtView inDoubt,
    @Nullable List<DoubtView> doubts,
    @Nullable List<DoubtView> carriedDoubts,
    @Nullable List<MemberView> members,
    @Nullable List<PostscriptViews.LateResolution> resolvedLater,
    @Nullable List<PostscriptViews.UndeliveredNotice> undeliveredNotices,
    @Nullable Cancelled cancelled,
    @Nullable Instant endedAt,
    @Nullable String error,
    @Nullable String stoppedAtStep,
    Json input,
    @Nullable Integer stepsFrom,
    @Nullable List<StepView> steps,
    @Nullable UndoingView undoing,
    @Nullable List<StepView> undone,
    @Nullable Json output,
    @Nullable Json wouldWrite) {

  /** Of a workflow that is taking back its writes. {@code error} is null if a cancel began that. */
  record UndoingView(@Nullable String error) {
    static @Nullable UndoingView of(Progress progress) {
      Undoing undoing = progress.undoing();
      if (undoing == null || progress.status().isEnded()) {
        return null;
      }
      return new UndoingView(undoing.cause() == null ? null : undoing.cause().reason());
    }
  }

  record Cancelled(String by, Instant at, @Nullable Boolean undo) {
    static @Nullable Cancelled of(Progress.@Nullable Stop stop) {
      return stop == null || stop.by() == null
          ? null
          : new Cancelled(
              stop.by(),
              Instant.ofEpochMilli(stop.at()),
              stop.undo() == Progress.UndoWish.STANDS ? true : null);
    }
  }

  static CompletableFuture<WorkflowView> of(Reply.Found found, ApiRequest apiRequest) {
    return of(found, found.steps().stream().map(StepView::of).toList(), apiRequest);
  }

  /**
   * With digests in place of outputs, so that a large answer is short. It is off, since most
   * callers want the values. Ask for it to check outputs that you can compute. See
   * journal/scale-rig.md.
   */
  static CompletableFuture<WorkflowView> withDigests(
      Reply.Found found, PieceSource source, ApiRequest apiRequest) {
    return CompletableFuture.supplyAsync(
            () -> found.steps().stream().map(step -> StepView.of(step).digested(source)).toList(),
            Thread::startVirtualThread)
        .thenCompose(steps -> of(found, steps, apiRequest));
  }

  static CompletableFuture<WorkflowView> withoutSteps(Reply.Found found, ApiRequest apiRequest) {
    return of(found, null, apiRequest);
  }

  /** Only a doubt takes a thread, since it has other runbooks read. */
  private static CompletableFuture<WorkflowView> of(
      Reply.Found found, @Nullable List<StepView> steps, ApiRequest apiRequest) {
    if (!NeededOutput.isAskedFor(found) && found.remarks().carried() == null) {
      return CompletableFuture.completedFuture(
          view(found, steps, apiRequest.coordinator().lead(), null, null, _ -> List.of()));
    }
    LocalCatalog catalog = apiRequest.coordinator().catalog();
    return CompletableFuture.supplyAsync(
        () ->
            view(
                found,
                steps,
                apiRequest.coordinator().lead(),
                leftDoubts(found, apiRequest),
                carriedDoubts(found, catalog),
                shown -> NeededOutput.ofSharers(found, shown, catalog)),
        Thread::startVirtualThread);
  }

  private static @Nullable List<DoubtView> carriedDoubts(Reply.Found found, LocalCatalog catalog) {
    Reply.Found carried = found.atCarriedDoubts();
    return carried == null
        ? null
        : DoubtView.allLeft(carried, shown -> NeededOutput.ofSharers(carried, shown, catalog));
  }

  /** The state of an ended workflow has room for one doubt. Null if no more can be told. */
  private static Reply.@Nullable Found leftDoubts(Reply.Found found, ApiRequest apiRequest) {
    if (found.remarks().left() == null) {
      return null;
    }
    Reply reply =
        apiRequest.coordinator().ask(Request.Get.leftDoubts(found.submission().key())).join();
    return reply instanceof Reply.Found left && left.progress().status() == Status.IN_DOUBT
        ? left
        : null;
  }

  private static WorkflowView view(
      Reply.Found found,
      @Nullable List<StepView> steps,
      Lead clock,
      Reply.@Nullable Found left,
      @Nullable List<DoubtView> carried,
      Function<ShownDoubt, List<String>> neededBySharers) {
    Submission submission = found.submission();
    Progress progress = found.progress();
    Status status = progress.status();
    Phase.Ended ended = progress.phase() instanceof Phase.Ended end ? end : null;
    Json output = ended == null ? null : ended.output();
    int leftOut = steps == null ? 0 : progress.committed() - steps.size();
    long lead = submission.leadMillis();
    boolean isOlder = submission.version() == null;
    List<DoubtView> doubts =
        left == null
            ? DoubtView.all(found, neededBySharers)
            : DoubtView.allLeft(left, neededBySharers);
    return new WorkflowView(
        submission.key().id(),
        submission.key().namespace(),
        submission.runbook(),
        submission.version(),
        isOlder ? null : requireNonNullElse(submission.labels(), Map.of()),
        status,
        submission.mode(),
        submission.priority(),
        submission.dryRun() ? true : null,
        Instant.ofEpochMilli(submission.startedAt() - lead),
        submission.preparedAt() == null
            ? null
            : Instant.ofEpochMilli(submission.preparedAt() - lead),
        submission.by(),
        submission.resumedFrom(),
        status == Status.FAILED && !isOlder ? ResumeIds.next(submission) : null,
        submission.traceParent() == null ? null : TraceParent.traceIdOf(submission.traceParent()),
        NextStepView.of(found, neededBySharers),
        found.remarks().retrying(),
        progress.lock() == null ? null : progress.lock().key(),
        progress.lock() == null ? null : progress.lock().skippedFor(),
        WaitingView.of(progress.phase(), clock),
        doubts.isEmpty() ? null : doubts.getFirst(),
        doubts.isEmpty() ? null : doubts,
        carried,
        MemberView.all(found, steps != null),
        PostscriptViews.resolutions(found),
        PostscriptViews.notices(found),
        Cancelled.of(progress.stop()),
        ended == null ? null : Instant.ofEpochMilli(clock.timeOfDay(ended.at())),
        ended == null ? null : ended.error(),
        ended == null || ended.stopped() == null ? null : ended.stopped().step(),
        submission.input(),
        leftOut == 0 ? null : Integer.valueOf(leftOut),
        steps,
        UndoingView.of(progress),
        StepView.undone(progress),
        status == Status.COMPLETED ? output : null,
        status == Status.CANCELLED ? output : null);
  }
}
