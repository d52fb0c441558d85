package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Poll;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** What a read step's calls have really returned so far. Until they end, it has neither part. */
record Result(@Nullable JsonNode view, boolean failed) {
  static final Result AWAITED = new Result(null, false);
  private static final Result FAILED = new Result(null, true);

  static Result of(Outlook outlook, Step step, Demand.Calls demand, Scope scope) {
    var outputs = new ArrayList<Json>();
    for (Invocation item : demand.items()) {
      Outlook.Call call = outlook.call(outlook.version(step, item.args()));
      if (call != null && call.hasFailed()) {
        return FAILED;
      }
      if (call == null || call.output() == null) {
        return AWAITED;
      }
      if (!demand.forEach()) {
        return ends(step.poll(), scope, call.output()) ? new Result(call.view(), false) : AWAITED;
      }
      outputs.add(call.output());
    }
    Json output = Json.array(outputs);
    return ends(step.poll(), scope, output) ? new Result(step.view(output), false) : AWAITED;
  }

  private static boolean ends(@Nullable Poll poll, Scope scope, Json output) {
    if (poll == null) {
      return true;
    }
    Json done = poll.done(scope, output).value();
    return done != null && done.tree().booleanValue();
  }
}
