package dev.forkline.core.shard.turns;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.WriteGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes that go side by side. Like a {@link WriteTurn} it exists only once every earlier step is
 * confirmed. It begins a whole batch in one move, so that one commit carries all their intents.
 *
 * <p>Each member is logged as an item once it is settled, in whatever order. None of the group's
 * steps is confirmed before all are, so nothing later can start beside them.
 */
final class GroupTurn implements Turn {
  private final TurnParts parts;
  private final TurnHost host;
  private final WriteGroup group;
  private final StepRecorder entry;
  private final KeptCalls calls;
  private final GroupRecords records;

  /** The unsettled members of the batch in hand, in written order. */
  private final List<OpenMember> open = new ArrayList<>();

  /** The place at which the next batch begins. */
  private int reached;

  private boolean stopping;

  GroupTurn(TurnParts parts, StepRecorder entry, WriteGroup group, Demand evaluated) {
    this.parts = parts;
    this.entry = entry;
    this.group = group;
    host = parts.host();
    var logged = new BegunList(parts);
    stopping = group.isList() && !logged.fits(evaluated);
    Demand.Group demand = stopping ? logged.cutShort() : (Demand.Group) evaluated;
    calls = host.keep(demand.calls(), !stopping);
    records = new GroupRecords(parts, entry, group, demand.members(), stopping);
    openNextBatch(demand.calls());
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
          open.add(new OpenMember(parts, records, calls, demand, reached, cameAt));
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
      host.progressLog().noteMembers(open.stream().map(OpenMember::logged).toList());
      if (!open.isEmpty()) {
        calls.putDown(true);
        return new Verdict.Pending(phase);
      }
      Demand.Calls demand = calls.take();
      if (demand == null) {
        return Verdict.RUNNING;
      }
      if (!hasNextBatch()) {
        return conclude(demand);
      }
      openNextBatch(demand);
    }
  }

  private Phase pollBatch() {
    boolean serial = host.prefix().submission().mode() == Mode.SERIAL && !stopping;
    var doubts = new ArrayList<ShownDoubt>(0);
    var pending = new ArrayList<Phase>();
    for (OpenMember member : List.copyOf(open)) {
      StepWrite write = member.write();
      if (serial && !write.listen() && !pending.isEmpty()) {
        continue;
      }
      switch (member.poll(stopping)) {
        case StepWrite.Standing.Pending(Phase phase) -> pending.add(phase);
        case StepWrite.Standing.Settled(StepRecord record) -> settle(member, record);
        case StepWrite.Standing.Stopped() -> settle(member, write.unsent(whyStopped()));
        case StepWrite.Standing.Doubted(Doubt doubt) -> {
          if (!write.notice(doubt)) {
            pending.add(Phase.RUNNING);
          } else if (write.waitsFor(doubt)) {
            doubts.add(member.show(doubt));
          } else {
            settle(member, write.carryOn(doubt));
          }
        }
      }
    }
    if (!doubts.isEmpty()) {
      return Phase.Doubting.of(doubts);
    }
    return (pending.isEmpty() || pending.contains(Phase.RUNNING))
        ? Phase.RUNNING
        : pending.getFirst();
  }

  private void settle(OpenMember member, StepRecord record) {
    open.remove(member);
    member.write().finish();
    records.add(member.row(), record);
    if (stopping) {
      host.wake(); // An earlier member may wait for this one.
    }
  }

  private String whyStopped() {
    if (host.progress().stop() == null) {
      return BegunList.DIVERGED;
    }
    return host.progress().wasCancelled()
        ? "its workflow was cancelled"
        : "its workflow ran out of time";
  }

  private Verdict conclude(Demand.Calls demand) {
    if (host.progress().stop() != null && !records.hasAnyLeft()) {
      return new Verdict.Abandoned();
    }
    if (host.progress().owedNotice() != null) {
      return Verdict.RUNNING; // It must see the steps that its cause saw.
    }
    if (group.isList()) {
      return new Verdict.Confirmed(
          new ListRecord(host.prefix(), entry, records, demand, reached).make());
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
