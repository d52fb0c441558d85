package dev.forkline.core.speculation;

import dev.forkline.core.guard.CallGate.Bid;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.speculation.HedgeRecord.Payoff;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.model.Step;
import java.util.List;

/** Gives a late read a second attempt, if those before it at its tool were worth their price. */
final class LateHedger {
  private static final int MOST_ATTEMPTS = 3;

  private final Outlook outlook;
  private final TrackRecord record;
  private final WorkflowPrices quotes;
  private final SpeculationAccount account;

  LateHedger(
      Outlook outlook, TrackRecord record, WorkflowPrices quotes, SpeculationAccount account) {
    this.outlook = outlook;
    this.record = record;
    this.quotes = quotes;
    this.account = account;
  }

  /**
   * Hedges the calls that are late now, and asks for a plan when the next one will be.
   *
   * @param turnMillis how long the turn has lasted. A call that has not left may be in a long
   *     queue, and is looked at no sooner than that
   */
  void hedge(PlanDraft draft, List<Candidate> candidates, long turnMillis) {
    for (Want want : draft.wants) {
      lookAgainWhenLate(draft, step(want.version()), 0, turnMillis);
    }
    int hedges = 0;
    for (Outlook.Call call : outlook.calls()) {
      Step step = step(call.version());
      int open = call.output() == null && call.version().glimpse() == null ? call.open() : -1;
      if (open > 0 && rescue(draft, call, candidates)) {
        continue;
      }
      if (open == 0 && call.isInTurn()) {
        lookAgainWhenLate(draft, step, 0, turnMillis);
      } else if (open == 1) {
        long age = draft.now - call.sentAt();
        lookAgainWhenLate(draft, step, age, 0);
        if (age >= quotes.timing(step).lateMillis()) {
          hedges += hedge(draft, call, hedges, candidates) ? 1 : 0;
        }
      }
    }
  }

  /**
   * Sends a needed call again that seems to have been dropped by a crowded server. Guessing may be
   * to blame for that, so it need not have been seen to pay. Returns whether it seems lost.
   */
  private boolean rescue(PlanDraft draft, Outlook.Call call, List<Candidate> candidates) {
    long lostAt = call.lostAt();
    if (draft.now < lostAt) {
      draft.lookAgainAt(lostAt);
      return false;
    }
    if (call.open() < MOST_ATTEMPTS
        && quotes.allows(step(call.version()))
        && odds(draft, call, candidates) == 1) {
      draft.wants.add(new Want(call.version(), true, Bid.rescue()));
      // There may be no room for it now.
      draft.lookAgainIn((draft.now - call.sentAt()) / 8.0);
    }
    return true;
  }

  private void lookAgainWhenLate(PlanDraft draft, Step step, long age, long leastMillis) {
    double late = quotes.timing(step).lateMillis();
    if (age < late && draft.looksAgainAfter(late - age) && mayPay(step, HedgeTime.LATE)) {
      draft.lookAgainIn(Math.max(late - age, (double) leastMillis));
    } else if (age < 2 * late
        && draft.looksAgainAfter(2 * late - age)
        && mayPay(step, HedgeTime.VERY_LATE)) {
      draft.lookAgainIn(Math.max(2 * late - age, (double) leastMillis));
    }
  }

  private boolean mayPay(Step step, HedgeTime time) {
    HedgeRecord seen = quotes.hedges(step, time);
    Payoff payoff = seen.payoff();
    return payoff.savedMillis() > record.shared.price.get() * payoff.tookMillis()
        || seen.isTrialDue();
  }

  private boolean hedge(
      PlanDraft draft, Outlook.Call call, int before, List<Candidate> candidates) {
    Step step = step(call.version());
    long age = draft.now - call.sentAt();
    StepTimes.Timing timing = quotes.timing(step);
    HedgeTime time = age < 2 * timing.lateMillis() ? HedgeTime.LATE : HedgeTime.VERY_LATE;
    if (!mayPay(step, time)) {
      return false;
    }
    // There may be no room for it now.
    draft.lookAgainIn(age / 4.0);
    HedgeRecord seen = quotes.hedges(step, time);
    if (!quotes.allows(step) || !seen.hasRoomFor(before + 1)) {
      return false;
    }
    double odds = odds(draft, call, candidates);
    double mean = timing.meanMillis();
    // A trial bids as if its call would take as long again.
    boolean trial = before == 0 && !call.isFree() && odds > 0.5 && seen.isTrialDue();
    double saved = odds * call.waiting() * (trial ? age : seen.payoff().saves(mean));
    if (!trial && saved <= quotes.priceOf(step, seen.payoff().takes(mean))) {
      return false;
    }
    var bid = new Bid(odds, saved, true);
    draft.wants.add(new Want(call.version(), odds == 1, bid, account.watch(step, seen, age, odds)));
    return true;
  }

  /** The odds that an open call is needed. */
  private static double odds(PlanDraft draft, Outlook.Call call, List<Candidate> candidates) {
    if (call.isInTurn()
        || draft.wants.stream().anyMatch(w -> w.sure() && w.version().equals(call.version()))) {
      return 1;
    }
    return candidates.stream()
        .filter(candidate -> candidate.calls().contains(call))
        .mapToDouble(Candidate::odds)
        .findFirst()
        .orElse(0);
  }

  private Step step(Version version) {
    return outlook.runbook().steps().get(version.step());
  }
}
