package dev.forkline.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.oracle.Exchange;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks for reads on made-up values, ignores barriers, lies about being sure, and hedges at random.
 * No promise may rest on a planner, so none of that may show in an answer.
 */
record HostilePlanner(Dice dice) implements Planner {
  /** Keeps a seed finite. */
  private static final int PLANS_PER_WORKFLOW = 25;

  @Override
  public Lookahead open(Outlook outlook) {
    return new Lookahead() {
      private int plans;

      @Override
      public Plan plan(long now) {
        return plans++ >= PLANS_PER_WORKFLOW || dice.chance(0.4)
            ? Plan.NOTHING
            : new Plan(
                wants(outlook), dice.chance(0.5) ? now + dice.millis(1, 999) : Long.MAX_VALUE);
      }

      @Override
      public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {}

      @Override
      public void close(long now) {}
    };
  }

  private List<Want> wants(Outlook outlook) {
    var wants = new ArrayList<Want>();
    List<Step> steps = outlook.runbook().steps();
    Scope scope = outlook.scope();
    for (Step step : steps.subList(outlook.turn(), steps.size())) {
      if (mayAsk(outlook, step) && step.evaluate(scope) instanceof Demand.Calls calls) {
        calls.items().forEach(item -> wants.add(want(outlook, step, item.args())));
        calls.items().forEach(item -> wants.addAll(glimpse(outlook, step, item.args())));
      }
      scope = scope.with(step.index(), invent(step));
    }
    return wants;
  }

  /**
   * Whatever it could gain, and even of a shared tool. Each script's hint has its step's arguments.
   */
  private static List<Want> glimpse(Outlook outlook, Step step, Json args) {
    Step caller = step.hint() != null && args.hashCode() % 2 == 0 ? step.hint() : step;
    boolean allowed =
        outlook.submission().mode() == Mode.SPECULATIVE
            && Ordering.mayStartEarly(outlook::tool, caller)
            && outlook.runbook().steps().subList(outlook.turn(), step.index()).stream()
                .allMatch(Ordering::letsScoutsPass);
    Version version =
        outlook.version(caller, args).as(caller.isHint() ? Glimpse.HINT : Glimpse.SCOUT);
    return allowed && outlook.submission().nonce().hashCode() % 2 == 0
        ? List.of(new Want(version, false, new CallGate.Bid(0, 1000, false)))
        : List.of();
  }

  /** To ask for anything else is a planner's bug, at which the leader stops the node. */
  private boolean mayAsk(Outlook outlook, Step step) {
    ToolEffect effect = step.tool() == null ? ToolEffect.WRITE : outlook.tool(step).effect();
    return effect == ToolEffect.READ && dice.chance(0.7);
  }

  private Want want(Outlook outlook, Step step, Json args) {
    Version named = outlook.version(step, args);
    // It may even name a barrier that is still to come, so as to have the call found at its turn.
    int after = dice.chance(0.2) ? dice.between(-1, step.index() - 1) : named.after();
    var version =
        new Version(named.workflow(), named.nonce(), step.index(), 0, named.tool(), args, after);
    if (dice.chance(0.1)) {
      return new Want(version, false, null);
    }
    return new Want(version, dice.chance(0.15), new CallGate.Bid(1, 1000, dice.chance(0.15)));
  }

  private JsonNode invent(Step step) {
    String value = dice.oneOf("a", "a", ScriptStep.RARE, "c", Exchange.INVENTED);
    ObjectNode output = JsonNodeFactory.instance.objectNode();
    output.put("value", value).put("by", People.NAME).put("reply", Exchange.INVENTED);
    output.putArray("list").add(value);
    return step.isForEach() ? JsonNodeFactory.instance.arrayNode().add(output) : output;
  }
}
