package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Admission.Luxury;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans one speculative workflow: the sure reads, and then the forks that are worth their price.
 */
final class GuessingLookahead implements Planner.Lookahead {
  /** Planning costs more than it can save on faster reads, unless one turns out slow after all. */
  private static final long QUICK_MILLIS = 10;

  private final Outlook outlook;
  private final Catalog catalog;
  private final Learning learning;
  private final TrackRecord record;
  private final GuessableFacets wiring;
  private final RealPath real;
  private final Guesser guesser;
  private final Teacher teacher;
  private final WorkflowPrices quotes;
  private final SpeculationAccount account;
  private final LateHedger lateHedger;
  private final Refutations refutations = new Refutations();

  /** Whether it asks and teaches the predictor. If not, it only hedges late calls. */
  private boolean guesses;

  private @Nullable ParallelEstimate parallel;

  /** When the first plan was made since the start, or since the last barrier; 0 before that. */
  private long racingSince;

  private long turnAt;
  private long sleepsUntil;

  GuessingLookahead(
      Outlook outlook,
      Learning learning,
      TrackRecord record,
      Catalog catalog,
      Tactics tactics,
      boolean guesses) {
    this.guesses = guesses && !PoolOrigins.haveMoved(outlook);
    this.outlook = outlook;
    this.catalog = catalog;
    this.learning = learning;
    this.record = record;
    wiring = record.wiring(outlook);
    real = new RealPath(outlook);
    quotes = new WorkflowPrices(outlook, wiring, catalog, record, tactics);
    int width = quotes.unlimited() ? 1 : tactics.width();
    guesser = new Guesser(outlook, real, wiring, learning, record, width);
    teacher = new Teacher(outlook, real, guesser, learning, record);
    account = new SpeculationAccount(learning, record, quotes);
    lateHedger = new LateHedger(outlook, record, quotes, account);
  }

  @Override
  public Plan plan(long now) {
    guesser.setTime(now);
    if (racingSince == 0) {
      racingSince = now;
      turnAt = now;
    }
    if (parallel == null) {
      parallel = new ParallelEstimate(wiring, outlook.runbook().steps().size(), now);
    }
    var draft = new PlanDraft(real.advance(), now);
    Luxury luxury = outlook.luxury();
    List<Candidate> running = learns() && luxury == Luxury.GUESSES ? guess(draft) : List.of();
    if (quotes.hedges() && luxury != Luxury.NONE) {
      lateHedger.hedge(draft, running, now - turnAt);
    }
    return draft.plan();
  }

  private boolean learns() {
    // Once a tool has moved, the pool that each value in hand came from is no longer known.
    guesses &= guesser.followTools();
    return guesses && !outlook.isTooDear();
  }

  /** Adds the forks that are worth their price, and returns all that are running. */
  private List<Candidate> guess(PlanDraft draft) {
    teacher.teachEarlyResults();
    if (outlook.turn() >= wiring.endOfEarlyReads()) {
      return List.of();
    }
    if (quotes.typicalMillis() < QUICK_MILLIS && draft.now < turnAt + QUICK_MILLIS) {
      draft.lookAgainIn((double) (turnAt + QUICK_MILLIS - draft.now));
      return List.of();
    }
    guesser.calibrate();
    var tree = new ForkTree(outlook, real, guesser, !quotes.unlimited());
    var turn = new GlimpseBidder.TurnTime(draft.now - turnAt, Math.max(0, sleepsUntil - draft.now));
    GlimpseBidder glimpses =
        outlook.turn() < wiring.endOfGlimpses ? new GlimpseBidder(tree, quotes, draft, turn) : null;
    int hinted = glimpses == null ? 0 : glimpses.bidForHints();
    List<Candidate> running =
        new Bidder(outlook, tree, quotes, account, draft, draft.now - racingSince).bid(hinted);
    refutations.watch(running, tree.space.paths);
    if (glimpses != null && seesCaches() && !outlook.submission().dryRun()) {
      glimpses.bidForScouts(running);
    }
    return running;
  }

  /** Until an upgrade has ended, a worker may neither pass a cache nor tell of one. */
  private boolean seesCaches() {
    return catalog.format() >= Formats.SIXTH;
  }

  @Override
  public void sleepsUntil(long time) {
    sleepsUntil = time;
  }

  @Override
  public void confirmed(Step step, StepRecord result, List<Outlook.Call> calls, long now) {
    guesser.setTime(now);
    boolean ran = result.result() != StepRecord.Result.SKIPPED;
    turnAt = now;
    if (ran && wiring.of(step.index()).holdsBack) {
      racingSince = now;
    }
    if (!real.confirm(step)) {
      guesser.reset();
    }
    boolean learns = learns();
    if (result.result() == StepRecord.Result.COMPLETED) {
      if (learns) {
        teacher.teach(step.index(), wiring.of(step.index()).evaluated ? result.args() : null);
      }
      if (wiring.of(step.index()).barriers.length > 0 && seesCaches()) {
        teacher.teachCaching(step, calls);
      }
      long millis = tookMillis(result.timing(), calls);
      learning.teach(record, new Lesson.Timed(record.namespace, record.runbook, step.id(), millis));
    }
    if (learns) {
      teacher.teachRefuted(step.index(), calls);
      refutations.confirmed(step.index(), outlook, guesser);
    }
    account.confirmed(step, result, calls, parallel == null ? 0 : parallel.confirmed(step, result));
    retire(step, calls);
  }

  @Override
  public @Nullable Integer refuterOf(Version version) {
    return refutations.refuterOf(version);
  }

  private void retire(Step step, List<Outlook.Call> used) {
    if (step.index() < wiring.endOfGlimpses) {
      closeSightings(step);
    }
    account.refuted(step, guesser.evaluations.retire(step.index(), outlook, used));
    for (Facet facet : wiring.of(step.index()).offers) {
      guesser.values.retire(facet);
    }
  }

  private void closeSightings(Step step) {
    for (var fork = guesser.evaluations.latest(step.index()); fork != null; fork = fork.earlier) {
      Sighting sighting = fork.sighting;
      if (sighting != null) {
        account.glimpsed(
            sighting.kind == Glimpse.HINT ? requireNonNull(step.hint()) : step,
            guesser.judge.close(fork, sighting, wiring.of(step.index())));
      }
    }
  }

  private static long tookMillis(StepRecord.Timing timing, List<Outlook.Call> calls) {
    long longest = calls.isEmpty() ? timing.confirmedAt() - timing.turnAt() : 0;
    for (Outlook.Call call : calls) {
      longest = Math.max(longest, call.tookMillis());
    }
    return longest;
  }

  @Override
  public void close(long now) {
    List<Step> steps = outlook.runbook().steps();
    steps.subList(outlook.turn(), steps.size()).forEach(step -> retire(step, List.of()));
    account.close();
  }
}
