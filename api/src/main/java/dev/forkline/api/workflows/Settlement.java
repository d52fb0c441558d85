package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.model.Undo;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a person says became of a write in doubt.
 *
 * @param output null if it was not applied
 * @param sendRest whether, after a restore, its workflow's later writes are sent without asking
 * @param newKey whether it is sent again under a new {@code Idempotency-Key}
 */
record Settlement(@Nullable Json output, boolean force, boolean sendRest, boolean newKey) {
  static final Pattern STEP =
      Pattern.compile(
          "("
              + Undo.PREFIX
              + ")?"
              + Names.FULL_STEP_ID
              + "|"
              + WriteId.NOTICE_PREFIX
              + "[0-9a-z-]{1,64}");

  enum Outcome {
    APPLIED,
    NOT_APPLIED
  }

  static Settlement read(RequestFields body) {
    boolean force = body.flag("force", false);
    boolean sendRest = body.flag("send_rest", false);
    boolean newKey = body.flag("new_key", false);
    return switch (body.choice("outcome", Outcome.class)) {
      case APPLIED -> {
        if (newKey) {
          throw body.wrong("new_key", "goes only with the outcome \"not_applied\"");
        }
        Json output = body.json("output", Json.NULL, Limits.MAX_OUTPUT_BYTES);
        yield new Settlement(output, force, sendRest, false);
      }
      case NOT_APPLIED -> {
        if (body.has("output")) {
          throw body.wrong("output", "goes only with the outcome \"applied\"");
        }
        yield new Settlement(null, force, sendRest, newKey);
      }
    };
  }

  /** The request for the attempt that {@code doubt} names. */
  Request.Resolve of(WorkflowKey key, RequestFields doubt, ApiRequest apiRequest) {
    boolean restored = apiRequest.coordinator().catalog().restore() != null;
    Integer index =
        doubt.has("index")
            ? Integer.valueOf(doubt.integer("index", 0, Limits.MAX_FOR_EACH_ITEMS - 1))
            : null;
    if (newKey && apiRequest.coordinator().catalog().format() < Formats.SIXTH) {
      throw new ProblemException(503, "\"new_key\" needs every node to be upgraded.");
    }
    return new Request.Resolve(
        key,
        doubt.text("step", STEP),
        doubt.integer("attempt", 0, Integer.MAX_VALUE),
        output,
        force,
        apiRequest.caller().name(),
        (sendRest && restored) ? true : null,
        index,
        newKey ? true : null);
  }
}
