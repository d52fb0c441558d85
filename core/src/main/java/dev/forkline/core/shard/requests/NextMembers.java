package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Step;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a person where the unsettled members of a group stand. */
final class NextMembers {
  private NextMembers() {}

<<<<<<< HEAD
  /**
   * For a group with no doubt. It goes by what is committed, and is null if the leader has got past
   * that.
   */
||||||| 60528240 (Set the unreleased features and speed work aside)
  /** It goes by what is committed, and is null if the leader has got past that. */
=======
  /**
   * Of a group with no doubt. It goes by what is committed, and is null if the leader is past that.
   */
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
  static @Nullable NextStep of(
      Run run, Progress committed, Function<Step, NextStep.@Nullable Obstacle> obstacles) {
<<<<<<< HEAD

||||||| 60528240 (Set the unreleased features and speed work aside)
    List<ShownDoubt> doubts = committed.doubts();
=======
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    WriteInTurn first =
        committed.openMembers().stream()
            .findFirst()
            .map(it -> find(run, it.step(), it.index()))
            .orElse(null);
    if (first == null) {
      return null;
    }
    Step step = first.write().step();
<<<<<<< HEAD

||||||| 60528240 (Set the unreleased features and speed work aside)
    List<NextStep.Doubted> described = describe(run, committed);
=======
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    NextStep.Obstacle obstacle = obstacles.apply(step);
    if (obstacle == null && first.write().claim() != null) {
      obstacle = NextStep.Obstacle.SHARED_KEY;
    }
    return new NextStep(
        step.id(),
        requireNonNull(step.tool()),
        committed.status() == Status.RUNNING ? obstacle : null,
        first.items(),
        first.write().sending(),
        List.of(),
        first.items() == null ? null : Integer.valueOf(committed.items().size()),
        List.of());
  }

<<<<<<< HEAD
  /** Null if none waits, or the leader has got past what is committed. */
  static @Nullable List<Reply.MemberWait> waits(
      Context context, @Nullable Run run, Progress committed) {
    if (run == null
        || committed.openMembers().isEmpty()
        || run.prefix().length() != committed.committed()
        || !context.hasFormat(Formats.FIFTH)) {
      return null;
||||||| 60528240 (Set the unreleased features and speed work aside)
  private static List<NextStep.Doubted> describe(Run run, Progress committed) {
    var all = new ArrayList<NextStep.Doubted>();
    long bytes = 0;
    for (ShownDoubt shown : committed.doubts()) {
      WriteInTurn member = find(run, shown.step(), shown.index());
      if (member != null) {
        StepWrite write = member.write();
        bytes += write.sentBytes();
        boolean fits = write.sentBytes() > 0 && (all.isEmpty() || bytes <= AnswerPlan.INLINE_BYTES);
        all.add(
            new NextStep.Doubted(
                shown.step(),
                shown.index(),
                requireNonNull(write.step().tool()),
                fits ? write.sentArgs() : null,
                shown.doubt().restored() == null ? write.sending() : null,
                committed.wasCancelled() ? List.of() : write.step().neededOutput(member.row())));
      }
=======
  /** The log's doubts of a group hold no arguments, since there can be a hundred of them. */
  static @Nullable NextStep inDoubt(
      Store store, WorkflowKey key, @Nullable Run run, Progress committed) {
    var all = new ArrayList<NextStep.Doubted>();
    Integer items = null;
    long bytes = 0;
    for (ShownDoubt shown : committed.doubts()) {
      WriteInTurn member = run == null ? null : find(run, shown.step(), shown.index());
      Write.Order order =
          member == null && bytes <= AnswerPlan.INLINE_BYTES ? ownOrder(store, key, shown) : null;
      if (member != null) {
        items = member.items();
        bytes += member.write().sentBytes();
        all.add(
            fromTurn(shown, member, committed, all.isEmpty() || bytes <= AnswerPlan.INLINE_BYTES));
      } else if (order != null) {
        bytes += order.args().size();
        List<String> needed =
            run == null ? List.of() : needed(run.prefix().runbook(), shown, committed);
        all.add(fromLog(shown, order, needed, all.isEmpty() || bytes <= AnswerPlan.INLINE_BYTES));
      }
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    }
<<<<<<< HEAD
    List<Reply.MemberWait> waits =
        run.writes().stream().flatMap(it -> Stream.ofNullable(it.write().whyItWaits())).toList();
    return waits.isEmpty() ? null : waits;
||||||| 60528240 (Set the unreleased features and speed work aside)
    return all;
=======
    if (all.isEmpty()
        || !committed.doubts().getFirst().isAt(all.getFirst().step(), all.getFirst().index())) {
      return null;
    }
    NextStep.Doubted first = all.getFirst();
    return new NextStep(
        first.step(),
        first.tool(),
        null,
        items,
        first.write(),
        first.neededOutput(),
        items == null ? null : Integer.valueOf(committed.items().size()),
        all);
  }

  private static NextStep.Doubted fromTurn(
      ShownDoubt shown, WriteInTurn member, Progress committed, boolean fits) {
    StepWrite write = member.write();
    return new NextStep.Doubted(
        shown.step(),
        shown.index(),
        requireNonNull(write.step().tool()),
        fits && write.sentBytes() > 0 ? write.sentArgs() : null,
        shown.doubt().restored() == null ? write.sending() : null,
        committed.neededOf(write.step(), member.row()));
  }

  /** Of one whose workflow is parked, or that the leader has settled since the last commit. */
  private static NextStep.Doubted fromLog(
      ShownDoubt shown, Write.Order order, List<String> needed, boolean fits) {
    // The log lacks a shared key's text, and a sending without that says that there is none.
    boolean whole = shown.doubt().restored() == null && order.sharedKey() == null;
    return new NextStep.Doubted(
        shown.step(),
        shown.index(),
        order.tool().tree().path("name").asText(),
        fits ? order.args() : null,
        whole ? new NextStep.Sending(order.idempotencyKey(), null, 0) : null,
        needed);
  }

  private static Write.@Nullable Order ownOrder(Store store, WorkflowKey key, ShownDoubt shown) {
    WriteId write = shown.doubt().write();
    return write.workflow().equals(key) ? store.order(write) : null;
  }

  private static List<String> needed(Runbook runbook, ShownDoubt shown, Progress committed) {
    Step step = runbook.steps().get(runbook.indexOf(shown.step()));
    int place = requireNonNull(runbook.groupOf(step)).steps().indexOf(step);
    return committed.neededOf(step, requireNonNullElse(shown.index(), place));
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
  }

  private static @Nullable WriteInTurn find(Run run, String step, @Nullable Integer index) {
    WriteId id = run.prefix().writeId(step, requireNonNullElse(index, 0));
    return run.writes().stream().filter(it -> it.write().id().equals(id)).findFirst().orElse(null);
  }
}
