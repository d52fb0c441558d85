package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.resolve.OutputCheck;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write of a {@link WriteTurn}, from the start of its batch until it is settled. */
final class OpenWrite implements WritePlace, WriteInTurn {
  private final TurnHost host;
  private final WriteRecords records;
  private final KeptCalls calls;
  private final int place;
  private final long cameAt;
  private final StepWrite write;
  private final List<Integer> twins;

  /** What the log keeps for it. Null if writes go in order: the progress itself then has that. */
  private @Nullable GroupMember logged;

  OpenWrite(
      TurnParts parts,
      WriteRecords records,
      KeptCalls calls,
      Demand.Calls demand,
      int place,
      long cameAt) {
    this.records = records;
    this.calls = calls;
    this.place = place;
    this.cameAt = cameAt;
    host = parts.host();
    twins = records.twinsOf(place, demand);
    if (records.areSideBySide()) {
      GroupMember fresh = records.memberAt(place);
      GroupMember known =
          host.progress().openMembers().stream()
              .filter(it -> it.is(fresh.step(), fresh.item()))
              .findFirst()
              .orElse(fresh);
      logged = host.isCleared() ? known : known.askingAfter(parts.context().restoreId());
    }
    write =
        new StepWrite(
            parts,
            this,
            records.recorderAt(place),
            records.itemAt(place),
            records.callAt(place, demand));
  }

  /** A stop does not disown a write that another member has made under this one's key. */
  StepWrite.Standing poll(boolean stopping) {
    StepWrite.Standing standing = write.poll(stopping);
    if (!(standing instanceof StepWrite.Standing.Stopped) || write.isLogged()) {
      return standing;
    }
    StepRecord made = records.completedAmong(twins);
    if (made != null) {
      return new StepWrite.Standing.Settled(write.sharing(made));
    }
    return twins.stream().anyMatch(records::isWriting) ? StepWrite.Standing.RUNNING : standing;
  }

  GroupMember member() {
    return requireNonNull(logged);
  }

  ShownDoubt show(Doubt doubt) {
    logged = member().doubting(doubt);
    return logged.show(doubt);
  }

  @Override
  public @Nullable Json args() {
    Demand.Calls demand = calls.take();
    return demand == null ? null : requireNonNull(records.callAt(place, demand)).args();
  }

  @Override
  public long turnCameAt() {
    return cameAt;
  }

  @Override
  public @Nullable Doubt shownDoubt() {
    return host.progress().doubts().stream()
        .filter(shown -> logged == null || shown.isAt(logged.step(), logged.index()))
        .map(ShownDoubt::ofWrite)
        .findFirst()
        .orElse(null);
  }

  @Override
  public @Nullable Long keyWaitedSince() {
    return logged == null ? host.progressLog().keyWaitedSince() : logged.keyWaitSince();
  }

  @Override
  public void noteKeyWait(@Nullable Long since) {
    if (logged == null) {
      host.progressLog().noteKeyWait(since);
    } else {
      logged = logged.waitingSince(since);
    }
  }

  @Override
  public boolean isCleared() {
    return logged == null ? host.isCleared() : logged.askAfter() == null;
  }

  /** The others spread out, so that one worker's death does not put them all in doubt. */
  @Override
  public @Nullable WorkerId preferredWorker() {
    return (logged == null || place == 0) ? host.warmWorker() : null;
  }

  @Override
  public StepWrite write() {
    return write;
  }

  @Override
  public @Nullable Integer items() {
    return records.itemCount();
  }

  @Override
  public int rows() {
    return records.size();
  }

  @Override
  public int row() {
    return place;
  }

  @Override
  public OutputCheck outputCheck() {
    return records.outputCheck(place);
  }
}
