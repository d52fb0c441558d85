package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.guard.Gate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.predictor.Tables;
import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Follows the likeliest guess at each step, and starts the reads whose odds pass a floor. */
final class GuessingLookahead implements Planner.Lookahead {
  private static final double FLOOR = 0.4;
  private static final int MAX_STEPS_AHEAD = 32;

  private final Outlook outlook;
  private final RealPath real;
  private final Tables tables;
  private final Catalog catalog;

  GuessingLookahead(Outlook outlook, Tables tables, Catalog catalog) {
    this.outlook = outlook;
    this.real = new RealPath(outlook);
    this.tables = tables;
    this.catalog = catalog;
  }

  @Override
  public Plan plan(long now) {
    var wants = new ArrayList<>(real.advance());
    var fork = new Fork(wants);
    int end = Math.min(real.end(), outlook.turn() + MAX_STEPS_AHEAD);
    outlook.runbook().steps().subList(outlook.turn(), end).forEach(fork::follow);
    return new Plan(wants, Long.MAX_VALUE);
  }

  /** The likeliest path, with the odds of the guesses under each of its values. */
  private final class Fork {
    private final List<Want> wants;
    private final List<Step> barriers = new ArrayList<>();
    private final Map<Integer, Map<Integer, Double>> guessesUnder = new TreeMap<>();
    private Scope scope = real.scope();

    Fork(List<Want> wants) {
      this.wants = wants;
    }

    void follow(Step step) {
      if (scope.view(step.index()) != null) {
        return;
      }
      var guesses = new TreeMap<Integer, Double>();
      Arrays.stream(step.dependencies())
          .forEach(each -> guesses.putAll(guessesUnder.getOrDefault(each, Map.of())));
      guessesUnder.put(step.index(), guesses);
      boolean known = Arrays.stream(step.dependencies()).allMatch(each -> scope.view(each) != null);
      Demand demand = known ? step.evaluate(scope) : null;
      if (demand instanceof Demand.Skip) {
        scope = scope.with(step.index(), NullNode.getInstance());
      } else if (demand instanceof Demand.Calls calls && !calls.forEach()) {
        call(step, calls, guesses);
      }
      if (Barriers.isOne(outlook, step)) {
        barriers.add(step);
      }
    }

    private void call(Step step, Demand.Calls calls, Map<Integer, Double> guesses) {
      Json args = calls.items().getFirst().args();
      double odds = guesses.values().stream().reduce(1.0, (a, b) -> a * b);
      if (!guesses.isEmpty() && Barriers.allPassed(outlook, barriers, step) && pays(step, odds)) {
        wants.add(new Want(outlook.version(step, args), false, new Gate.Bid(odds, 0, false)));
      }
      JsonNode view = Result.of(outlook, step, calls, scope).view();
      if (view == null && outlook.tool(step).neverGuessOutputs().isEmpty()) {
        Tables.Guess guess = tables.guess(subject(step), args);
        if (guess != null) {
          view = guess.view().tree();
          guesses.put(step.index(), guess.odds());
        }
      }
      if (view != null) {
        scope = scope.with(step.index(), view);
      }
    }
  }

  private boolean pays(Step step, double odds) {
    var submission = outlook.submission();
    var tool = outlook.tool(step);
    var guessing =
        catalog.guessing(submission.key().namespace(), submission.runbook(), tool.name());
    return guessing.enabled()
        && tool.neverGuessArgs().isEmpty()
        && (guessing.unlimited() || odds >= FLOOR);
  }

  @Override
  public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {
    real.confirm(step);
    @Nullable Json args = record.args();
    if (record.result() == StepRecord.Result.COMPLETED
        && args != null
        && calls.size() == 1
        && outlook.tool(step).neverGuessOutputs().isEmpty()) {
      tables.learn(subject(step), args, Json.of(requireNonNull(real.scope().view(step.index()))));
    }
  }

  private String subject(Step step) {
    var submission = outlook.submission();
    return submission.key().namespace() + "/" + submission.runbook() + "/" + step.id();
  }

  @Override
  public void close(long now) {}
}
