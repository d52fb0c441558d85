package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.reads.ItemCalls;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.RetryLog;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.speculation.EqualItems;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Poll;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commit rule for reads.
 *
 * <p>The step's arguments come from the confirmed prefix, and with its barrier they name a version.
 * The step is confirmed only by a real, fresh result of that very version. A call made early on a
 * right guess has the same name, and so is found here; one made on a wrong guess has another name,
 * and is never looked at. No guess, fork or cancel takes part in this decision.
 *
 * @see Prefix#version how a read is named
 * @see ReadCall#takeTurn how a result that is too old is dropped
 * @see ReadCall#onEnded how a call gets an output: from a worker
 * @see ReadCall#borrow the only other way: from a call that met its workflow's requirement
 */
final class ReadTurn implements Turn {
  /** Allows for the time between a step's confirmation and its commit. */
  private static final long FRESHNESS_SLACK_MILLIS = 250;

  private static final Demand.Calls BETWEEN_ROUNDS = new Demand.Calls(List.of(), false);

  /** A poll's first round, which left before its turn. */
  private record EarlyRound(long sentAt, long millisAhead, boolean guessed) {}

  private final TurnHost host;
  private StepRecorder entry;
  private final Step step;
  private final RetryLog log;
  private final KeptCalls kept;

  /** For each item, how many earlier ones have its arguments. No poll has a list. */
  private final int[] repeats;

  private Demand.Calls demand;
  private ItemCalls items;
  private String definition;
  private @Nullable ReadCall awaited;
  private int round;
  private long roundAt;

  // Of the rounds of a poll that are over.
  private int earlierTries;
  private long earlierToolMillis;
  private long earlierFailedMillis;
  private @Nullable EarlyRound earlyRound;
  private long crowdedMillis;

  ReadTurn(TurnHost host, StepRecorder entry, Demand.Calls demand, KeptCalls kept) {
    this.kept = kept;
    this.host = host;
    this.entry = entry;
    this.step = entry.step();
    this.demand = demand;
    definition = host.prefix().tool(step).digest();
    log = new RetryLog(entry.context(), host.progressLog(), host.prefix().confirmedAt());
    Progress.Round reached = log.round();
    round = reached == null ? 0 : reached.number();
    roundAt = reached == null ? entry.turnAt() : Math.max(entry.turnAt(), reached.dueAt());
    crowdedMillis = reached == null ? 0 : requireNonNullElse(reached.crowdedMillis(), 0L);
    if (step.poll() != null || log.inherits()) {
      this.entry = entry.since(cameAt());
    }
    host.reads().dropRefutedJobs(step, demand.items());
    repeats = EqualItems.before(demand.items());
    items = new ItemCalls(host.reads(), demand.items().size(), this::call);
  }

  @Override
  public Nature nature() {
    return Nature.READS;
  }

  @Override
  public Verdict poll() {
    followTool();
    if (entry.context().now() < roundAt) {
      host.wakeAt(roundAt);
      return rest();
    }
    Demand.Calls taken = kept.take();
    if (taken == null) {
      return Verdict.RUNNING;
    }
    demand = taken;
    long freshFor = host.prefix().tool(step).freshForMillis();
    long freshFrom =
        Math.max(
            lastRoundEndedAt(),
            roundAt - freshFor + Math.min(freshFor / 4, FRESHNESS_SLACK_MILLIS));
    // A catalog that is behind may not know that the pool of a kept reply has been deleted.
    boolean believes =
        host.prefix().tool(step).pool() == null || entry.context().node.catalog().isCurrent();
    List<ReadCall> calls = items.advance(call -> giveTurn(call, freshFrom));
    boolean polls = step.poll() != null && !calls.isEmpty();
    log.note(calls, polls ? crowdedMillis + calls.getFirst().crowdedMillis() : 0);
    if (!believes) {
      host.wakeAt(entry.context().now() + Backoff.RECHECK_MILLIS);
      return Verdict.RUNNING;
    }
    var outputs = new ArrayList<Json>(calls.size());
    long bytes = 0;
    ItemRows roster = demand.roster();
    // In list order, so that the failure that counts is the one that the serial run would meet.
    for (ReadCall call : calls) {
      if (call.error() != null) {
        if (roster == null) {
          return failed(call.error(), calls);
        }
        continue;
      }
      if (call.output() == null) {
        awaited = call;
        return Verdict.RUNNING;
      }
      bytes += call.output().size();
      if (demand.forEach() && bytes > Limits.MAX_FOR_EACH_BYTES) {
        return failed(
            "its outputs are over " + Limits.MAX_FOR_EACH_BYTES + " bytes together", calls);
      }
      outputs.add(call.output());
    }
    if (calls.size() < demand.items().size()) {
      return Verdict.RUNNING;
    }
    if (roster != null) {
      List<ItemRows.Row> rows = calls.stream().map(ReadTurn::row).toList();
      Json output = roster.output(rows);
      var record =
          entry.of(
              StepRecord.Result.COMPLETED,
              demand.args(),
              output,
              roster.failures(rows),
              null,
              null,
              timing(calls));
      return new Verdict.Confirmed(record, calls);
    }
    return onOutput(demand.forEach() ? Json.array(outputs) : outputs.getFirst(), calls);
  }

  private void followTool() {
    Tool tool = host.prefix().tool(step);
    if (!tool.digest().equals(definition)) {
      definition = tool.digest();
      host.reads().follow(step, tool);
      items.findAgain();
    }
  }

  /** An earlier leader may have made a call of this round's name before that. */
  private long lastRoundEndedAt() {
    return round == 0 ? Long.MIN_VALUE : roundAt - requireNonNull(step.poll()).everyMillis();
  }

