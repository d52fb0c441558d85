package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Like a {@link BegunStep}, for a step with {@code at_once}, whose logged items can have gaps. */
final class BegunList {
  static final String DIVERGED = "its list no longer has the items that it has begun";

  private final Prefix prefix;
  private final boolean stopped;
  private final List<StepRecord> items;
  private final List<WriteDriver> open = new ArrayList<>();

  BegunList(TurnParts parts) {
    prefix = parts.host().prefix();
    stopped = parts.host().progress().stop() != null;
    items = parts.host().progress().items();
    for (GroupMember member : parts.host().progress().openMembers()) {
      WriteDriver write = parts.writes().get(prefix.writeId(member.step(), member.item()));
      if (write != null) {
        open.add(write);
      }
    }
  }

  /** Whether the step may go on with this demand, since that has all that is logged. */
  boolean fits(Demand demand) {
    if (!(demand instanceof Demand.Group group) || group.members().size() < length()) {
      return false;
    }
    // With no stop, these are the work of a leader whose evaluation did not fit.
    if (!stopped
        && (items.stream().anyMatch(item -> item.args() == null)
            || open.stream().anyMatch(write -> write.state().halted()))) {
      return false;
    }
    for (StepRecord item : items) {
      // A sharer's item holds the arguments of the workflow that sent the write.
      Json sent = item.sharedFrom() == null ? item.args() : null;
      if (sent != null && !asks(group, requireNonNull(item.item()), prefix.stored().load(sent))) {
        return false;
      }
    }
    return open.stream().allMatch(write -> asks(group, write.order().id().item(), write.args()));
  }

  private static boolean asks(Demand.Group group, int place, Json args) {
    Demand.Group.Member member = group.members().get(place);
    return member.hasCall() && group.calls().items().get(member.call()).args().sameValue(args);
  }

  private int length() {
    return 1
        + IntStream.concat(
                items.stream().mapToInt(item -> requireNonNull(item.item())),
                open.stream().mapToInt(write -> write.order().id().item()))
            .max()
            .orElse(-1);
  }

  /** Halts its open writes, and returns a demand that calls for no other. */
  Demand.Group cutShort() {
    open.forEach(write -> write.halt(false));
    var unknown = new ItemRows(Collections.nCopies(length(), new ItemRows.Item(Json.NULL, null)));
    return new Demand.Group(
        new Demand.Calls(List.of(), true, prefix.next().continuesPerItem() ? unknown : null),
        Collections.nCopies(length(), Demand.Group.Member.uncalled("it was not sent")));
  }
}
