package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.shard.turns.StepWrite;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells a person where the unsettled members of a group stand. */
final class NextMembers {
  private NextMembers() {}

  /** It goes by what is committed, and is null if the leader has got past that. */
  static @Nullable NextStep of(
      Run run, Progress committed, Function<Step, NextStep.@Nullable Obstacle> obstacles) {
    List<ShownDoubt> doubts = committed.doubts();
    WriteInTurn first =
        committed.openMembers().stream()
            .filter(it -> doubts.isEmpty() || doubts.getFirst().isAt(it.step(), it.index()))
            .findFirst()
            .map(it -> find(run, it.step(), it.index()))
            .orElse(null);
    if (first == null) {
      return null;
    }
    Step step = first.write().step();
    List<NextStep.Doubted> described = describe(run, committed);
    NextStep.Obstacle obstacle = obstacles.apply(step);
    if (obstacle == null && first.write().claim() != null) {
      obstacle = NextStep.Obstacle.SHARED_KEY;
    }
    return new NextStep(
        step.id(),
        requireNonNull(step.tool()),
        committed.status() == Status.RUNNING ? obstacle : null,
        first.items(),
        described.isEmpty() ? first.write().sending() : described.getFirst().write(),
        described.isEmpty() ? List.of() : described.getFirst().neededOutput(),
        first.items() == null ? null : Integer.valueOf(committed.items().size()),
        described);
  }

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
    }
    return all;
  }

  private static @Nullable WriteInTurn find(Run run, String step, @Nullable Integer index) {
    WriteId id = run.prefix().writeId(step, requireNonNullElse(index, 0));
    return run.writes().stream().filter(it -> it.write().id().equals(id)).findFirst().orElse(null);
  }
}
