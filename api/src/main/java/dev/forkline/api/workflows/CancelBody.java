package dev.forkline.api.workflows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import java.util.regex.Pattern;

/**
 * Reads a cancel. An emergency stop takes any body, but a mistyped {@code undo} must not pass for a
 * plain cancel, after which nothing can be undone. The leader knows if the runbook has an undo.
 */
final class CancelBody {
  private static final Pattern DRY_RUN =
      Pattern.compile(
          "(?im)(^|[{,&\\uFEFF])\\h*+[\"']?dry[_-]?run[\"']?\\s*+[:=]|name=\"dry[_-]?run\"");

  private CancelBody() {}

  static Request.Cancel read(ApiRequest apiRequest) {
    String text = new String(apiRequest.bodyBytes(), UTF_8);
    if (DRY_RUN.matcher(text).find()) {
      throw ProblemException.invalid(
          "A cancel has no \"dry_run\". POST /bulk/cancel gives a preview.");
    }
    WorkflowKey key = WorkflowRoutes.key(apiRequest);
    String by = apiRequest.caller().name();
    boolean upgraded = apiRequest.coordinator().format() >= Formats.SIXTH;
    boolean undo;
    try {
      undo =
          !text.isBlank()
              && !text.strip().equals("null")
              && apiRequest.body().only("undo").flag("undo", false);
    } catch (ProblemException flaw) {
      return new Request.Cancel(key, by, null, upgraded ? flaw.detail() : null);
    }
    if (undo && !upgraded) {
      throw new ProblemException(503, Formats.needsUpgrade("A cancel with \"undo\""));
    }
    return new Request.Cancel(key, by, undo ? true : null);
  }
}
