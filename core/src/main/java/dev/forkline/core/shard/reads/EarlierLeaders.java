package dev.forkline.core.shard.reads;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.runbook.Ordering;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.List;

/** Which reads of a workflow its earlier leaders can have sent, going by what they committed. */
final class EarlierLeaders {
  private final long seatedAt;

  /** The step whose turn it was when this leader took the workflow up. */
  private final int turn;

  private final long turnAt;
  private boolean turnRan;

  EarlierLeaders(Prefix inherited, long seatedAt) {
    this.seatedAt = seatedAt;
    turn = inherited.length();
    turnAt = Math.min(inherited.confirmedAt(), seatedAt);
  }

  void onStepRan(Step step) {
    turnRan |= step.index() == turn;
  }

  /** When one of them can last have called this tool, for any step and under any name, or 0. */
  long lastCalled(Tool tool, Prefix prefix) {
    if (prefix.submission().startedAt() >= seatedAt) {
      return 0;
    }
    String request = RequestDigest.underAnyName(tool);
    return prefix.runbook().steps().stream()
        .filter(prefix::isRead)
        .filter(step -> RequestDigest.underAnyName(prefix.tool(step)).equals(request))
        .mapToLong(step -> lastSent(step, prefix))
        .max()
        .orElse(seatedAt);
  }

  private long lastSent(Step read, Prefix prefix) {
    if (read.index() <= turn) {
      return read.index() < turn ? turnAt : seatedAt;
    }
    List<Step> barriers =
        prefix.runbook().steps().subList(turn, read.index()).stream()
            .filter(earlier -> Ordering.holdsBack(prefix::tool, earlier, read))
            .toList();
    if (prefix.tool(read).effect() == ToolEffect.LIVE_READ
        || !barriers.stream().allMatch(Step::hasCondition)) {
      return 0;
    }
    // A guess that a barrier is skipped lasts only until its turn.
    return turnRan && !barriers.isEmpty() && barriers.getFirst().index() == turn
        ? turnAt
        : seatedAt;
  }
}
