package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;

/** What a wasted call costs one workflow: the {@link WastePrice}, under the operator's settings. */
final class WorkflowPrices {
  /** However quick a call is, it takes a request and a place. This is that, in typical reads. */
  private static final double PER_CALL = 1 / 3.0;

  /** With so many of a namespace's workflows live on one node, no tool of theirs counts as idle. */
  private static final int MANY_WORKFLOWS = 32;

  /** The share of its price that waste costs at a server with next to nothing to do. */
  private static final double LEAST_SHARE = 0.25;

  private final Outlook outlook;
  private final GuessableFacets wiring;
  private final Catalog catalog;
  private final TrackRecord record;
  private final Tactics tactics;
  private final double typicalMillis;
  private final boolean unlimited;

  WorkflowPrices(
      Outlook outlook,
      GuessableFacets wiring,
      Catalog catalog,
      TrackRecord record,
      Tactics tactics) {
    this.outlook = outlook;
    this.wiring = wiring;
    this.catalog = catalog;
    this.record = record;
    this.tactics = tactics;
    double millis = 0;
    boolean all = !wiring.earlyReads().isEmpty();
    for (Step step : wiring.earlyReads()) {
      millis += wiring.of(step.index()).shareOfTypicalRead * meanMillis(step);
      all = all && guessing(step).unlimited();
    }
    typicalMillis = millis;
    unlimited = all;
  }

  double meanMillis(Step step) {
    return timing(step).meanMillis();
  }

  StepTimes.Timing timing(Step step) {
    return wiring.of(step.index()).times.timing();
  }

  HedgeRecord hedges(Step step, HedgeTime time) {
    return wiring.of(step.index()).hedges(time);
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

  /** Whether the operator lets this step's tool have any speculative call. */
  boolean allows(Step step) {
    Guessing guessing = guessing(step);
    return guessing.enabled() && (unlimited || budget(guessing) > 0);
  }

  boolean hedges() {
    return tactics.hedges() && !unlimited;
  }

  /** The wait that must be saved to be worth wasting so much of a step's tool's time. */
  double priceOf(Step step, double toolMillis) {
    return record.shared.price.get() * waste(step, toolMillis);
  }

  double priceOfGlimpse(Step step, double toolMillis) {
    return record.shared.price.withoutSurcharge() * waste(step, toolMillis);
  }

  private double waste(Step step, double toolMillis) {
    return thrift(step) * (toolMillis + PER_CALL * typicalMillis);
  }

  /**
   * How much of this step's waste counts against the price. A large budget, or an idle server, pays
   * for the rest.
   */
  double weight(Step step) {
    return Math.min(1, thrift(step));
  }

  private double thrift(Step step) {
    Double budget = guessing(step).budget();
    return budget == null ? idleShare(outlook.tool(step)) : Guessing.DEFAULT_BUDGET / budget;
  }

  /**
   * Twice the work of a server that is all but idle is only a few more calls. Jobs and rates are
   * paid for whether it is idle or not. See journal/idle-tools.md.
   */
  private double idleShare(Tool tool) {
    if (record.shared.price.workflows() >= MANY_WORKFLOWS
        || tool.maxRate() > 0
        || tool.endpoint().job() != null) {
      return 1;
    }
    return Math.max(LEAST_SHARE, outlook.busyness(tool));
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
