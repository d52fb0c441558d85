package dev.forkline.core.guard;

import dev.forkline.core.port.Catalog.Guessing;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * The calls that one node may still waste at one tool. A speculative call is paid for when it
 * starts and refunded if it is needed, so the bound holds whatever the odds claimed.
 */
final class WasteBudget {
  /** Lets a runbook that is seldom run, or a burst after a quiet night, guess from the start. */
  private static final double DEFAULT_ADVANCE = 500;

  /** A cluster with more coordinators than this divides their advances among them all. */
  private static final double ADVANCES = 3;

  /** An operator who sets a budget expects to see it kept at once. */
  private static final double OPERATORS_ADVANCE = 16;

  /** Guesses are paid for some seconds before they settle, so savings must cover that long. */
  private static final long SAVINGS_MILLIS = 10_000;

  private final double ratio;
  private final DoubleSupplier advanceCalls;
  private final FadingSum income = new FadingSum(SAVINGS_MILLIS);
  private final Auction auction = new Auction();

  /** The most that it may hold, and what it holds, both beyond the advance. */
  private double savings;

  private double balance;

  private WasteBudget(double ratio, DoubleSupplier advanceCalls) {
    this.ratio = ratio;
    this.advanceCalls = advanceCalls;
  }

  static WasteBudget byDefault(IntSupplier coordinators) {
    return new WasteBudget(
        Guessing.DEFAULT_BUDGET,
        () -> DEFAULT_ADVANCE * Math.min(1, ADVANCES / coordinators.getAsInt()));
  }

  static WasteBudget of(double ratio) {
    return new WasteBudget(ratio, () -> OPERATORS_ADVANCE);
  }

  /** The last of it goes to the best bids. */
  boolean admits(CallGate.Bid bid) {
    return auction.wins(bid, (int) (advance() + balance), (int) (advance() + savings));
  }

  private double advance() {
    return ratio * advanceCalls.getAsDouble();
  }

  void charge() {
    balance--;
  }

  void refund() {
    balance++;
  }

  /** A call was needed, whether or not it began as a guess. */
  void earn(long now) {
    income.add(ratio, now);
    savings = Math.max(1 - advance(), income.get(now));
    balance = Math.min(balance + ratio, savings);
  }
}