  private ReadCall call(int item) {
    Json args = demand.items().get(item).args();
    ReadCall call =
        host.reads().call(step, host.prefix().version(step, args, round + repeats[item]));
    log.passOn(item, call);
    return call;
  }

  private void giveTurn(ReadCall call, long freshFrom) {
    keepAdopted(call, freshFrom);
    call.takeTurn(freshFrom, Math.max(pollEnd(), entry.context().now()));
  }

  private long pollEnd() {
    Poll poll = step.poll();
    long cameAt = host.prefix().confirmedAt();
    return poll == null
        ? Alarms.NEVER
        : entry.context().endOf(cameAt, cameAt + poll.forMillis()) + crowdedMillis;
  }

  private static ItemRows.Row row(ReadCall ended) {
    return ended.error() == null
        ? ItemRows.Row.completed(requireNonNull(ended.output()))
        : ItemRows.Row.failed(ended.error());
  }

  /**
   * Unless the workflow was prepared, any call for the first step was sent in its turn, whatever
   * the leaders' clocks say.
   */
  private boolean isFirst() {
    return step.index() == 0 && host.prefix().submission().preparedAt() == null;
  }

  /** When the step's turn came, under whichever leader. */
  private long cameAt() {
    long logged = host.prefix().confirmedAt();
    return isFirst() ? logged : Math.min(host.turnAt(), entry.context().endOf(logged, logged));
  }

  private void keepAdopted(ReadCall call, long freshFrom) {
    if (step.poll() == null
        && call.keepAdopted(isFirst() ? Long.MIN_VALUE : freshFrom - (roundAt - cameAt()))) {
      entry = entry.since(cameAt());
    }
  }

  @Override
  public Reply.@Nullable Retrying retrying() {
    return awaited == null ? null : awaited.retrying();
  }

  private Verdict onOutput(Json output, List<ReadCall> calls) {
    Poll poll = step.poll();
    if (poll != null) {
      Scope scope = host.prefix().scope();
      Evaluated done =
          host.reads()
              .offThreadEvals()
              .get(step.index(), output, Evaluated.class, () -> poll.done(scope, output));
      if (done == null) {
        return Verdict.RUNNING;
      }
      if (done.value() == null) {
        return failed(requireNonNull(done.error()), calls);
      }
      if (!done.value().tree().booleanValue()) {
        return nextRound(poll, calls);
      }
    }
    return new Verdict.Confirmed(entry.completed(demand.args(), output, timing(calls)), calls);
  }

  private Verdict nextRound(Poll poll, List<ReadCall> calls) {
    long next = entry.context().now() + poll.everyMillis();
    // A reply that was slow on its way back says nothing of the rounds that were due meanwhile.
    ReadCall call = calls.getFirst();
    crowdedMillis += call.crowdedMillis();
    long answeredAt = Math.max(roundAt, call.sentAt() + call.tookMillis());
    // The calls' own time does not cost it the last round that its pauses have room for.
    if (answeredAt >= pollEnd() || (round + 1) * poll.everyMillis() > poll.forMillis()) {
      return failed("its until condition was still false after " + (round + 1) + " tries", calls);
    }
    long ahead = Math.min(call.repliedAt(), entry.timing().dueAt()) - call.awaitedAt();
    if (round == 0 && ahead > 0 && entry.context().hasFormat(Formats.SIXTH)) {
      earlyRound = new EarlyRound(call.awaitedAt(), ahead, call.wasGuessed());
    }
    host.reads().retire(step.index(), calls);
    earlierTries += calls.getFirst().tries();
    earlierFailedMillis += call.failedMillis();
    earlierToolMillis += toolMillis(calls.getFirst());
    host.reads().onRoundAnswered(step);
    round++;
    roundAt = next;
    log.noteRound(round, next, crowdedMillis);
    host.wakeAt(next);
    return rest();
  }

  /** Between two rounds it holds no arguments, and so no room that others wait for. */
  private Verdict rest() {
    kept.putDown(true);
    demand = BETWEEN_ROUNDS;
    items = new ItemCalls(host.reads(), repeats.length, this::call);
    awaited = null;
    return Verdict.RUNNING;
  }

  private Verdict failed(String error, List<ReadCall> calls) {
    return new Verdict.Confirmed(entry.failed(demand.args(), error, timing(calls)), calls);
  }

  private StepRecord.Timing timing(List<ReadCall> calls) {
    if (calls.isEmpty()) {
      return entry.timing();
    }
    ReadCall last = calls.getFirst();
    long toolMillis = earlierToolMillis;
    int tries = earlierTries;
    int guessed = 0;
    boolean shared = false;
    for (ReadCall call : calls) {
      last = call.repliedAt() > last.repliedAt() ? call : last;
      toolMillis += toolMillis(call);
      tries += call.tries();
      guessed += call.wasGuessed() ? 1 : 0;
      shared |= call.isShared();
    }
    StepRecord.Timing timing =
        earlyRound != null
            ? entry.timing(
                earlyRound.sentAt(),
                last.repliedAt(),
                tries,
                earlyRound.guessed(),
                new StepRecord.Sums(
                    toolMillis, earlyRound.guessed() ? 1 : 0, earlyRound.millisAhead()))
            : entry.timing(
                round == 0 ? last.awaitedAt() : entry.turnAt(),
                last.repliedAt(),
                tries,
                last.wasGuessed(),
                demand.forEach() || step.poll() != null
                    ? new StepRecord.Sums(toolMillis, guessed)
                    : null);
    if (entry.context().hasFormat(Formats.SIXTH)) {
      timing = timing.afterFailuresOf(earlierFailedMillis + last.failedMillis());
    }
    return shared ? timing.asShared() : timing;
  }

  private static long toolMillis(ReadCall call) {
    return Math.max(0, call.repliedAt() - call.awaitedAt());
  }
}
