package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import org.jspecify.annotations.Nullable;

/**
 * What has become of an alert's workflow.
 *
 * @param runbook null if its history has gone
 * @param status that of its last resume, if it has any
 */
record AlertWorkflowState(@Nullable String runbook, Status status) {
  /** Null if there is no such workflow. It blocks. */
  static @Nullable AlertWorkflowState of(Coordinator coordinator, WorkflowKey workflow) {
    AlertWorkflowState fate = alone(coordinator, workflow);
    for (int resumes = 1; fate != null && fate.status == Status.FAILED; resumes++) {
      var next = new WorkflowKey(workflow.namespace(), workflow.id() + ":r" + resumes);
      AlertWorkflowState resumed = alone(coordinator, next);
      if (resumed == null) {
        break;
      }
      fate = new AlertWorkflowState(fate.runbook, resumed.status);
    }
    return fate;
  }

  /** An id begins with its runbook's name, unless a delivery on another route had chosen it. */
  Firing.Response asResponse(String id) {
    return new Firing.Response(
        requireNonNullElse(runbook, id.substring(0, id.indexOf('.'))), id, status);
  }

  private static @Nullable AlertWorkflowState alone(Coordinator coordinator, WorkflowKey workflow) {
    var withoutSteps = new Request.Get(workflow, Integer.MAX_VALUE, 0, Status.RUNNING, 0);
    return switch (ask(coordinator, withoutSteps)) {
      case Reply.Found found ->
          new AlertWorkflowState(found.submission().runbook(), found.progress().status());
      case Reply.Expired(var status) -> new AlertWorkflowState(null, status);
      default -> null;
    };
  }

  /** Any refusal but "not found" becomes a 503, which Alertmanager retries. */
  static Reply ask(Coordinator coordinator, Request request) {
    Reply reply = coordinator.ask(request).join();
    if (reply instanceof Reply.Refused(var cause, var message) && cause != Reply.Cause.NOT_FOUND) {
      throw new ProblemException(503, message);
    }
    return reply;
  }
}
