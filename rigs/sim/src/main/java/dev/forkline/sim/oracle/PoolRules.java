package dev.forkline.sim.oracle;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

<<<<<<< HEAD
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.core.protocol.Outcome;
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
import dev.forkline.core.state.Mode;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import dev.forkline.core.state.PoolId;
<<<<<<< HEAD
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import dev.forkline.runbook.Tool;
import dev.forkline.sim.script.Groups;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
<<<<<<< HEAD
import java.util.Objects;
||||||| 60528240 (Set the unreleased features and speed work aside)
import java.util.List;
=======
import java.util.ArrayList;
import java.util.List;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import java.util.stream.Stream;

/**
 * A step fails for want of a worker only if its own pool had none, and its time is over; and for
 * its tool's move only if that still held.
 */
record PoolRules(World world, History history) {
<<<<<<< HEAD
  private static final String NO_WORKER = " has no worker";

  boolean explainsRead(Course course, ScriptStep.Use use, String error) {
    return explains(course, use, error, turnAt(course, course.steps.size()));
  }

  /** An item's time begins once the batches before it are over. */
  boolean explainsWrite(
      Course course, StepRecord record, int item, ScriptStep.Use use, String error) {
    int step = ScriptStep.indexOf(record.id());
    int width = Math.max(1, course.script.groups().atOnce(step));
    JsonNode rows = record.output() == null ? MissingNode.getInstance() : record.output().tree();
    long batchAt = turnAt(course, step);
    long overAt = batchAt;
    for (int earlier = 0; earlier < item - item % width; earlier++) {
      batchAt = earlier % width == 0 ? overAt : batchAt;
      Submission submission = course.submission;
      Deed deed =
          history.deeds.get(
              new WriteId(submission.key(), submission.nonce(), record.id(), earlier));
      if (deed != null) {
        overAt = Math.max(overAt, earliestEnd(deed, use));
      }
      if (rows.path(earlier).path("error").asText().contains(NO_WORKER)
          && !WriteStepRules.inherits(course, step, earlier)) {
        overAt = Math.max(overAt, batchAt + allowedMillis(course, use));
      }
    }
    return explains(course, use, error, overAt);
  }

  /** A write that may have been left in doubt need not have had its answer. */
  private long earliestEnd(Deed deed, ScriptStep.Use use) {
    long releasedAt = lastReleasedAt(deed);
    if (use.continuesOnDoubt() || deed.resolved) {
      return releasedAt;
    }
    long answeredAt =
        deed.sent.stream()
            .filter(sent -> sent.body != null || sent.outcome instanceof Outcome.Rejected)
            .mapToLong(sent -> sent.answeredAt)
            .min()
            .orElse(0);
    return Math.max(releasedAt, answeredAt);
  }

  /** The step may have been committed since, if a resume has inherited one of its items. */
  private static long turnAt(Course course, int step) {
    // The replies of this step's other items have moved the former.
    long turnAt =
        Math.min(
            course.earliestTurn, step == 0 ? course.startedAt : course.committedAt.get(step - 1));
    return Math.max(turnAt, course.startedAt);
  }

  private boolean explains(Course course, ScriptStep.Use use, String error, long turnAt) {
    long overAt = turnAt + allowedMillis(course, use);
||||||| 60528240 (Set the unreleased features and speed work aside)
  boolean explains(Course course, ScriptStep.Use use, String error) {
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
            course.earliestTurn,
            course.committedAt.isEmpty() ? course.startedAt : course.committedAt.getLast());
    long overAt = Math.max(turnAt, course.startedAt) + allowed - world.maxSkewMillis();
=======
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
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    boolean explained =
        definitions(course, use)
            .flatMap(
                tool -> Stream.ofNullable(PoolId.of(course.submission.key().namespace(), tool)))
            .filter(pool -> error.contains("pool " + pool.name() + NO_WORKER))
            .anyMatch(pool -> history.emptyAt.getOrDefault(pool, Long.MIN_VALUE) >= overAt);
    world.reachedIf(explained, Race.POOL_STAYS_EMPTY);
    if (explained) {
      course.givenUp.add(new Ending(step, item, overAt));
    }
    return explained;
  }
<<<<<<< HEAD

  private long allowedMillis(Course course, ScriptStep.Use use) {
    return definitions(course, use)
            .mapToLong(Tool::retryForMillis)
            .reduce(use.pollMillis() > 0 ? use.pollMillis() : Long.MAX_VALUE, Math::min)
        - world.maxSkewMillis();
  }

  private Stream<Tool> definitions(Course course, ScriptStep.Use use) {
    Tool pinned = Tool.of(requireNonNull(course.program.tools().get(use.tool())));
    return Stream.concat(Stream.of(pinned), history.redefinitions.stream().map(it -> it.tool()))
        .filter(tool -> tool.name().equals(use.tool()));
  }

  /** Some coordinator must have had the tool in another pool since the write's last release. */
  boolean explainsMove(Deed deed, ScriptStep.Use use, String error) {
    if (!error.contains("has since moved to another pool")
        || (deed.intents.isEmpty() && !deed.restored)) {
      return false;
    }
    String pool = Tool.of(deed.latest.tool()).pool();
    long since =
        deed.standing()
            .mapToLong(sent -> sent.endedAt)
            .reduce(Math.max(deed.earliestTurn, lastReleasedAt(deed)), Math::max);
    for (History.Redefinition later : history.redefinitions.reversed()) {
      if (!later.tool().name().equals(use.tool())) {
        continue;
      }
      if (!Objects.equals(later.tool().pool(), pool)) {
        return true;
      }
      if (later.knownBy() < since) {
        break;
      }
    }
    return false;
  }

  private long lastReleasedAt(Deed deed) {
    return deed.releasedAt.values().stream().reduce(0L, Math::max) - world.maxSkewMillis();
  }
||||||| 60528240 (Set the unreleased features and speed work aside)
=======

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
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
}
