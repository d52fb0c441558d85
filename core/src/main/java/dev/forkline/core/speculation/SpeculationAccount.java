package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.speculation.HedgeRecord.Payoff;
import dev.forkline.core.speculation.Planner.HedgeWatcher;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Step;
import java.util.List;

/** Reports what one workflow needed, wasted and saved, to the records that its namespace keeps. */
final class SpeculationAccount {
  private final Learning learning;
  private final TrackRecord record;
  private final WorkflowPrices quotes;
  private final WastePrice price;
  private final int era;

  SpeculationAccount(Learning learning, TrackRecord record, WorkflowPrices quotes) {
    this.learning = learning;
    this.record = record;
    this.quotes = quotes;
    price = record.shared.price;
    era = record.shared.calibration.era();
    price.opened();
  }

  /** A step is confirmed on these calls, and added so much to the lead over {@code parallel}. */
  void confirmed(Step step, StepRecord result, List<Outlook.Call> calls, double savedMillis) {
    if (savedMillis != 0 && era == record.shared.calibration.era()) {
      price.settle(0, savedMillis);
    }
    String tool = step.tool();
    // A person's or a timer's time is no measure of the tools' work, nor of what guesses can save.
    if (tool == null || step.poll() != null || result.result() == StepRecord.Result.SKIPPED) {
      return;
    }
    double waited = result.timing().confirmedAt() - result.timing().turnAt();
    double needed = 0;
    for (Outlook.Call call : calls) {
      needed += call.tookMillis();
    }
    price.confirmed(calls.isEmpty() ? waited : needed, waited);
    if (!calls.isEmpty()) {
      for (HedgeTime time : HedgeTime.values()) {
        quotes.hedges(step, time).needed(calls.size());
      }
    }
  }

  /** So many of a step's calls were not needed. Some may still be open, so the mean stands in. */
  void refuted(Step step, int calls) {
    if (calls > 0) {
      price.settle(calls * quotes.meanMillis(step) * quotes.weight(step), 0);
    }
  }

  /** A scout or a hint took so much of its tool's time. */
  void glimpsed(Step caller, double millis) {
    price.settle(millis * quotes.weight(caller), 0);
  }

  void close() {
    price.closed();
  }

  /**
   * Follows a hedge of a call that is so old.
   *
   * @param share of what it gains on its first attempt, how much is likely to shorten the wait
   */
  HedgeWatcher watch(Step step, HedgeRecord seen, long ageMillis, double share) {
    return new HedgeWatcher() {
      @Override
      public void started() {
        seen.started();
      }

      @Override
      public void ended(long firstMillis, long hedgeMillis, boolean hedgeAnswered) {
        StepTimes.Timing usual = quotes.timing(step);
        double saved = hedgeAnswered ? Math.max(0, firstMillis - ageMillis - hedgeMillis) : 0;
        price.settle(hedgeMillis * quotes.weight(step), share * saved);
        if (seen.time() == HedgeTime.AT_START && hedgeAnswered) {
          // Either attempt could have been the first, so half the gap is a steadier measure. A gap
          // that a late hedge would have closed is no reason to hedge every call.
          saved = Math.min((double) Math.abs(firstMillis - hedgeMillis), usual.lateMillis()) / 2;
        }
        var payoff = new Payoff(1, saved, (double) hedgeMillis, usual.meanMillis());
        String tool = requireNonNull(step.tool());
        learning.teach(
            record, new Lesson.Hedged(record.namespace, record.runbook, tool, seen.time(), payoff));
      }
    };
  }
}
