package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.Objects;

/** Rules 1 and 5, for a write step that is committed. */
record WriteStepRules(World world, History history) {
  static final String REFUSED = "rule 4: a write fails only when refused, or out of retries";

  /** For a worker's look at a reply, and a claim's way to its key. */
  private static final long SPARE_MILLIS = 250;

  void check(Course course, ScriptStep.Use use, StepRecord record) {
    int step = course.steps.size();
    if (record.args() == null && course.dossier.reread && course.script.groups().isMember(step)) {
      require(record.result() == StepRecord.Result.FAILED, "only a failed step lacks args", course);
      checkFailure(course, 0, record); // It was stopped, and its leader cannot evaluate it.
      return;
    }
    JsonNode args = requireNonNull(record.args()).tree();
    JsonNode output = record.output() == null ? NullNode.getInstance() : record.output().tree();
    boolean failed = record.result() == StepRecord.Result.FAILED;
    int items = course.asks(step).size();
    int done = use.eachOf() != null ? output.size() : failed ? 0 : 1;
    boolean diverged =
        course.dossier.reread && String.valueOf(record.error()).contains("no longer begins");
    require(
        diverged || (failed ? done < items : done == items),
        "a write step does all its items",
        course);
    require(
        record.result() != StepRecord.Result.IN_DOUBT || use.continuesOnDoubt(),
        "only a step that says so carries on after a doubt",
        course);
    for (int item = 0; item < done; item++) {
      boolean single = use.eachOf() == null;
      Json sent = Json.of(single ? args : args.path(item));
      JsonNode row = output.path(item);
      if (!use.continuesPerItem()) {
        checkItem(course, use, record, item, sent, single ? output : row);
      } else if (row.path("status").asText().equals("failed")) {
        require(isRefused(course, item, record, row.path("error").asText()), REFUSED, course);
      } else {
        checkItem(course, use, record, item, sent, row.path("output"));
      }
    }
    if (diverged) {
      require(
          use.eachOf() != null && record.endsWorkflow(),
          "a shifted list ends its workflow",
          course);
      course.cutShort = true;
    } else if (failed) {
      checkFailure(course, done, record);
    }
  }

  void checkItem(
      Course course, ScriptStep.Use use, StepRecord record, int item, Json args, JsonNode output) {
    ScriptStep.Ask ask = course.asks(course.steps.size()).get(item);
    var purpose = new Deed.Purpose(course.root().submission.key(), record.id(), item);
    String text = ask.sharedKey();
    Deed.Key key = text == null ? null : new Deed.Key(purpose.root().namespace(), use.tool(), text);
    List<Deed> candidates =
        history.deeds.values().stream()
            .filter(deed -> deed.purpose.equals(purpose) || (key != null && key.equals(deed.key)))
            .toList();
    if (output.isNull()) {
      checkWithoutOutput(course, use, record, candidates);
      candidates.stream().filter(deed -> deed.purpose.equals(purpose)).forEach(d -> d.shown = true);
      return;
    }
    Exchange source = history.source(output, course);
    Deed deed = requireNonNull(history.deedsByAttempt.get(source.call.id()));
    require(candidates.contains(deed), "rule 1: a write's output is its own, or its key's", source);
    require(args.equals(source.call.args()), "rule 1: args show what was really sent", source);
    require(record.resolved() == null || isAnyResolved(), "only a person resolves", course);
    if (deed.purpose.equals(purpose)) {
      deed.shown = true;
    } else {
      checkShared(course, record, item, deed, source);
    }
    course.writtenAt = Math.max(course.writtenAt, source.answeredAt);
    if (!course.script.groups().has(course.steps.size())) {
      course.earliestTurn = Math.max(course.earliestTurn, course.writtenAt);
    }
  }

  private boolean isAnyResolved() {
    return history.deeds.values().stream().anyMatch(deed -> deed.resolved);
  }

