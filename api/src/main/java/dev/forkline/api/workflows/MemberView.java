package dev.forkline.api.workflows;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write of the group or the {@code for_each} whose turn it is, or of the turn in which a
 * workflow ended while it was set aside.
 *
 * @param index of an item of an {@code at_once}
 */
record MemberView(
    String step,
    @Nullable Integer index,
    Standing status,
    @Nullable Json args,
    @Nullable Json output,
    @Nullable String error,
    @Nullable Boolean carriedOn,
    Reply.@Nullable Awaited waitsFor,
    @Nullable String reason) {

  enum Standing {
    COMPLETED,
    FAILED,
    IN_DOUBT,
    UNSETTLED
  }

  /** The settled ones first. Null if there are none. */
  static @Nullable List<MemberView> all(Reply.Found found, boolean withValues) {
    Progress progress = found.progress();
    if (progress.phase() instanceof Phase.Ended end && end.setAside() == null) {
      return null;
    }
    boolean listed =
        progress.openMembers().stream().anyMatch(member -> member.index() != null)
            || progress.items().stream().anyMatch(item -> requireNonNullElse(item.item(), 0) > 0);
    var all = new ArrayList<MemberView>();
    for (StepRecord item : progress.items()) {
      all.add(settled(withValues ? item : item.withValues(null, null), listed));
    }
    List<Reply.MemberWait> waits = requireNonNullElse(found.remarks().waits(), List.of());
    if (!progress.status().isEnded()) {
      progress.openMembers().forEach(member -> all.add(open(member, progress, waits)));
    }
    return all.isEmpty() ? null : all;
  }

  private static MemberView settled(StepRecord item, boolean listed) {
    Standing status =
        switch (item.result()) {
          case COMPLETED, SKIPPED -> Standing.COMPLETED;
          case FAILED -> Standing.FAILED;
          case IN_DOUBT -> Standing.IN_DOUBT;
        };
    return new MemberView(
        item.id(),
        listed ? item.item() : null,
        status,
        item.args(),
        item.output(),
        item.error(),
        item.carriedOn() ? true : null,
        null,
        null);
  }

  private static MemberView open(
      GroupMember member, Progress progress, List<Reply.MemberWait> waits) {
    boolean doubted =
        progress.doubts().stream().anyMatch(it -> it.isAt(member.step(), member.index()));
    Standing status = doubted ? Standing.IN_DOUBT : Standing.UNSETTLED;
    Reply.MemberWait wait =
        waits.stream()
            .filter(it -> !doubted && it.step().equals(member.step()) && it.item() == member.item())
            .findFirst()
            .orElse(null);
    return new MemberView(
        member.step(),
        member.index(),
        status,
        null,
        null,
        null,
        null,
        wait == null ? null : wait.awaited(),
        wait == null ? null : wait.reason());
  }
}
