package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.WriteGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The turn of a write step, or of a group of them. It exists only once every earlier step is
 * confirmed, and its intents follow those steps in the log, so no write can rest on a guess.
 *
 * <p>The writes go in batches. A batch begins in one move, so that one commit carries all its
 * intents, and only when the batch before it is settled. A lone write is a group of one, and a
 * plain {@code for_each} has batches of one. No step is confirmed before every write is settled, so
 * nothing later can start beside them.
 */
final class WriteTurn implements Turn {
  private final TurnParts parts;
  private final TurnHost host;
  private final StepRecorder recorder;
  private final KeptCalls calls;
  private final WriteRecords records;
  private final WriteGroup group;

  /** The unsettled writes of the batch in hand, in written order. */
  private final List<OpenWrite> open = new ArrayList<>(1);

  /** The place at which the next batch begins. Each place before it is open or has its record. */
  private int reached;

  /** Once it is set, no write begins. */
  private boolean stopping;

  /** {@code begun} is null unless the log has some of its writes. */
  WriteTurn(TurnParts parts, StepRecorder recorder, Demand evaluated, @Nullable BegunWrites begun) {
    this.parts = parts;
    this.recorder = recorder;
    host = parts.host();
    Demand demand = evaluated;
    boolean fits = true;
    if (begun != null && !begun.fits(evaluated)) {
      fits = false;
      demand = begun.demand();
      stopping = begun.haltIfAList();
    }
    Demand.Group all = Demand.Group.of(demand);
    calls = host.keep(all.calls(), fits);
    records = new WriteRecords(parts, recorder, all.members(), stopping);
    group = records.group();
    openNextBatch(all.calls());
  }

  private boolean hasNextBatch() {
    return reached < records.size() && !records.barBatchAt(reached);
  }

  /** Passes over those that an earlier leader or an earlier run has settled. */
  private void openNextBatch(Demand.Calls demand) {
    while (open.isEmpty() && hasNextBatch()) {
      long cameAt = records.settledBy(reached);
      int end = Math.min(records.size(), reached + group.width());
      for (; reached < end; reached++) {
        if (records.awaitsWrite(reached)) {
          open.add(new OpenWrite(parts, records, calls, demand, reached, cameAt));
        }
      }
    }
  }

  @Override
  public Nature nature() {
    return Nature.WRITES;
  }

  @Override
  public Verdict stop() {
    stopping = true;
    return poll();
  }

  @Override
  public Verdict poll() {
    while (true) {
      Phase phase = pollBatch();
      if (records.areSideBySide()) {
        host.progressLog().noteMembers(open.stream().map(OpenWrite::member).toList());
      }
      if (!open.isEmpty()) {
        calls.putDown(!records.isLone() || !open.getFirst().write().isLogged());
        return new Verdict.Pending(phase);
      }
      StepRecord last = records.unlogged();
      if (last != null && needsNoCalls(last)) {
        return last.wasStopped() ? new Verdict.Abandoned() : new Verdict.Confirmed(last);
      }
      Demand.Calls demand = calls.take();
      if (demand == null) {
        return Verdict.RUNNING;
      }
      openNextBatch(demand);
      if (open.isEmpty()) {
        return conclude(demand);
      }
    }
  }

  /** Whether this write's record tells all about its step. */
  private boolean needsNoCalls(StepRecord record) {
    return records.isLone()
        || (record.wasStopped() && host.progress().items().isEmpty() && !records.haveDiverged());
  }

