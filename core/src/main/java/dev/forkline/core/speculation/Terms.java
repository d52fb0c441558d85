package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.runbook.Step;
import java.util.List;
import java.util.TreeMap;

/**
 * What one workflow may spend on guesses. A wasted call has a price, in milliseconds of wait, which
 * rises as the namespace uses up its budget. So the calls go to where they save the most, before
 * the gate has to refuse any.
 */
final class Terms {
  /** The least that wasting a typical read costs at the default budget, as a share of its time. */
  private static final double BASE_PRICE = 0.09;

  /**
   * When first guesses miss this often, the tools are likely in trouble and need no extra calls.
   */
  private static final double MIN_ACCURACY = 0.4;

  /** A fall this far below the usual accuracy is the first sign of that. */
  private static final double MAX_FALL = 0.15;

  private final Catalog catalog;
  private final TrackRecord record;
  private final Tactics tactics;
  private final double typicalMillis;
  private final boolean unlimited;

  Terms(List<Step> earlyReads, Catalog catalog, TrackRecord record, Tactics tactics) {
    this.catalog = catalog;
    this.record = record;
    this.tactics = tactics;
    // Each tool counts once, so that runbooks which share their tools pay about the same.
    typicalMillis =
        earlyReads.stream()
            .collect(groupingBy(Terms::tool, TreeMap::new, averagingDouble(this::meanMillis)))
            .values()
            .stream()
            .collect(averagingDouble(millis -> millis));
    unlimited = earlyReads.stream().allMatch(step -> guessing(step).unlimited());
  }

  private double meanMillis(Step step) {
    return record.timing(step.id()).latency().meanMillis();
  }

  Tactics tactics() {
    return tactics;
  }

  /** The mean time of a read. Prices scale with it, so that fast tools fare like slow ones. */
  double typicalMillis() {
    return typicalMillis;
  }

  /** Whether to start every first guess, whatever its odds. */
  boolean unlimited() {
    return unlimited;
  }

  /** Whether a call with these odds is worth a closer look. */
  boolean allows(Step step, double odds) {
    if (!unlimited && odds < 0.5 && !isGuessingWell()) {
      return false;
    }
    Guessing guessing = guessing(step);
    return guessing.enabled() && (unlimited || budget(guessing) > 0);
  }

  boolean hedges() {
    return tactics.hedges() && !unlimited && isGuessingWell();
  }

  private boolean isGuessingWell() {
    return record.accuracy() >= Math.max(MIN_ACCURACY, record.usualAccuracy() - MAX_FALL);
  }

  /**
   * The wait that a call must be expected to save, if it is sure to be wasted.
   *
   * @param luxury whether it is a hedge or a long shot
   */
  double priceMillis(Step step, boolean luxury) {
    // A slow call holds its tool for longer, but the budget counts calls.
    double size = Math.cbrt(meanMillis(step) / typicalMillis);
    double thrift = Guessing.DEFAULT_BUDGET / budget(guessing(step));
    return BASE_PRICE * typicalMillis * size * thrift * record.ledger.surcharge(tool(step), luxury);
  }

  /** Enters a confirmed step's calls in the ledger. */
  void charge(Step step, Ledger.Bill bill) {
    record.ledger.add(tool(step), bill, budget(guessing(step)));
  }

  private static double budget(Guessing guessing) {
    return requireNonNullElse(guessing.budget(), Guessing.DEFAULT_BUDGET);
  }

  private Guessing guessing(Step step) {
    return catalog.guessing(record.namespace, record.runbook, tool(step));
  }

  private static String tool(Step step) {
    return requireNonNull(step.tool());
  }
}
