package dev.forkline.sim.oracle;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A step fails for want of a worker only if its own pool had none, and its time is over; and for
 * its tool's move only if that still held.
 */
record PoolRules(World world, History history) {
  private static final String NO_WORKER = " has no worker";

  /** A read's turn can come before the step ahead of it is committed, and is checked elsewhere. */
  boolean explainsRead(Course course, ScriptStep.Use use, String error, long turnAt) {
    long from = Math.min(turnAt(course, course.steps.size()), turnAt);
    return explains(course, use, error, Math.max(from, course.startedAt));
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
    boolean explained =
        definitions(course, use)
            .flatMap(
                tool -> Stream.ofNullable(PoolId.of(course.submission.key().namespace(), tool)))
            .filter(pool -> error.contains("pool " + pool.name() + NO_WORKER))
            .anyMatch(pool -> history.emptyAt.getOrDefault(pool, Long.MIN_VALUE) >= overAt);
    world.reachedIf(explained, Race.POOL_STAYS_EMPTY);
    return explained;
  }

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
  boolean explainsMove(Deed deed, String tool, String error) {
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
      if (!later.tool().name().equals(tool)) {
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
}
