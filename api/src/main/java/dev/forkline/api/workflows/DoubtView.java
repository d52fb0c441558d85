package dev.forkline.api.workflows;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write that a workflow with the status {@code in_doubt} is stopped at.
 *
 * @param index of an item of an {@code at_once}
 * @param sharedFrom the workflow that sent it, if another did
 * @param args what this workflow sent; lists leave it out
 * @param restored set if it is the cluster of a backup that may have made the write
 * @param mayRepeat set if it is unsent, but may repeat a write from before an upgrade
 * @param halted set if this workflow sends it no more, even if it is resolved as not applied
 * @param neededBySharers like those after it, only in a group, or in a state that has no next step
 *     to tell of them
 */
record DoubtView(
    String step,
    @Nullable Integer index,
    int attempt,
    boolean senderStopped,
    String reason,
    @Nullable String sharedFrom,
    @Nullable Json args,
    @Nullable Boolean restored,
    @Nullable Boolean mayRepeat,
    @Nullable Boolean halted,
    @Nullable List<String> neededBySharers,
    @Nullable String tool,
    @Nullable String idempotencyKey,
    @Nullable Instant sentAt,
    @Nullable String sharedKey,
    @Nullable List<String> neededOutput) {

  /** What a leader has told of a write, beyond its doubt. */
  private record Details(
      @Nullable String tool,
      @Nullable Json args,
      NextStep.@Nullable Sending sending,
      List<String> neededOutput) {
    static final Details NONE = new Details(null, null, null, List.of());

    static Details of(Reply.Found found, ShownDoubt shown) {
      Reply.LeftWrite left = found.remarks().left();
      if (left != null) {
        return new Details(left.tool(), null, left.sending(), List.of());
      }
      return of(memberOf(found, shown.step(), shown.index()));
    }

    static Details of(NextStep.@Nullable Doubted member) {
      return member == null
          ? NONE
          : new Details(member.tool(), member.args(), member.write(), member.neededOutput());
    }
  }

  /** The first, as a list shows it. */
  static @Nullable DoubtView of(WorkflowKey key, @Nullable Phase phase) {
    return phase instanceof Phase.Doubting doubting
        ? of(key, doubting.all().getFirst(), false, List.of(), Details.NONE)
        : null;
  }

  private static DoubtView of(
      WorkflowKey key, ShownDoubt shown, boolean halted, List<String> needed, Details details) {
    Doubt doubt = shown.doubt();
    WorkflowKey sender = doubt.write().workflow();
    // After a restore, the key and the time that matter are the old cluster's.
    NextStep.Sending sent = doubt.restored() != null ? null : details.sending();
    return new DoubtView(
        shown.step(),
        shown.index(),
        doubt.attempt(),
        doubt.senderStopped(),
        doubt.reason(),
        sender.equals(key) ? null : sender.id(),
        doubt.args().equals(Json.NULL) ? details.args() : doubt.args(),
        doubt.restored(),
        doubt.mayRepeat(),
        halted ? true : null,
        needed.isEmpty() ? null : needed,
        details.tool(),
        sent == null ? null : sent.idempotencyKey(),
        sent == null || sent.sentAt() == 0 ? null : Instant.ofEpochMilli(sent.sentAt()),
        sent == null ? null : sent.sharedKey(),
        details.neededOutput().isEmpty() ? null : details.neededOutput());
  }

  static @Nullable DoubtView of(Reply.Found found) {
    return all(found, _ -> List.of()).stream().findFirst().orElse(null);
  }

  static List<DoubtView> all(
      Reply.Found found, Function<ShownDoubt, List<String>> neededBySharers) {
    if (shownBy(found).isEmpty()) {
      return List.of();
    }
    Doubt left = found.remarks().notice();
    boolean halted = isHalted(found.progress(), left);
    NextStep next = found.remarks().next();
    boolean toldByNext = next != null && next.doubts() == null;
    return shownBy(found).stream()
        .map(
            shown ->
                of(
                    found.submission().key(),
                    shown,
                    halted,
                    toldByNext ? List.of() : neededBySharers.apply(shown),
                    Details.of(found, shown)))
        .toList();
  }

  /** From the answer to {@link Request.Get#leftDoubts}. */
  static List<DoubtView> allLeft(
      Reply.Found left, Function<ShownDoubt, List<String>> neededBySharers) {
    var byStep = new HashMap<String, List<String>>(); // No key's text is known, so items are alike.
    List<ShownDoubt> doubts = shownBy(left);
    // The items of a for_each have one step and no index, so only their order tells them apart.
    List<NextStep.Doubted> writes = writesOf(left).toList();
    var views = new ArrayList<DoubtView>();
    for (ShownDoubt shown : doubts) {
      views.add(
          of(
              left.submission().key(),
              shown,
              isHalted(left.progress(), shown.doubt()),
              byStep.computeIfAbsent(shown.step(), _ -> neededBySharers.apply(shown)),
              Details.of(writes.size() == doubts.size() ? writes.get(views.size()) : null)));
    }
    return views;
  }

  private static boolean isHalted(Progress progress, @Nullable Doubt left) {
    if (left == null ? progress.undoing() != null : left.write().servesUndoing()) {
      return progress.wasCancelledPlainly();
    }
    return left == null
        ? progress.stop() != null
        : !left.write().isNotice() || progress.wasCancelled();
  }

  /** Null unless the state shows the very doubt that this word is about. */
  static @Nullable ShownDoubt named(Reply.Found found, Request.Resolve word) {
    return shownBy(found).stream()
        .filter(it -> it.isAt(word.step(), word.index()) && it.doubt().attempt() == word.attempt())
        .findFirst()
        .orElse(null);
  }

  /** An ended workflow shows a doubt about a notice, or about a write that holds a shared key. */
  static List<ShownDoubt> shownBy(Reply.Found found) {
    Doubt left = found.remarks().notice();
    return left == null
        ? found.progress().doubts()
        : List.of(new ShownDoubt(left.write().step(), null, left, 0));
  }

  static NextStep.@Nullable Doubted memberOf(
      Reply.Found found, String step, @Nullable Integer index) {
    return writesOf(found)
        .filter(it -> it.step().equals(step) && Objects.equals(it.index(), index))
        .findFirst()
        .orElse(null);
  }

  private static Stream<NextStep.Doubted> writesOf(Reply.Found found) {
    NextStep next = found.remarks().next();
    return Stream.ofNullable(next == null ? null : next.doubts()).flatMap(List::stream);
  }
}
