package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate.Bid;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Planner.HedgeWatcher;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one plan, which forks start now and which calls get a second attempt.
 *
 * <p>A fork starts when every way of waiting would lose more time than the price of the calls that
 * it would spare. So a slow call on the critical path starts on poor odds, while a fast one beside
 * it waits until it is sure.
 */
final class Bidder {
  /** The waits that are weighed against starting now, in typical reads. */
  private static final double[] DELAYS = {0.25, 0.5, 1};

  /** The reads of an ordinary workflow take this many typical ones. Longer waits count for more. */
  private static final double ORDINARY_WAIT = 3.5;

  private static final double MAX_URGENCY = 3;

  private final Outlook outlook;
  private final ForkTree tree;
  private final WorkflowPrices quotes;
  private final SpeculationAccount account;
  private final PlanDraft draft;
  private final long waitedMillis;
  private final List<Candidate> candidates;
  private final List<Want> wants = new ArrayList<>();
  private @Nullable SampledFutures futures;
  private double urgency = 1;
  private boolean tried;

  Bidder(
      Outlook outlook,
      ForkTree tree,
      WorkflowPrices quotes,
      SpeculationAccount account,
      PlanDraft draft,
      long waitedMillis) {
    this.outlook = outlook;
    this.tree = tree;
    this.quotes = quotes;
    this.account = account;
    this.draft = draft;
    this.waitedMillis = waitedMillis;
    candidates = tree.candidates();
  }

  /**
   * Adds the guessed calls to start, best first, and then hedges. Returns the running forks.
   *
   * @param hinted a bit for each step whose hint will soon give a better guess
   */
  List<Candidate> bid(int hinted) {
    var running = new ArrayList<Candidate>();
    for (Candidate candidate : candidates) {
      boolean started = candidate.isSure() || candidate.unstarted() == 0;
      boolean waits = (tree.space.paths.awaited(candidate.path()) & hinted) != 0;
      if (started || (!waits && quotes.allows(candidate.step()) && start(candidate))) {
        running.add(candidate);
      } else if (quotes.allows(candidate.step())) {
        takeIfFree(candidate);
      }
    }
    wants.sort(Comparator.comparingDouble(want -> -requireNonNull(want.bid()).worth()));
    if (quotes.hedges()) {
      running.forEach(this::hedgeAtStart);
    }
    draft.wants.addAll(wants);
    return running;
  }

  private boolean start(Candidate candidate) {
    double odds = candidate.odds();
    if (quotes.unlimited()) {
      want(candidate, new Bid(odds, 0, false), null);
      return true;
    }
    Step step = candidate.step();
    SampledFutures.Stakes stakes = futures().stakes(candidate);
    double saved = odds * stakes.costOfDelay(Double.POSITIVE_INFINITY);
    double price = quotes.priceOf(step, quotes.meanMillis(step)) * candidate.unstarted() / urgency;
    if (saved <= price * (1 - odds) || wouldGoStale(candidate)) {
      if (odds > 0.5) {
        // An awaited call may take far longer than usual, and no event would say so.
        draft.lookAgainIn(Math.max(2 * quotes.typicalMillis(), (double) waitedMillis));
      }
      return false;
    }
    if (quotes.tactics().delays() && waitingPays(stakes, odds, price)) {
      draft.lookAgainIn(Math.max(DELAYS[0] * quotes.typicalMillis(), waitedMillis / 16.0));
      return false;
    }
    want(candidate, new Bid(odds, saved / candidate.unstarted(), false), null);
    return true;
  }

  /** A call that another workflow makes anyway is worth joining at any odds. */
  private void takeIfFree(Candidate candidate) {
    if (outlook.tool(candidate.step()).isShared()) {
      Prospect prospect = candidate.prospect();
      prospect.expectCalls();
      prospect
          .versions(outlook)
          .forEach(version -> draft.wants.add(new Want(version, false, null)));
    }
  }

  private boolean waitingPays(SampledFutures.Stakes stakes, double odds, double price) {
    for (double reads : DELAYS) {
      double delay = reads * quotes.typicalMillis();
      double refutedByThen = 1 - Math.pow(odds, stakes.doubtSettledWithin(delay));
      if (odds * stakes.costOfDelay(delay) < price * refutedByThen) {
        return true;
      }
    }
    return false;
  }

  private boolean wouldGoStale(Candidate candidate) {
    long freshFor = outlook.tool(candidate.step()).freshForMillis();
    return futures().untilTurn(candidate.level().place) > freshFor;
  }

  /** Hedges a call that is starting, or has just started, if the workflow will wait for it. */
  private void hedgeAtStart(Candidate candidate) {
    Step step = candidate.step();
    GuessableFacets.Links links = tree.links(candidate.level());
    StepTimes.Timing timing = links.times.timing();
    boolean alone = candidate.calls().isEmpty() || candidate.calls().getFirst().open() == 1;
    if (!alone || step.isForEach() || step.poll() != null || !timing.varies()) {
      return;
    }
    HedgeRecord seen = links.hedges(HedgeTime.AT_START);
    long age = candidate.elapsedMillis(draft.now);
    // It wins about half the time, and each of those wins is shorter by its late start.
    double gain = Math.max(0, seen.payoff().saves(timing.meanMillis()) - age / 2.0);
    gain *= candidate.calls().isEmpty() ? 1 : candidate.calls().getFirst().waiting();
    boolean joined = !candidate.calls().isEmpty() && candidate.calls().getFirst().isFree();
    boolean trial = !tried && !joined && age == 0 && candidate.isSure() && seen.isTrialDue();
    if ((!trial && gain == 0) || !quotes.allows(step)) {
      return;
    }
    double price = quotes.priceOf(step, seen.payoff().takes(timing.meanMillis()));
    if (!trial && candidate.odds() * gain <= price / (futures == null ? MAX_URGENCY : urgency)) {
      return;
    }
    double share = candidate.odds() * futures().stakes(candidate).shareOfHedgeThatCounts();
    if (trial || share * gain > price / urgency) {
      tried |= trial;
      var bid = new Bid(candidate.odds(), share * gain, true);
      want(candidate, bid, account.watch(step, seen, age, share));
    }
  }

  private void want(Candidate candidate, Bid bid, @Nullable HedgeWatcher watcher) {
    Prospect prospect = candidate.prospect();
    prospect.expectCalls();
    for (Version version : prospect.versions(outlook)) {
      wants.add(new Want(version, candidate.isSure(), bid, watcher));
    }
  }

  /** Many plans have nothing to decide, and never need one. */
  private SampledFutures futures() {
    if (futures == null) {
      futures = new SampledFutures(tree, candidates, draft.now);
      double wait = (waitedMillis + futures.untilEnd()) / (ORDINARY_WAIT * quotes.typicalMillis());
      urgency = Math.clamp(wait, 1, MAX_URGENCY);
    }
    return futures;
  }
}
