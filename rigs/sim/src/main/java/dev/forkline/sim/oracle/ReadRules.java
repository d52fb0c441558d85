package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Violation;
import dev.forkline.sim.world.World;
import java.util.List;

/** Rules 1, 3 and 4, for a read step that is committed. */
record ReadRules(World world, History history) {
  /** {@code turnAt} is the leader's word, in true time. It is believed only if it can be true. */
  void check(Course course, ScriptStep.Use use, StepRecord record, long turnAt) {
    int step = course.steps.size();
    List<ScriptStep.Ask> asks = course.asks(step);
    List<Json> args = asks.stream().map(ScriptStep.Ask::args).toList();
    Json expected = use.eachOf() == null ? args.getFirst() : Json.array(args);
    require(expected.equals(record.args()), "rule 1: arguments are the serial run's", course);
    require(turnAt >= course.earliestTurn, "a turn follows the earlier steps' replies", course);
    if (record.result() == StepRecord.Result.FAILED && !use.continuesPerItem()) {
      checkFailure(course, use, args, String.valueOf(record.error()), turnAt);
      return;
    }
    require(record.result() == StepRecord.Result.COMPLETED, "a read completes or fails", course);
    JsonNode output = requireNonNull(record.output()).tree();
    List<JsonNode> replies = use.eachOf() == null ? List.of(output) : output.valueStream().toList();
    require(replies.size() == asks.size(), "rule 1: each item has its reply", course);
    require(use.pollMillis() == 0 || !isRare(output), "a poll ends on its condition", course);
    for (int item = 0; item < asks.size(); item++) {
      JsonNode reply = replies.get(item);
      if (use.continuesPerItem() && reply.path("status").asText().equals("failed")) {
        checkFailure(course, use, List.of(args.get(item)), reply.path("error").asText(), turnAt);
        continue;
      }
      Exchange source =
          history.source(use.continuesPerItem() ? reply.path("output") : reply, course);
      new CacheRules(world, history).checkCommitted(source);
      new GlimpseRules(world, history).checkCommitted(course, source);
      require(
          source.tool.name().equals(use.tool()) && source.call.args().equals(args.get(item)),
          "rule 1: a reply was given by this tool, for these arguments",
          source);
      var sharing = new SharingRules(world, history);
      var preparing = new PreparationRules(world, history);
      boolean unshared = !(record.timing().isShared() && source.tool.isShared());
      if (unshared && source.step == step && preparing.isFor(course, source.call.workflow())) {
        preparing.checkCommitted(course, source);
      } else if (!source.call.workflow().equals(course.submission.key())
          || !source.call.step().equals(record.id())) {
        sharing.check(course, record, source);
      }
      if (source.tool.isShared()) {
        sharing.noteTemptation(course, use.tool(), args.get(item));
      }
      checkTimes(course, source, turnAt);
    }
  }

  private void checkTimes(Course course, Exchange source, long turnAt) {
    require(
        source.sentAt >= barrierEnd(course, source.tool.name()),
        "rule 3: a read is sent after the earlier writes, waits and approvals",
        source);
    require(source.sentAt >= course.lockedAt, "no call from before a lock is used", source);
    require(
        isFresh(source, turnAt) || isFreshByALaterDefinition(source, turnAt),
        "rule 3: a read is fresh at its turn",
        source);
    require(
        course.effectOf(source.tool.name()) == ToolEffect.READ
            || course.committedAt.isEmpty()
            || source.sentAt >= course.committedAt.getLast(),
        "a live read follows every earlier step",
        source);
    course.earliestTurn = Math.max(course.earliestTurn, source.answeredAt);
  }

  /** A new leader judges a call that it adopts by the {@code fresh_for} that holds then. */
  private boolean isFreshByALaterDefinition(Exchange read, long turnAt) {
    return history.deposedAt(read.call.id()) != null
        && history.definitionsAfter(read.tool).stream()
            .map(History.Redefinition::tool)
            .anyMatch(it -> read.isRequestOf(it) && read.sentAt >= turnAt - it.freshForMillis());
  }

  static boolean isFresh(Exchange read, long turnAt) {
    return read.sentAt >= turnAt - read.tool.freshForMillis();
  }

  /** When the last committed step that must come before a call of this tool was committed. */
  static long barrierEnd(Course course, String tool) {
    for (int index = course.steps.size() - 1; index >= 0; index--) {
      boolean holdsBack =
          !(course.script.steps().get(index).action() instanceof ScriptStep.Use use)
              || use.pollMillis() > 0
              || (Toolbox.WRITES.contains(use.tool()) && Toolbox.affects(use.tool(), tool));
      if (holdsBack && course.steps.get(index).result() != StepRecord.Result.SKIPPED) {
        return course.committedAt.get(index);
      }
    }
    return 0;
  }

