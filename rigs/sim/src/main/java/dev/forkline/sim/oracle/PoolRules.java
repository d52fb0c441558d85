package dev.forkline.sim.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.state.Mode;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Tool;
import dev.forkline.sim.script.Groups;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A step fails for want of a worker only if its own pool had none, and its time is over. */
record PoolRules(World world, History history) {
  /** An item was not over before this time. */
  record Ending(int step, int item, long at) {}

  boolean explains(Course course, int step, int item, String error) {
    var use = (ScriptStep.Use) course.script.steps().get(step).action();
    Tool pinned = Tool.of(requireNonNull(course.program.tools().get(use.tool())));
    List<Tool> definitions =
        Stream.concat(Stream.of(pinned), history.redefinitions.stream().map(it -> it.tool()))
            .filter(tool -> tool.name().equals(use.tool()))
            .toList();
    long allowed =
        definitions.stream()
            .mapToLong(Tool::retryForMillis)
            .reduce(use.pollMillis() > 0 ? use.pollMillis() : Long.MAX_VALUE, Math::min);
    long waitsFrom =
        endings(course, step)
            .filter(earlier -> comesBefore(earlier, course, step, item))
            .mapToLong(Ending::at)
            .reduce(lastReply(course, step, use), Math::max);
    long overAt = waitsFrom + allowed - world.maxSkewMillis();
    boolean explained =
        definitions.stream()
            .flatMap(
                tool -> Stream.ofNullable(PoolId.of(course.submission.key().namespace(), tool)))
            .filter(pool -> error.contains("pool " + pool.name() + " has no worker"))
            .anyMatch(pool -> history.emptyAt.getOrDefault(pool, Long.MIN_VALUE) >= overAt);
    world.reachedIf(explained, Race.POOL_STAYS_EMPTY);
    if (explained) {
      course.givenUp.add(new Ending(step, item, overAt));
    }
    return explained;
  }

  /** What the log says can only put the wait later, so a wrong time there excuses nothing. */
  private Stream<Ending> endings(Course course, int step) {
    var all = new ArrayList<>(course.givenUp);
    course.steps.stream()
        .limit(course.script.groups().first(step))
        .forEach(earlier -> all.add(ending(earlier, 0)));
    for (Progress state : course.states) {
      for (int at = 0; state.undoing() == null && at < state.items().size(); at++) {
        StepRecord item = state.items().get(at);
        all.add(ending(item, requireNonNullElse(item.item(), at)));
      }
    }
    return all.stream();
  }

  private Ending ending(StepRecord record, int item) {
    long at = record.timing().confirmedAt() - world.maxSkewMillis() / 2;
    return new Ending(ScriptStep.indexOf(record.id()), item, at);
  }

  private static boolean comesBefore(Ending earlier, Course course, int step, int item) {
    Groups groups = course.script.groups();
    if (earlier.step() < groups.first(step)) {
      return true;
    }
    boolean writtenBefore = earlier.step() == step ? earlier.item() < item : earlier.step() < step;
    var use = (ScriptStep.Use) course.script.steps().get(step).action();
    // In serial mode, the next member leaves once the last is settled or in doubt.
    // The items of a read go side by side in every mode.
    boolean oneByOne =
        course.submission.mode() == Mode.SERIAL
            && course.states.stream().allMatch(state -> state.doubts().isEmpty());
    return writtenBefore
        && Toolbox.WRITES.contains(use.tool())
        && (oneByOne
            || !groups.batchOf(earlier.step(), earlier.item()).equals(groups.batchOf(step, item)));
  }

  /** Items that go side by side wait for no other's reply, which has moved the earliest turn. */
  private static long lastReply(Course course, int step, ScriptStep.Use use) {
    if (Toolbox.WRITES.contains(use.tool()) && !course.script.groups().has(step)) {
      return course.earliestTurn;
    }
    long committedAt =
        course.committedAt.isEmpty() ? course.startedAt : course.committedAt.getLast();
    return Math.max(
        Math.max(course.startedAt, course.wonAt), Math.min(course.earliestTurn, committedAt));
  }
}
