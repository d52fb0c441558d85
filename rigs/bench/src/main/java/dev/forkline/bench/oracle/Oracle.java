package dev.forkline.bench.oracle;

import dev.cel.common.values.NullValue;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Attempt;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.ReadMoment;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** Runs a workflow one step at a time against the model of the tools. */
public final class Oracle {
  private final World world;
  private final Expressions expressions = new Expressions();

  public Oracle(World world) {
    this.world = world;
  }

  public World world() {
    return world;
  }

  public SerialRun run(Arrival arrival) {
    return run(arrival, Map.of(), Map.of());
  }

  /**
   * Both maps are by step. {@code shared} has the writes that other workflows made for this one,
   * and {@code stamps} says at what moment each read was made; with none, it is the arrival.
   */
  public SerialRun run(Arrival arrival, Map<String, Call> shared, Map<String, Stamp> stamps) {
    var outputs = new HashMap<String, Object>();
    Map<String, Object> scope = Map.of("input", arrival.input(), "steps", outputs);
    var writes = new ArrayList<String>();
    var calls = new ArrayList<SerialRun.Step>();
    for (var step : arrival.runbook().steps()) {
      if (step.condition() != null && !expressions.evaluate(step.condition(), scope).equals(true)) {
        outputs.put(step.id(), NullValue.NULL_VALUE);
        continue;
      }
      var tool = world.workload().tool(step.tool());
      var own = new Call(arrival.id(), step.tool(), expressions.fill(step.args(), scope));
      var call = shared.getOrDefault(step.id(), own);
      var stamp = stamps.get(step.id());
      var moment =
          stamp == null
              ? new ReadMoment(Math.round(arrival.seconds() * 1e3), writes.size())
              : stamp.moment();
      var answer = world.answer(call, writes, moment);
      double seconds = shared.containsKey(step.id()) ? 0 : secondsUntilAnswered(call);
      calls.add(new SerialRun.Step(step.id(), tool, call, answer, seconds));
      outputs.put(step.id(), answer);
      if (tool.writes()) {
        writes.add(step.tool());
      }
    }
    return new SerialRun(calls, expressions.fill(arrival.runbook().output(), scope));
  }

  private double secondsUntilAnswered(Call call) {
    boolean writes = world.workload().tool(call.tool()).writes();
    double seconds = 0;
    for (int number = 0; ; number++) {
      var attempt = world.attempt(call, number);
      seconds += attempt.seconds();
      // A write whose reply was lost is done: a resend is answered at once, if there is one.
      if (attempt.fate() == Attempt.Fate.ANSWERED
          || (writes && attempt.fate() == Attempt.Fate.LOST)) {
        return seconds;
      }
    }
  }
}