  private Phase pollBatch() {
    boolean serial = host.prefix().submission().mode() == Mode.SERIAL && !stopping;
    var doubts = new ArrayList<ShownDoubt>(0);
    Phase pending = null;
    for (OpenWrite member : List.copyOf(open)) {
      if (serial && !member.write().listen() && pending != null) {
        continue;
      }
      Phase phase =
          switch (member.poll(stopping)) {
            case StepWrite.Standing.Pending(Phase it) -> it;
            case StepWrite.Standing.Settled(StepRecord record) -> settle(member, record);
            case StepWrite.Standing.Stopped() ->
                settle(member, member.write().unsent(whyStopped()));
            case StepWrite.Standing.Doubted(Doubt doubt) -> onDoubt(member, doubt, doubts);
          };
      pending = (pending == null || phase instanceof Phase.Running) ? phase : pending;
    }
    return !doubts.isEmpty()
        ? Phase.Doubting.of(doubts)
        : requireNonNullElse(pending, Phase.RUNNING);
  }

  /** Null if the write is settled, or its doubt is added to those of its group. */
  private @Nullable Phase onDoubt(OpenWrite member, Doubt doubt, List<ShownDoubt> doubts) {
    StepWrite write = member.write();
    boolean waits = write.waitsFor(doubt);
    // Only its logged item tells a new leader that the notice has been sent.
    if ((!waits && !records.isLone() && lacksCallsToGoOn()) || !write.notice(doubt)) {
      return Phase.RUNNING;
    }
    if (!waits) {
      if (!records.areSideBySide()) {
        host.progressLog().carryOnPast(doubt);
      }
      return settle(member, write.carryOn(doubt));
    }
    if (!records.areSideBySide()) {
      return host.progressLog().doubting(write.step().id(), doubt, write::sentArgs);
    }
    doubts.add(member.show(doubt));
    return null;
  }

  /**
   * Null unless it must stay open. Once a write is let go, only its record keeps a new leader from
   * sending it again. So one whose record may not be logged stays until its step can be confirmed.
   */
  private @Nullable Phase settle(OpenWrite member, StepRecord record) {
    // A failure's notice would have no place to wait in.
    boolean failsTooSoon =
        !records.areSideBySide()
            && record.result() == StepRecord.Result.FAILED
            && host.progress().owedNotice() != null;
    if (failsTooSoon || (!needsNoCalls(record) && lacksCallsToGoOn())) {
      return Phase.RUNNING;
    }
    open.remove(member);
    member.write().finish();
    records.add(member.row(), record);
    if (stopping && records.areSideBySide()) {
      host.wake(); // An earlier member may wait for this one.
    }
    return null;
  }

  private boolean lacksCallsToGoOn() {
    return !records.areSideBySide() && calls.take() == null;
  }

  private String whyStopped() {
    if (host.progress().stop() == null) {
      return ListRecord.DIVERGED;
    }
    return host.progress().wasCancelled()
        ? "its workflow was cancelled"
        : "its workflow ran out of time";
  }

  private Verdict conclude(Demand.Calls demand) {
    if (records.areSideBySide() && host.progress().stop() != null && !records.hasAnyLeft()) {
      return new Verdict.Abandoned();
    }
    // The notice must see the steps that its cause saw.
    if (host.progress().owedNotice() != null && !records.haveJustEnded()) {
      if (!records.areSideBySide()) {
        calls.putDown(true);
      }
      return Verdict.RUNNING;
    }
    if (group.isList()) {
      return new Verdict.Confirmed(
          new ListRecord(host.prefix(), recorder, records, demand, records.shown(reached)).make());
    }
    int next = host.prefix().length();
    int place = next - group.steps().getFirst().index();
    // Large replies are brought back from the store one commit at a time.
    if (records.areTooLarge() && !host.progressLog().awaitCommit(host.prefix().entryOf(next - 1))) {
      return Verdict.RUNNING;
    }
    boolean last = place == records.size() - 1;
    return new Verdict.Grouped(
        records.entryOf(place, demand), last, last ? records.firstFailure() : null);
  }

  @Override
  public List<WriteInTurn> writes() {
    return List.copyOf(open);
  }

  @Override
  public Reply.@Nullable Retrying retrying() {
    return open.stream()
        .map(member -> member.write().retrying())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
