package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Poll;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a read step's calls have really returned so far. */
record Result(boolean asked, @Nullable JsonNode view, boolean failed) {
  private static final Result NOT_ASKED = new Result(false, null, false);
  private static final Result AWAITED = new Result(true, null, false);
  private static final Result FAILED = new Result(true, null, true);

  static Result of(Outlook outlook, Step step, Demand.Calls demand, Scope scope) {
    if (demand.forEach()) {
      return ofItems(outlook, step, demand, scope);
    }
    Outlook.Call call = outlook.call(step, demand.items().getFirst().args());
    if (call == null || call.hasFailed()) {
      return call == null ? NOT_ASKED : FAILED;
    }
    return call.output() != null && ends(step.poll(), scope, call.output())
        ? new Result(true, call.view(), false)
        : AWAITED;
  }

  private static Result ofItems(Outlook outlook, Step step, Demand.Calls demand, Scope scope) {
    var outputs = new ArrayList<Json>();
    var equal = new EqualItems();
    for (Invocation item : demand.items()) {
      Outlook.Call call =
          outlook.call(outlook.version(step, item.args()).inRound(equal.before(item.args())));
      if (call == null) {
        return NOT_ASKED;
      }
      if (call.hasFailed()) {
        // A row shows its item's error, which is certain only in the step's turn.
        return demand.roster() == null ? FAILED : AWAITED;
      }
      if (call.output() == null) {
        return AWAITED;
      }
      outputs.add(call.output());
    }
    Json output = joined(demand, outputs);
    return ends(step.poll(), scope, output) ? new Result(true, step.view(output), false) : AWAITED;
  }

  /** The step's output, if its calls have given these. */
  static Json joined(Demand.Calls demand, List<Json> outputs) {
    if (demand.roster() != null) {
      return demand.roster().output(outputs.stream().map(ItemRows.Row::completed).toList());
    }
    return demand.forEach() ? Json.array(outputs) : outputs.getFirst();
  }

  private static boolean ends(@Nullable Poll poll, Scope scope, Json output) {
    if (poll == null) {
      return true;
    }
    Json done = poll.done(scope, output).value();
    return done != null && done.tree().booleanValue();
  }
}
