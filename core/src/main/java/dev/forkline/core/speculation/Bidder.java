package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.Gate.Bid;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.Step;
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

  /** A call that waits also tells later ones its result later, which the timeline leaves out. */
  private static final double PATIENCE = 0.8;

  private static final double LONG_SHOT_ODDS = 0.17;

  /** Most of a slow call's time would be slow again, so only an early second attempt can win. */
  private static final double MAX_HEDGE_AGE = 0.3;

  /** The reads of an ordinary workflow take this many typical ones. Longer waits count for more. */
  private static final double ORDINARY_WAIT = 3.5;

  private static final double MAX_URGENCY = 3;

  private final Outlook outlook;
  private final ForkTree tree;
  private final TrackRecord record;
  private final Terms terms;
  private final long now;
  private final long waitedMillis;
  private final List<Candidate> candidates;
  private final List<Want> wants = new ArrayList<>();
  private @Nullable Timeline timeline;
  private double urgency = 1;
  private long againAt = Long.MAX_VALUE;

  Bidder(
      Outlook outlook,
      ForkTree tree,
      TrackRecord record,
      Terms terms,
      long now,
      long waitedMillis) {
    this.outlook = outlook;
    this.tree = tree;
    this.record = record;
    this.terms = terms;
    this.now = now;
    this.waitedMillis = waitedMillis;
    candidates = tree.candidates();
  }

  /** The guessed calls to start, best first, and then the hedges. */
  Plan plan() {
    var running = new ArrayList<Candidate>();
    for (Candidate candidate : candidates) {
      boolean started = candidate.premises().isSure() || candidate.unstarted() == 0;
      if (started || (allows(candidate) && start(candidate))) {
        running.add(candidate);
      }
    }
    wants.sort(Comparator.comparingDouble(Bidder::savedPerWaste).reversed());
    if (terms.hedges()) {
      running.stream().filter(this::mayHedge).forEach(this::hedge);
    }
    return new Plan(wants, againAt);
  }

  private boolean allows(Candidate candidate) {
    return terms.allows(candidate.level().step, candidate.odds());
  }

  private static double savedPerWaste(Want want) {
    Bid bid = requireNonNull(want.bid());
    return bid.savedMillis() / (1.01 - bid.odds());
  }

  private boolean start(Candidate candidate) {
    double odds = candidate.odds();
    if (terms.unlimited()) {
      want(candidate, new Bid(odds, 0, false));
      return true;
    }
    Timeline.Stakes stakes = timeline().stakes(candidate);
    double saved = odds * stakes.costOfDelay(Double.POSITIVE_INFINITY);
    double price = price(candidate, candidate.isOutsider() && odds < LONG_SHOT_ODDS);
    if (saved <= price * (1 - odds) || wouldGoStale(candidate)) {
      if (odds > 0.5) {
        // An awaited call may take far longer than usual, and no event would say so.
        lookAgainIn(Math.max(2 * terms.typicalMillis(), (double) waitedMillis));
      }
      return false;
    }
    if (terms.tactics().delays() && waitingPays(stakes, odds, price)) {
      lookAgainIn(Math.max(DELAYS[0] * terms.typicalMillis(), waitedMillis / 16.0));
      return false;
    }
    want(candidate, new Bid(odds, saved / candidate.unstarted(), false));
    return true;
  }

  private boolean waitingPays(Timeline.Stakes stakes, double odds, double price) {
    for (double reads : DELAYS) {
      double delay = reads * terms.typicalMillis();
      double refutedByThen = 1 - Math.pow(odds, stakes.doubtSettledWithin(delay));
      if (odds * stakes.costOfDelay(delay) < PATIENCE * price * refutedByThen) {
        return true;
      }
    }
    return false;
  }

  private void lookAgainIn(double millis) {
    againAt = Math.min(againAt, now + 1 + (long) millis);
  }

  private boolean wouldGoStale(Candidate candidate) {
    long freshFor = outlook.tool(candidate.level().step).freshForMillis();
    return timeline().untilTurn(candidate.level().place) > freshFor;
  }

  private boolean mayHedge(Candidate candidate) {
    Step step = candidate.level().step;
    Latency latency = record.timing(step.id()).latency();
    return !step.isForEach()
        && step.poll() == null
        && latency.isKnown()
        && candidate.elapsedMillis(now) <= MAX_HEDGE_AGE * latency.medianMillis()
        && (candidate.calls().isEmpty() || candidate.calls().getFirst().open() == 1)
        && allows(candidate)
        && candidate.odds() * latency.mostThatHedgeSaves() * 2 > terms.priceMillis(step, true);
  }

  private void hedge(Candidate candidate) {
    Timeline.Stakes stakes = timeline().stakes(candidate);
    double saved = candidate.odds() * stakes.gainOfHedge(candidate.elapsedMillis(now));
    // The timeline flatters a guessed path, whose other calls may not have started.
    if (saved * candidate.odds() > price(candidate, true)) {
      want(candidate, new Bid(candidate.odds(), saved, true));
    }
  }

  private double price(Candidate candidate, boolean luxury) {
    int calls = Math.max(1, candidate.unstarted());
    return terms.priceMillis(candidate.level().step, luxury) * calls / urgency;
  }

  private void want(Candidate candidate, Bid bid) {
    Prospect prospect = candidate.fork().prospect();
    prospect.expectCalls();
    prospect.hedged |= bid.hedge();
    for (Version version : prospect.versions(outlook)) {
      wants.add(new Want(version, candidate.premises().isSure(), bid));
    }
  }

  /** Many plans have nothing to decide, and never need one. */
  private Timeline timeline() {
    if (timeline == null) {
      timeline = new Timeline(tree, candidates, record, now);
      double wait = (waitedMillis + timeline.untilEnd()) / (ORDINARY_WAIT * terms.typicalMillis());
      urgency = Math.clamp(Math.sqrt(wait), 1, MAX_URGENCY);
    }
    return timeline;
  }
}
