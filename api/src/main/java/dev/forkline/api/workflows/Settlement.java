package dev.forkline.api.workflows;

import dev.forkline.api.http.Fields;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Names;
import org.jspecify.annotations.Nullable;

/**
 * What a person says became of a write in doubt.
 *
 * @param output null if it was not applied
 */
record Settlement(@Nullable Json output, boolean force) {
  enum Outcome {
    APPLIED,
    NOT_APPLIED
  }

  static Settlement read(Fields body) {
    boolean force = body.flag("force", false);
    return switch (body.choice("outcome", Outcome.class)) {
      case APPLIED ->
          new Settlement(body.json("output", Json.NULL, Limits.MAX_OUTPUT_BYTES), false);
      case NOT_APPLIED -> {
        if (body.has("output")) {
          throw body.wrong("output", "goes only with the outcome \"applied\"");
        }
        yield new Settlement(null, force);
      }
    };
  }

  /** The request for the attempt that {@code doubt} names. */
  Request.Resolve of(WorkflowKey key, Fields doubt, String by) {
    return new Request.Resolve(
        key,
        doubt.text("step", Names.STEP_ID),
        doubt.integer("attempt", 0, Integer.MAX_VALUE),
        output,
        force,
        by);
  }
}
