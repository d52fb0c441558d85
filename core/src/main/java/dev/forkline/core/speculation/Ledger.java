package dev.forkline.core.speculation;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How far one namespace has overspent on this node. Waste beyond an aim runs up a debt, and needed
 * calls pay it off. Prices rise with the debt, and so settle where the waste meets the aim.
 */
final class Ledger {
  /** The share of the budget that all tools together may waste. Slow tools take more than this. */
  private static final double AIM = 0.383;

  /**
   * The share that one tool may waste. Past all of it, the gate would refuse good and bad alike.
   */
  private static final double TOOL_AIM = 0.92;

  /** The share for hedges, less half of what wrong guesses take. */
  private static final double LUXURY_AIM = 0.127;

  /** Debts are the logarithm of a factor on the price. Beyond these they are forgiven. */
  private static final double MAX_DEBT = 5;

  private static final double MAX_LUXURY_DEBT = 0.6;

  /**
   * The calls that make a debt of 1. A price shows in the waste only as workflows go on, so it
   * would swing if it moved before a good part of them had.
   */
  private static final int CALLS_PER_WORKFLOW = 4;

  private static final int LEAST_CALLS = 300;

  /** Luxuries are a small part of the calls, so their price can move faster without swinging. */
  private static final double LUXURY_PACE = 2;

  /** One confirmed step's calls: those that gave its output, those for other arguments, hedges. */
  record Bill(int needed, int refuted, int hedges) {}

  final Upset upset = new Upset();

  /** Holds only the tools that are in debt. */
  private final Map<String, Double> toolDebts = new ConcurrentHashMap<>();

  private volatile double debt;

  /** Luxuries have to be earned first, so that a short run does not overspend on them. */
  private volatile double luxuryDebt = MAX_LUXURY_DEBT;

  private int workflows;

  synchronized void opened() {
    workflows++;
  }

  synchronized void closed() {
    workflows--;
  }

  synchronized void add(String tool, Bill bill, double budget) {
    double unit = LEAST_CALLS + (double) CALLS_PER_WORKFLOW * workflows;
    double earned = budget * bill.needed() / unit;
    double wasted = (bill.refuted() + bill.hedges()) / unit;
    double luxuries = (bill.refuted() / 2.0 + bill.hedges()) / unit;
    debt = Math.clamp(debt + wasted - AIM * earned, 0, MAX_DEBT);
    luxuryDebt =
        Math.clamp(luxuryDebt + LUXURY_PACE * (luxuries - LUXURY_AIM * earned), 0, MAX_LUXURY_DEBT);
    double toolDebt = toolDebts.getOrDefault(tool, 0.0) + wasted - TOOL_AIM * earned;
    if (toolDebt > 0) {
      toolDebts.put(tool, Math.min(toolDebt, MAX_DEBT));
    } else {
      toolDebts.remove(tool);
    }
  }

  /** What to multiply the price of a call by. A luxury is a hedge or a long shot. */
  double surcharge(String tool, boolean luxury) {
    double owed = Math.max(debt, toolDebts.getOrDefault(tool, 0.0));
    return Math.exp(luxury ? Math.max(owed, luxuryDebt) : owed);
  }
}
