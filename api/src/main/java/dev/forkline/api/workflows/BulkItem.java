package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Names;
import dev.forkline.store.listing.Summary;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One workflow in a bulk request, its preview or its answer.
 *
 * @param unavailable set if the error is no refusal, so that the change may have been made
 */
record BulkItem(
    String id,
    String namespace,
    @Nullable String runbook,
    @Nullable Status status,
    @Nullable String step,
    @Nullable Integer attempt,
    @Nullable String sharedFrom,
    @Nullable Boolean restored,
    @Nullable String error,
    @Nullable Boolean unavailable) {

  static BulkItem of(Summary row) {
    return of(row.key(), row.runbook(), row.status(), DoubtView.of(row.key(), row.phase()));
  }

  static BulkItem whole(Summary row) {
    return of(row.key(), row.runbook(), row.status(), null);
  }

  static BulkItem of(Reply.Found found) {
    return of(
        found.submission().key(),
        found.submission().runbook(),
        found.progress().status(),
        DoubtView.of(found));
  }

  private static BulkItem of(
      WorkflowKey key, String runbook, Status status, @Nullable DoubtView doubt) {
    return new BulkItem(
        key.id(),
        key.namespace(),
        runbook,
        status,
        doubt == null ? null : doubt.step(),
        doubt == null ? null : doubt.attempt(),
        doubt == null ? null : doubt.sharedFrom(),
        doubt == null ? null : doubt.restored(),
        null,
        null);
  }

  /** A doubt can be resolved after its workflow's history has gone. */
  static BulkItem bare(WorkflowKey key) {
    return new BulkItem(key.id(), key.namespace(), null, null, null, null, null, null, null, null);
  }

  static BulkItem refused(WorkflowKey key, Throwable failure) {
    ProblemException problem = ProblemException.behind(failure);
    if (problem == null) {
      throw new CompletionException(failure);
    }
    Boolean unavailable = problem.status() == 503 ? true : null;
    return new BulkItem(
        key.id(),
        key.namespace(),
        null,
        null,
        null,
        null,
        null,
        null,
        problem.detail(),
        unavailable);
  }

  /** A preview's row that says why it is left out, if it is. */
  BulkItem leftOut(@Nullable String reason) {
    return new BulkItem(
        id, namespace, runbook, status, step, attempt, sharedFrom, restored, reason, null);
  }

  /** After a try with no answer, a refusal may be that try's own work. */
  BulkItem unsure() {
    return error == null || unavailable != null
        ? this
        : refused(
            key(), new ProblemException(503, error + " An earlier try may have taken effect."));
  }

  /** The workflow that a request's item names. It may be any row of a preview or a listing. */
  static WorkflowKey key(ApiRequest apiRequest, RequestFields item) {
    item.only(
        "id",
        "namespace",
        "runbook",
        "status",
        "step",
        "attempt",
        "shared_from",
        "restored",
        "error",
        "unavailable",
        "started_at",
        "ended_at",
        "committed_steps",
        "waiting",
        "in_doubt");
    String scope = apiRequest.scope();
    String namespace =
        scope == null || item.has("namespace") ? item.text("namespace", Names.NAME) : scope;
    if (scope != null && !scope.equals(namespace)) {
      throw item.wrong("namespace", "must be the path's. /v1/bulk spans namespaces");
    }
    return new WorkflowKey(namespace, item.text("id", Names.WORKFLOW_ID));
  }

  boolean showsAKeptNotice() {
    return restored != null && step != null && step.startsWith(WriteId.NOTICE_PREFIX);
  }

  /** The answer for an ended workflow, whose notices a restore had kept back until this cancel. */
  BulkItem droppingNotices() {
    return new BulkItem(id, namespace, runbook, status, null, null, null, true, null, null);
  }

  boolean hasDroppedNotices() {
    return restored != null && step == null;
  }

  WorkflowKey key() {
    return new WorkflowKey(namespace, id);
  }

  /** The workflow whose write this one waits for, which may be itself. */
  WorkflowKey sender() {
    return sharedFrom == null ? key() : new WorkflowKey(namespace, sharedFrom);
  }
}
