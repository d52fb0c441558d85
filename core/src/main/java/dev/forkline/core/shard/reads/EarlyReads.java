package dev.forkline.core.shard.reads;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolAddress;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Keeps a workflow's sure reads from taking, ahead of their turns, the places or the tokens that it
 * needs in time. A call cannot be taken back, and a deadline runs on while a step waits.
 */
public final class EarlyReads {
  /** What a workflow cannot get back of a limit, it risks only one of so many parts of. */
  private static final int PARTS_OF_A_LIMIT = 10;

  private final WorkflowReads reads;
  private final Prefix prefix;
  private final CallGate gate;
  private final Catalog catalog;
  private final List<Step> steps;
  private final Map<String, BitSet> sharersByTool = new HashMap<>();

  /** The wait that its deadline leaves room for. */
  private final long spareMillis;

  /** By step, the sure calls that have yet to bring its result. */
  private final int[] wanted;

  /** By step, the calls that have brought a reply on no guess. */
  private final int[] answered;

  private EarlyReads(List<Want> wants, WorkflowReads reads, Prefix prefix, Context context) {
    this.reads = reads;
    this.prefix = prefix;
    gate = context.node.gate();
    catalog = context.node.catalog();
    steps = prefix.runbook().steps();
    spareMillis = reads.patientUntil(context.now()) - context.now();
    wanted = new int[steps.size()];
    answered = new int[steps.size()];
    wants.stream().filter(Want::sure).forEach(want -> wanted[want.version().step()]++);
    reads.calls().stream()
        .filter(call -> call.output() != null && !call.wasGuessed())
        .forEach(call -> answered[call.version().step()]++);
  }

  public static List<Want> harmless(
      List<Want> wants, WorkflowReads reads, Prefix prefix, Context context) {
    if (!reads.hasDeadline() || wants.isEmpty()) {
      return wants;
    }
    var early = new EarlyReads(wants, reads, prefix, context);
    var held = new BitSet();
    early.aheadOfTheTurn().filter(early::isHeld).forEach(held::set);
    return wants.stream().filter(want -> !held.get(want.version().step())).toList();
  }

  private IntStream aheadOfTheTurn() {
    return IntStream.range(prefix.length() + 1, steps.size());
  }

  private boolean isHeld(int read) {
    if (wanted[read] == 0) {
      return false;
    }
    Tool tool = prefix.tool(steps.get(read));
    if (tool.maxRate() == 0 && !gate.countsExactly(tool)) {
      return false;
    }
    BitSet sharers =
        sharersByTool.computeIfAbsent(
            tool.name(), _ -> stepsThatCall(it -> sharesALimit(tool, it)));
    // Earlier steps go first, but a retry comes after the later ones have begun.
    int last = reads.wastedEarly(read) > 0 ? steps.size() : read;
    return aheadOfTheTurn().anyMatch(step -> step < read && sharers.get(step) && !hasAsked(step))
        || (tool.maxRate() > 0 && takesTooManyTokens(last, tool))
        || (gate.countsExactly(tool) && takesTooManyPlaces(read, last, tool, sharers));
  }

  private boolean hasAsked(int step) {
    return wanted[step] > 0 || answered[step] > 0;
  }

  /** A token is gone even once its call is answered, and the reply may yet grow too old. */
  private boolean takesTooManyTokens(int last, Tool tool) {
    BitSet sharers = stepsThatCall(other -> other.name().equals(tool.name()));
    int tokens =
        aheadOfTheTurn()
            .filter(sharers::get)
            .map(step -> Math.max(step <= last ? wanted[step] : 0, answered[step]))
            .sum();
    return tokens + wastedBy(sharers)
        > (double) tool.maxBurst() / PARTS_OF_A_LIMIT + tool.maxRate() * spareMillis / 1_000;
  }

  /**
   * Half of them stay free for an earlier step's retries and items, or for the fresh copy of a call
   * that has grown too old. Where steps leave attempts behind for long, nearly all may be needed.
   */
  private boolean takesTooManyPlaces(int read, int last, Tool tool, BitSet sharers) {
    int places = placesAt(tool);
    int calls =
        aheadOfTheTurn().filter(it -> it <= last && sharers.get(it)).map(it -> wanted[it]).sum();
    long heldMillis = steps.get(read).limits(tool).tool().timeoutMillis();
    if (sharers.stream().anyMatch(this::leavesAttemptsBehind)) {
      calls += wastedBy(sharers);
      if (heldMillis > spareMillis) {
        return calls > places / PARTS_OF_A_LIMIT;
      }
    }
    boolean followsASharer = sharers.nextSetBit(prefix.length()) < read;
    return (followsASharer || tool.freshForMillis() < heldMillis) && calls > places / 2;
  }

  private int wastedBy(BitSet sharers) {
    return sharers.stream().map(reads::wastedEarly).sum();
  }

  private boolean leavesAttemptsBehind(int index) {
    Step step = steps.get(index);
    return step.limits(prefix.tool(step)).stopsWaitingFirst();
  }

  private int placesAt(Tool tool) {
    int places =
        catalog.serverLimits().getOrDefault(ToolAddress.of(tool).server(), Integer.MAX_VALUE);
    return tool.maxConcurrency() > 0 ? Math.min(places, tool.maxConcurrency()) : places;
  }

  private BitSet stepsThatCall(Predicate<Tool> matches) {
    var found = new BitSet();
    steps.stream()
        .filter(step -> step.tool() != null && matches.test(prefix.tool(step)))
        .forEach(step -> found.set(step.index()));
    return found;
  }

  private boolean sharesALimit(Tool limited, Tool other) {
    return limited.name().equals(other.name())
        || (gate.countsExactly(other)
            && ToolAddress.of(limited).server().equals(ToolAddress.of(other).server()));
  }
}