  private void checkShared(Course course, StepRecord record, int item, Deed holder, Exchange made) {
    world.reachedIf(true, Race.KEY_SHARED);
    require(record.sharedFrom() != null, "a shared write says whose it was", course);
    // A write that only a person has called applied has no known time.
    long madeAt =
        holder.calledApplied
            ? holder.recordedAt
            : Math.min(holder.recordedAt - SPARE_MILLIS, made.answeredAt) + SPARE_MILLIS;
    // A resumed step keeps the items that it shared long ago.
    require(
        inherits(course, course.steps.size(), item)
            || course.earliestTurn - holder.windowMillis - world.maxSkewMillis() <= madeAt,
        "a key is not shared past its window",
        course);
  }

  static boolean inherits(Course course, int step, int item) {
    Course parent = course.parent;
    if (parent != null && course.script.groups().has(step)) {
      return parent.states.getLast().items().stream()
          .anyMatch(
              it ->
                  it.id().equals(course.script.idOf(step))
                      && Objects.equals(it.item(), item)
                      && !it.endsWorkflow());
    }
    return parent != null
        && step == parent.bequest()
        && item < parent.states.getLast().items().size();
  }

  /** Either the tool applied it and its reply was not JSON, or the step went on in doubt. */
  private static void checkWithoutOutput(
      Course course, ScriptStep.Use use, StepRecord record, List<Deed> candidates) {
    boolean garbled =
        candidates.stream().flatMap(deed -> deed.sent.stream()).anyMatch(sent -> sent.garbled);
    boolean doubted =
        use.continuesOnDoubt()
            && record.result() != StepRecord.Result.COMPLETED
            && candidates.stream().anyMatch(deed -> deed.restored || !deed.intents.isEmpty());
    require(garbled || doubted, "rule 5: a write completes only on its tool's word", course);
    require(record.error() != null, "a write without an output says why", course);
  }

  boolean isRefused(Course course, int item, StepRecord record, String error) {
    Submission submission = course.submission;
    Deed deed =
        history.deeds.get(new WriteId(submission.key(), submission.nonce(), record.id(), item));
    if (deed == null && inherits(course, ScriptStep.indexOf(record.id()), item)) {
      // A resumed step keeps the rows of its failed items too.
      Course parent = requireNonNull(course.parent);
      // It was judged when the parent committed it, by the times of that moment.
      boolean judged =
          parent.steps.stream()
              .anyMatch(it -> it.id().equals(record.id()) && carriesOnFrom(it, item, error));
      if (judged || isRefused(parent, item, record, error)) {
        return true;
      }
    }
    if (deed != null) {
      require(
          deed.standing().allMatch(Exchange::isKnownHarmless),
          "rule 5: a write with an unknown outcome never fails",
          deed);
    }
    var use = (ScriptStep.Use) course.script.steps().get(ScriptStep.indexOf(record.id())).action();
    // One that fails unsent can begin and be forgotten within one batch.
    return (deed != null && deed.sent.stream().anyMatch(sent -> explains(sent, deed, error)))
        || (deed != null
            && new PoolRules(world, history).explainsMove(deed, requireNonNull(use.tool()), error))
        || new PoolRules(world, history).explainsWrite(course, record, item, use, error);
  }

  private static boolean carriesOnFrom(StepRecord step, int item, String error) {
    Json rows = step.output();
    return (step.carriedOn() && error.equals(step.error()))
        || (rows != null && error.equals(rows.tree().path(item).path("error").asText()));
  }

  private void checkFailure(Course course, int item, StepRecord record) {
    boolean stopped =
        (item > 0 || course.script.groups().isMember(course.steps.size()))
            && new EndRules(world).mayStop(course);
    boolean refused = isRefused(course, item, record, String.valueOf(record.error()));
    require(stopped || refused, REFUSED, course);
    require(refused || !record.carriedOn(), "rule 4: a stop is never carried on from", course);
    course.cutShort = !refused;
  }

  private boolean explains(Exchange write, Deed deed, String error) {
    boolean grouped = deed.course.script.groups().has(ScriptStep.indexOf(deed.purpose.step()));
    long spent =
        world.now()
            - (grouped ? deed.earliestTurn : deed.course.earliestTurn)
            + world.maxSkewMillis();
    return error.contains(write.name())
        && (write.outcome instanceof Outcome.Rejected
            || (write.outcome instanceof Outcome.NotApplied(_, long pause, _)
                && spent + pause >= write.tool.retryForMillis()));
  }
}
