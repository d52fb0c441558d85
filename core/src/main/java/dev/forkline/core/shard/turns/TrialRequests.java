package dev.forkline.core.shard.turns;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.resolve.OutputCheck;
import dev.forkline.runbook.tool.Tool;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes later steps' requests as a worker would, only to see whether that can be done. */
record TrialRequests(Map<String, Tool> tools, Dialect dialect) implements OutputCheck.Callee {
  private static final String STAND_IN = "0000";

  @Override
  public @Nullable String objection(Step step, Json args) {
    Tool tool = tools.get(step.tool());
    if (tool == null) {
      return null;
    }
    try {
      var _ = RequestBuilder.build(tool, dialect, args, STAND_IN, _ -> STAND_IN);
      return null;
    } catch (RequestException e) {
      // Only a worker has the secrets, and the stand-in for one may be what has failed.
      String why = String.valueOf(e.getMessage());
      return why.contains("secrets.") ? null : why;
    }
  }
}
