package dev.forkline.bench.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.cel.common.values.NullValue;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Attempt;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.OwnWrites;
import dev.forkline.bench.workload.ReadMoment;
import dev.forkline.bench.workload.Stamp;
import dev.forkline.bench.workload.StepSpec;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs a workflow one step at a time against the model of the tools. */
public final class Oracle {
  private static final int MAX_POLL_ROUNDS = 100;

  private final World world;
  private final Expressions expressions = new Expressions();

  public Oracle(World world) {
    this.world = world;
  }

  public World world() {
    return world;
  }

  public SerialRun run(Arrival arrival) {
    return run(arrival, Circumstances.NONE);
  }

  public SerialRun run(Arrival arrival, Circumstances circumstances) {
    return new Runner(arrival, circumstances).run();
  }

  private final class Runner {
    private final Arrival arrival;
    private final Circumstances circumstances;
    private final Map<String, Object> outputs = new HashMap<>();
    private final Map<String, Object> scope = new HashMap<>();
    private final Map<String, Double> writesEndedAt = new HashMap<>();
    private final List<SerialRun.Turn> turns = new ArrayList<>();
    private int writes;
    private double now;

    Runner(Arrival arrival, Circumstances circumstances) {
      this.arrival = arrival;
      this.circumstances = circumstances;
      scope.put("input", arrival.input());
      scope.put("steps", outputs);
      scope.put("workflow", Map.of("id", arrival.id(), "started_at", circumstances.startedAt()));
    }

    SerialRun run() {
      for (var group : arrival.runbook().steps()) {
        boolean beside = false;
        for (var step : group.members()) {
          boolean skipped = step.condition() != null && !holds(step.condition());
          var turn = new SerialRun.Turn(step, skipped, skipped ? List.of() : take(step, beside));
          turns.add(turn);
          outputs.put(step.id(), outputOf(turn));
          beside |= !skipped;
          if (!skipped && step.end() != null) {
            return new SerialRun(turns, null);
          }
        }
      }
      var output = arrival.runbook().output();
      return new SerialRun(turns, output == null ? null : expressions.fill(output, scope));
    }

    private List<SerialRun.Step> take(StepSpec step, boolean beside) {
      now += step.pause();
      if (step.tool() == null) {
        return List.of();
      } else if (step.forEach() != null) {
        return loop(step, step.forEach());
      }
      return step.until() != null ? poll(step, step.until()) : List.of(call(step, 0, beside));
    }

    private List<SerialRun.Step> loop(StepSpec step, String over) {
      if (!(expressions.evaluate(over, scope) instanceof List<?> items)) {
        throw new IllegalArgumentException("for_each of step " + step.id() + " is not a list");
      }
      var calls = new ArrayList<SerialRun.Step>();
      for (int i = 0; i < items.size(); i++) {
        scope.put("item", items.get(i));
        calls.add(call(step, i, i % requireNonNullElse(step.atOnce(), 1) > 0));
      }
      return calls;
    }

    private List<SerialRun.Step> poll(StepSpec step, String until) {
      var rounds = new ArrayList<SerialRun.Step>();
      while (rounds.size() < MAX_POLL_ROUNDS) {
        rounds.add(call(step, 0, false));
        scope.put("output", rounds.getLast().reply());
        if (holds(until)) {
          return rounds;
        }
        now += step.every();
      }
      throw new IllegalArgumentException("until of step " + step.id() + " never holds");
    }

    private SerialRun.Step call(StepSpec step, int item, boolean beside) {
      var name = requireNonNull(step.tool());
      var tool = world.workload().tool(name);
      var shared = circumstances.shared().get(step.id());
      var call =
          shared != null
              ? shared
              : new Call(arrival.id(), name, expressions.fill(step.args(), scope));
      var shown = circumstances.reply(step.id(), item);
      var stamp = Stamp.in(shown);
      var moment =
          stamp == null
              ? new ReadMoment(Math.round(arrival.seconds() * 1e3), writes)
              : stamp.moment();
      var answer = world.answer(call, new OwnWrites(writesEndedAt, now), moment);
      var reply = world.reply(call, answer, String.valueOf(shown.get("request_id")), stamp);
      double seconds = shared != null ? 0 : secondsUntilAnswered(call);
      now += seconds;
      if (tool.writes()) {
        writes++;
        writesEndedAt.put(name, now);
      }
      return new SerialRun.Step(step.id(), tool, call, answer, reply, seconds, beside);
    }

    private boolean holds(String condition) {
      return expressions.evaluate(condition, scope).equals(true);
    }
  }

  private static Object outputOf(SerialRun.Turn turn) {
    if (turn.skipped() || turn.spec().tool() == null) {
      return NullValue.NULL_VALUE;
    }
    return turn.spec().forEach() == null
        ? turn.calls().getLast().reply()
        : turn.calls().stream().map(SerialRun.Step::reply).toList();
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
