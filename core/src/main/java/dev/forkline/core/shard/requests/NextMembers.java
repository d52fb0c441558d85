package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.model.Step;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a person where the unsettled members of a group stand. */
final class NextMembers {
  private NextMembers() {}

  /**
   * For a group with no doubt. It goes by what is committed, and is null if the leader has got past
   * that.
   */
  static @Nullable NextStep of(
      Run run, Progress committed, Function<Step, NextStep.@Nullable Obstacle> obstacles) {

    WriteInTurn first =
        committed.openMembers().stream()
            .findFirst()
            .map(it -> find(run, it.step(), it.index()))
            .orElse(null);
    if (first == null) {
      return null;
    }
    Step step = first.write().step();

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

  /** Null if none waits, or the leader has got past what is committed. */
  static @Nullable List<Reply.MemberWait> waits(
      Context context, @Nullable Run run, Progress committed) {
    if (run == null
        || committed.openMembers().isEmpty()
        || run.prefix().length() != committed.nextStep()) {
      return null;
    }
    List<Reply.MemberWait> waits =
        run.writes().stream().flatMap(it -> Stream.ofNullable(it.write().whyItWaits())).toList();
    return waits.isEmpty() ? null : waits;
  }

  private static @Nullable WriteInTurn find(Run run, String step, @Nullable Integer index) {
    WriteId id = run.prefix().writeId(step, requireNonNullElse(index, 0));
    return run.writes().stream().filter(it -> it.write().id().equals(id)).findFirst().orElse(null);
  }
}
