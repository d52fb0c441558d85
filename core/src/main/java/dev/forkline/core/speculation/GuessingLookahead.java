package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Step;
import java.util.List;

/**
 * Plans one speculative workflow: the sure reads, and then the forks that are worth their price.
 */
final class GuessingLookahead implements Planner.Lookahead {
  /** Planning costs more than it can save on faster reads, unless one turns out slow after all. */
  private static final long QUICK_MILLIS = 10;

  private final Outlook outlook;
  private final Learning learning;
  private final TrackRecord record;
  private final Wiring wiring;
  private final RealPath real;
  private final Guesser guesser;
  private final Terms terms;

  /** When the first plan was made since the start, or since the last barrier; 0 before that. */
  private long racingSince;

  private long turnAt;

  GuessingLookahead(Outlook outlook, Learning learning, Catalog catalog, Tactics tactics) {
    this.outlook = outlook;
    this.learning = learning;
    record =
        learning.record(outlook.submission().key().namespace(), outlook.submission().runbook());
    wiring = record.wiring(outlook);
    real = new RealPath(outlook);
    guesser = new Guesser(outlook, real, wiring, learning, record);
    terms = new Terms(wiring.earlyReads(), catalog, record, tactics);
    record.ledger.opened();
  }

  @Override
  public Plan plan(long now) {
    if (racingSince == 0) {
      racingSince = now;
      turnAt = now;
    }
    List<Want> wants = real.advance();
    teachEarlyResults();
    if (!wiring.hasEarlyReadsFrom(outlook.turn())) {
      return Plan.NOTHING;
    }
    if (terms.typicalMillis() < QUICK_MILLIS && now < turnAt + QUICK_MILLIS) {
      return new Plan(wants, turnAt + QUICK_MILLIS);
    }
    if (!terms.unlimited() && record.ledger.upset.holds(now)) {
      return new Plan(wants, now + Upset.HOLD_MILLIS);
    }
    var tree = new ForkTree(outlook, real, wiring, guesser, terms);
    Plan guessed = new Bidder(outlook, tree, record, terms, now, now - racingSince).plan();
    wants.addAll(guessed.wants());
    return new Plan(wants, guessed.againAt());
  }

  /** A sure result is taught as it lands, so that a change at a tool is noticed without delay. */
  private void teachEarlyResults() {
    for (int index = outlook.turn() + 1; index < real.end(); index++) {
      JsonNode view = real.scope().view(index);
      Step step = outlook.runbook().steps().get(index);
      if (view != null
          && !view.isNull()
          && !guesser.hasTaught(index)
          && real.demand(step) instanceof Demand.Calls calls) {
        guesser.teach(step, Guesser.argsOf(calls));
      }
    }
  }

  @Override
  public void confirmed(Step step, StepRecord result, List<Outlook.Call> calls, long now) {
    boolean ran = result.result() != StepRecord.Result.SKIPPED;
    turnAt = now;
    if (ran && wiring.of(step.index()).holdsBack) {
      racingSince = now;
    }
    if (!real.confirm(step)) {
      guesser.reset();
    }
    if (result.result() == StepRecord.Result.COMPLETED) {
      guesser.teach(step, wiring.of(step.index()).evaluated ? result.args() : null);
      long millis = tookMillis(result.timing(), calls);
      learning.teach(record, new Lesson.Timed(record.namespace, record.runbook, step.id(), millis));
    }
    guesser.teachRefuted(step, calls);
    Ledger.Bill bill = guesser.evaluations(step.index()).retire(outlook, ran, calls);
    if (step.tool() != null) {
      terms.charge(step, bill);
    }
  }

  private static long tookMillis(StepRecord.Timing timing, List<Outlook.Call> calls) {
    return calls.stream()
        .mapToLong(Outlook.Call::tookMillis)
        .max()
        .orElse(timing.confirmedAt() - timing.turnAt());
  }

  @Override
  public void close(long now) {
    record.ledger.closed();
  }
}
