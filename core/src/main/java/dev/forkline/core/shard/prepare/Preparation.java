package dev.forkline.core.shard.prepare;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Admission;
import dev.forkline.core.protocol.Handover;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.shard.planning.RunOutlook;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.speculation.FirstReads;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first reads of a workflow that has not been submitted. It has no {@code Turn} and no {@code
 * ProgressLog}, so it can neither write nor commit. Its calls have the names that the workflow will
 * ask for, and {@code ReadTurn} judges them like any others.
 */
public final class Preparation extends EarlyReader {
  static final long LIFE_MILLIS = 60_000;

  /** While nothing happens, it asks ever less often for room, and whether it is still wanted. */
  private static final long FIRST_PAUSE_MILLIS = 250;

  private static final long MAX_PAUSE_MILLIS = 2_000;

  /** The other deliveries of an alert follow the first within this time. */
  private static final long CLAIMED_MILLIS = 5_000;

  // Of the node's memory for reads. Guesses may fill a third of it, and so find room beside these.
  private static final double STARTS_BELOW_SHARE = 1 / 6.0;
  private static final double KEPT_BELOW_SHARE = 1 / 4.0;

  private static final long OVERHEAD_BYTES = 2_048;
  private static final long CALL_OVERHEAD_BYTES = 512;

  private final FirstReads plan;
  private final String request;
  private final long dueAt;
  private final CallGate.Bid bid;
  private final Consumer<Preparation> review;
  private List<Version> lastMissing = List.of();
  private long changedAt;
  private long endsAt;
  private @Nullable String claimant;

  /**
   * Starts no read until it is woken.
   *
   * @param dueAt when the submission is expected, if that is known
   * @param odds that the submission will come
   * @param review runs whenever it has changed, and may drop it
   */
  Preparation(
      ReadParts parts,
      Submission submission,
      Program program,
      long dueAt,
      double odds,
      Consumer<Preparation> review) {
    super(parts, submission, program);
    this.dueAt = dueAt;
    bid = CallGate.Bid.ofPreparation(odds);
    this.review = review;
    endsAt = submission.startedAt() + LIFE_MILLIS;
    request = request(context, submission.key(), program, submission.input());
    plan = new FirstReads(new RunOutlook(context, prefix, reads));
  }

  /**
   * What a submission must have in common with a preparation, besides its name. That includes its
   * pools' tokens.
   */
  static String request(Context context, WorkflowKey key, Program program, Json input) {
    return program.tools().values().stream()
        .flatMap(
            tool ->
                Stream.ofNullable(context.node.catalog().holderFor(key.namespace(), Tool.of(tool))))
        .sorted()
        .reduce(Digests.of(program.digest(), Digests.ofValue(input)), Digests::of);
  }

  @Override
  protected void advance() {
    review.accept(this);
    if (isOver()) {
      return;
    }
    List<Version> missing =
        claimant == null ? plan.missing().stream().filter(this::mayPrecede).toList() : List.of();
    changedAt = missing.equals(lastMissing) ? changedAt : context.now();
    lastMissing = missing;
    long pause = Math.clamp(context.now() - changedAt, FIRST_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
    wakeAt(context.now() + (missing.isEmpty() ? MAX_PAUSE_MILLIS : pause));
    for (Version version : missing) {
      // A reply that is stale by the time of the submission would only be asked for again.
      long worthItAt = dueAt - prefix.freshFor(version) / 2;
      if (context.now() < worthItAt) {
        wakeAt(worthItAt);
      } else if (heldShare() < STARTS_BELOW_SHARE) {
        reads.start(new Planner.Want(version, false, bid));
      }
    }
  }

  /** Whether a call from before the submission may count for this read. */
  private boolean mayPrecede(Version read) {
    return !prefix.tool(prefix.runbook().steps().get(read.step())).sharesOnlyFresh();
  }

  /** It has promised nothing, so its submission simply finds none. */
  @Override
  public void onBug(String cause) {
    endsAt = Long.MIN_VALUE;
    if (!isOver()) {
      review.accept(this);
    }
    drop();
  }

  private double heldShare() {
    ReadRoom room = context.node.workers().readRoom();
    return (double) room.heldBytes() / room.capacityBytes();
  }

  /**
   * False once it is too old, its node is short of time or memory, its runbook has changed, or none
   * of its tools may be guessed at.
   */
  boolean isWanted() {
    return context.now() < endsAt
        && context.node.quarantine().surviving(submission().key(), this::isAllowed, _ -> false);
  }

  private boolean isAllowed() {
    var catalog = context.node.catalog();
    String namespace = submission().key().namespace();
    String runbook = submission().runbook();
    Program current = catalog.program(namespace, runbook);
    return context.node.admission().luxury(submission()) == Admission.Luxury.GUESSES
        && heldShare() < KEPT_BELOW_SHARE
        && current != null
        && current.digest().equals(submission().program())
        && Ordering.preparableSteps(prefix::tool, prefix.runbook()).stream()
            .filter(step -> Ordering.mayStartEarly(prefix::tool, step))
            .map(step -> prefix.tool(step).name())
            .anyMatch(tool -> catalog.guessing(namespace, runbook, tool).enabled());
  }

  /** Without a call to gain from, adopting it would only set the workflow's start back. */
  boolean isUseful() {
    return reads.calls().stream().anyMatch(call -> call.output() != null || call.open() > 0);
  }

  /** Ends it, and gives up its calls. A refusal that came before the submission fails no step. */
  public WorkflowReads release() {
    stop();
    reads.offThreadEvals().forget(Integer.MAX_VALUE);
    reads.guarded(() -> reads.retire(ReadCall::hasFailed, List.of()));
    return reads;
  }

  /**
   * Gives its results to one workflow, as often as that asks, since an alert is delivered to every
   * coordinator at once. It starts nothing more.
   */
  @Nullable Handover handOver(String workflow) {
    if (claimant != null && !claimant.equals(workflow)) {
      return null;
    }
    claimant = workflow;
    endsAt = Math.min(endsAt, context.now() + CLAIMED_MILLIS);
    var results = new ArrayList<Handover.Read>();
    for (ReadCall call : reads.calls()) {
      Json output = call.output();
      if (output != null) {
        results.add(
            new Handover.Read(
                call.version(), output, call.sentAt(), call.tookMillis(), call.isShared()));
      }
    }
    return new Handover(request, submission().startedAt(), results);
  }

  /** Takes over another shard's results, under this workflow's name. */
  void receive(Handover handover) {
    for (Handover.Read read : handover.reads()) {
      Version theirs = read.version();
      Step step = prefix.runbook().steps().get(theirs.step());
      Version ours = prefix.version(step, theirs.args(), theirs.round());
      if (ours.tool().equals(theirs.tool()) && mayPrecede(ours)) {
        reads.call(step, ours).receive(read, read.sentAt() - context.seat.skewMillis());
      }
    }
  }

  /** Lets its calls go. Those that a workflow has taken were no waste. */
  void drop() {
    end(call -> claimant != null && call.output() != null);
  }

  boolean isFor(String wanted) {
    return request.equals(wanted);
  }

  boolean isClaimed() {
    return claimant != null;
  }

  long ageMillis() {
    return context.now() - submission().startedAt();
  }

  long bytes() {
    long bytes = OVERHEAD_BYTES + submission().input().size();
    for (ReadCall call : reads.calls()) {
      Json output = call.output();
      bytes += CALL_OVERHEAD_BYTES + call.version().args().size();
      bytes += output == null ? 0 : output.size();
    }
    return bytes;
  }
}
