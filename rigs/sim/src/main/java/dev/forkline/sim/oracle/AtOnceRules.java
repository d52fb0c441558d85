package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.World;
import java.util.List;
import java.util.regex.Pattern;

/** Rules 1, 4 and 5, for a step with {@code at_once} that is committed. */
record AtOnceRules(World world, History history) {
  private static final Pattern DOUBTED = Pattern.compile("; items? \\[?([\\d, ]+)]? in doubt[:,]");

  void check(Course course, ScriptStep.Use use, StepRecord record) {
    var each = new WriteStepRules(world, history);
    int step = course.steps.size();
    JsonNode args = requireNonNull(record.args()).tree();
    JsonNode output = requireNonNull(record.output()).tree();
    String error = String.valueOf(record.error());
    boolean failed = record.result() == StepRecord.Result.FAILED;
    boolean cutShort = failed && error.contains("not sent");
    require(
        !cutShort || course.dossier.reread || new EndRules(world).mayStop(course),
        "rule 4: only a stop leaves an item of a batch unsent",
        course);
    require(!cutShort || !record.carriedOn(), "rule 4: a stop is never carried on from", course);
    require(
        failed || output.size() == course.asks(step).size(),
        "a write step does all its items",
        course);
    require(
        record.result() != StepRecord.Result.IN_DOUBT || use.continuesOnDoubt(),
        "only a step that says so carries on after a doubt",
        course);
    boolean refused = false;
    for (int item = 0; item < course.asks(step).size(); item++) {
      JsonNode row = output.path(item);
      JsonNode reply = use.continuesPerItem() ? row.path("output") : row;
      if (use.continuesPerItem() && row.path("status").asText().equals("failed")) {
        String why = row.path("error").asText();
        require(
            each.isRefused(course, item, record, why) || (cutShort && why.contains("not sent")),
            WriteStepRules.REFUSED,
            course);
      } else if (row.isMissingNode()
          || (failed
              && row.isNull()
              && !saysInDoubt(error, item)
              && isHarmless(course, record, item))) {
        refused |= each.isRefused(course, item, record, error);
      } else {
        each.checkItem(course, use, record, item, Json.of(args.path(item)), reply);
      }
    }
    require(!failed || cutShort || refused, WriteStepRules.REFUSED, course);
    course.cutShort = cutShort;
  }

  /** Such an item may look harmless only because its paused worker has yet to send it. */
  private static boolean saysInDoubt(String error, int item) {
    return DOUBTED
        .matcher(error)
        .results()
        .anyMatch(found -> List.of(found.group(1).split(", ")).contains(Integer.toString(item)));
  }

  private boolean isHarmless(Course course, StepRecord record, int item) {
    Deed deed =
        history.deeds.get(
            new WriteId(course.submission.key(), course.submission.nonce(), record.id(), item));
    if (deed == null && WriteStepRules.inherits(course, ScriptStep.indexOf(record.id()), item)) {
      return isHarmless(requireNonNull(course.parent), record, item);
    }
    return deed == null || deed.standing().allMatch(Exchange::isKnownHarmless);
  }
}
