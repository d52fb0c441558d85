package dev.forkline.sim.oracle;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.PoolId;
import dev.forkline.runbook.Tool;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A step fails for want of a worker only if its own pool had none, and its time is over; and for
 * its tool's move only if there was one.
 */
record PoolRules(World world, History history) {
  /** The step may have been committed since, if a resume has inherited one of its items. */
  boolean explains(Course course, int step, ScriptStep.Use use, String error) {
    Tool pinned = Tool.of(requireNonNull(course.program.tools().get(use.tool())));
    List<Tool> definitions =
        Stream.concat(Stream.of(pinned), history.redefinitions.stream().map(it -> it.tool()))
            .filter(tool -> tool.name().equals(use.tool()))
            .toList();
    long allowed =
        definitions.stream()
            .mapToLong(Tool::retryForMillis)
            .reduce(use.pollMillis() > 0 ? use.pollMillis() : Long.MAX_VALUE, Math::min);
    // The replies of this step's other items have moved the former.
    long turnAt =
        Math.min(
            course.earliestTurn, step == 0 ? course.startedAt : course.committedAt.get(step - 1));
    long overAt = Math.max(turnAt, course.startedAt) + allowed - world.maxSkewMillis();
    boolean explained =
        definitions.stream()
            .flatMap(
                tool -> Stream.ofNullable(PoolId.of(course.submission.key().namespace(), tool)))
            .filter(pool -> error.contains("pool " + pool.name() + " has no worker"))
            .anyMatch(pool -> history.emptyAt.getOrDefault(pool, Long.MIN_VALUE) >= overAt);
    world.reachedIf(explained, Race.POOL_STAYS_EMPTY);
    return explained;
  }

  boolean explainsMove(Deed deed, ScriptStep.Use use, String error) {
    if (!error.contains("has since moved to another pool")
        || (deed.intents.isEmpty() && !deed.restored)) {
      return false;
    }
    Tool pinned = Tool.of(requireNonNull(deed.course.program.tools().get(use.tool())));
    // A released attempt may have died with its worker, unsent.
    Tool used = deed.sent.isEmpty() ? pinned : deed.sent.getLast().tool;
    return history.redefinitions.stream()
        .map(it -> it.tool())
        .anyMatch(it -> it.name().equals(use.tool()) && !Objects.equals(it.pool(), used.pool()));
  }
}
