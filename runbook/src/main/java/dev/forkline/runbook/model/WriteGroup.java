package dev.forkline.runbook.model;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes that go side by side: the members of a {@code together}, or the items of one step with
 * {@code at_once}.
 *
 * @param width how many leave at once
 */
public record WriteGroup(List<Step> steps, int width) {
  /** Whether its members are the items of one step. */
  public boolean isList() {
    return steps.getFirst().isForEach();
  }

  /** The step of the member at this place. */
  public Step stepAt(int place) {
    return steps.get(isList() ? 0 : place);
  }

  /** A {@link Demand.Group}, unless a list is skipped or fails as a whole. Never throws. */
  public Demand evaluate(Scope scope) {
    return isList() ? items(steps.getFirst(), scope) : members(scope);
  }

  private Demand members(Scope scope) {
    var calls = new ArrayList<Invocation>();
    var members = new ArrayList<Demand.Group.Member>();
    long bytes = 0;
    for (Step step : steps) {
      Demand own = step.evaluate(scope);
      if (!(own instanceof Demand.Calls call)) {
        members.add(
            Demand.Group.Member.uncalled(own instanceof Demand.Invalid it ? it.error() : null));
      } else if (bytes + call.args().size() > Limits.MAX_FOR_EACH_BYTES) {
        members.add(
            Demand.Group.Member.uncalled(
                "the members' arguments pass the limit of "
                    + Limits.MAX_FOR_EACH_BYTES
                    + " bytes in all"));
      } else {
        bytes += call.args().size();
        members.add(new Demand.Group.Member(calls.size(), null));
        calls.add(call.items().getFirst());
      }
    }
    return new Demand.Group(new Demand.Calls(calls, true), members);
  }

  private static Demand items(Step step, Scope scope) {
    Action.Call call = requireNonNull(step.call());
    var bindings = new ScopeBindings(scope, scope.outline(), step.index());
    Demand.Calls each;
    try {
      if (!step.runs(bindings)) {
        return new Demand.Skip();
      }
      // As in a "together", one that cannot be evaluated fails alone.
      var lenient =
          new Action.Call(
              call.tool(), call.forEach(), call.args(), call.sharedKey(), true, call.flaw());
      each = (Demand.Calls) lenient.demand(bindings);
    } catch (ExpressionException e) {
      return new Demand.Invalid(e.getMessage());
    }
    return new Demand.Group(
        step.continuesPerItem() ? each : new Demand.Calls(each.items(), true),
        Demand.Group.of(each).members());
  }
}