  private void checkFailure(
      Course course, ScriptStep.Use use, List<Json> args, String error, long turnAt) {
    int step = course.steps.size();
    if (new PoolRules(world, history).explainsRead(course, use, error, turnAt)) {
      return;
    }
    for (Exchange read : history.exchanges) {
      boolean own = read.call.workflow().equals(course.submission.key()) && read.step == step;
      // A poll can run out of time on another's reply, but no step fails on another's failure.
      boolean shared =
          read.tool.isShared()
              && read.tool.name().equals(use.tool())
              && read.outcome instanceof Outcome.Succeeded
              && !error.startsWith("no reply");
      if ((own || shared)
          && read.glimpse == null
          && args.contains(read.call.args())
          && read.sentAt >= barrierEnd(course, use.tool())
          && (isFresh(read, turnAt)
              || (!read.call.speculative()
                  && refusesUntil(read) >= turnAt + allowedMillis(read, use)))
          && explains(
              read,
              use,
              error,
              Math.max(retriedFrom(course, turnAt), firstTriedAt(course, use, read)))) {
        // A job that ran out of time on its own requests never heard what its tool made of it.
        if (error.contains(read.name())
            && !error.contains("its last request got: " + read.name())) {
          new CopyRules(world, history).checkFailure(course, use, read);
        }
        return;
      }
    }
    throw new Violation(
        "rule 4: a read fails only for a real call's reason", course + ": " + error);
  }

  /** A later leader dates a turn late, by what the clocks may differ. Its first call is proof. */
  private long retriedFrom(Course course, long turnAt) {
    long committedAt =
        course.committedAt.isEmpty() ? course.startedAt : course.committedAt.getLast();
    return course.dossier.reads.stream()
        .filter(read -> world.maxSkewMillis() > 0 && read.step == course.steps.size())
        .filter(read -> !read.call.speculative() && read.sentAt >= committedAt)
        .mapToLong(read -> read.sentAt)
        .reduce(turnAt, Math::min);
  }

  /**
   * A wait before the first attempt uses none of {@code retry_for}, unless it is for another's call
   * or for a pool. A poll's time runs from its turn.
   */
  private static long firstTriedAt(Course course, ScriptStep.Use use, Exchange read) {
    if (use.pollMillis() > 0 || read.tool.isShared() || read.tool.pool() != null) {
      return Long.MIN_VALUE;
    }
    return course.dossier.reads.stream()
        .filter(each -> each.step == read.step && each.call.args().equals(read.call.args()))
        .filter(each -> each.glimpse == null)
        .mapToLong(each -> each.arrivedAt)
        .reduce(read.arrivedAt, Math::min);
  }

  private long allowedMillis(Exchange read, ScriptStep.Use use) {
    long retryFor = read.tool.retryForMillis();
    // A pause outlasts a change of the tool's times, and is then judged by the new retry_for.
    for (History.Redefinition later : history.definitionsAfter(read.tool)) {
      if (later.at() < refusesUntil(read) && read.isRequestOf(later.tool())) {
        retryFor = Math.min(retryFor, later.tool().retryForMillis());
      }
    }
    return use.pollMillis() > 0 ? Math.min(retryFor, use.pollMillis()) : retryFor;
  }

  /** A {@code Retry-After} speaks of the time up to its end, however old it is. */
  static long refusesUntil(Exchange read) {
    return switch (read.outcome) {
      case Outcome.Unknown(_, long pause) when pause > 0 -> read.endedAt + pause;
      case Outcome.NotApplied(_, long pause, _) when pause > 0 -> read.endedAt + pause;
      case null, default -> Long.MIN_VALUE;
    };
  }

  private boolean explains(Exchange read, ScriptStep.Use use, String error, long turnAt) {
    long spent = world.now() - turnAt;
    long allowed = allowedMillis(read, use);
    if (use.timeoutMillis() > 0
        && error.startsWith("no reply within " + use.timeoutMillis() + " ms")) {
      return spent >= allowed;
    }
    return switch (read.outcome) {
      case Outcome.Rejected(String reason, _, _) -> error.contains(reason);
      case Outcome.Unknown(String reason, long pause) ->
          error.contains(reason) && spent + pause >= allowed;
      case Outcome.NotApplied(String reason, long pause, _) ->
          error.contains(reason) && spent + pause >= allowed;
      case Outcome.Succeeded(Json output, _, _) ->
          use.pollMillis() > 0
              && isRare(output.tree())
              && spent + ScriptStep.POLL_EVERY_MILLIS >= use.pollMillis();
      case Outcome.NotSent _ -> false;
      case null -> false;
    };
  }

  private static boolean isRare(JsonNode output) {
    return output.path("value").asText().equals(ScriptStep.RARE);
  }

  /** What any read must satisfy, even one that is never committed. */
  void checkSent(Exchange read) {
    WorkflowKey key = read.call.workflow();
    String args = read.call.args().toString();
    for (WorkflowKey other : history.dossiers.keySet()) {
      require(
          other.namespace().equals(key.namespace()) || !args.contains(other.namespace()),
          "no value crosses a namespace",
          read);
    }
    require(
        read.tool.effect() != ToolEffect.WRITE, "rule 2: a write is never sent as a read", read);
    require(
        read.tool.effect() == ToolEffect.READ || !read.call.speculative(),
        "a live read never rests on a guess",
        read);
  }
}
