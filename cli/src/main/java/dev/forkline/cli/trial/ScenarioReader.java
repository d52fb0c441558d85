package dev.forkline.cli.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.trial.Expectation.Part;
import dev.forkline.cli.trial.Expectation.Sent;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one test, and refuses whatever would otherwise be passed over in silence. */
final class ScenarioReader {
  private static final long DEFAULT_START = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final Json EMPTY = Json.parse("{}");
  private static final List<String> FOR_CALLS = List.of("output", "status", "fails", "silent");
  private static final List<String> FOR_APPROVALS = List.of("approved", "silent");

  private final Runbook runbook;

  ScenarioReader(Runbook runbook) {
    this.runbook = runbook;
  }

  Scenario read(Field test) {
    test.object(
        List.of("name", "id", "started_at", "input", "replies", "notices", "checks", "expect"));
    return new Scenario(
        requireNonNullElse(test.required("name", "Say what the test shows.").text(), ""),
        requireNonNullElse(test.get("id").matching(Names.WORKFLOW_ID), "test"),
        time(test.get("started_at"), DEFAULT_START),
        requireNonNullElse(value(test.get("input")), EMPTY),
        replies(test.get("replies")),
        test.get("notices").present() ? cues(test.get("notices"), false) : List.of(),
        test.get("checks").present() ? cues(test.get("checks"), false) : List.of(),
        expectation(test.get("expect")));
  }

  private Map<String, List<MockReply>> replies(Field field) {
    List<Step> answered =
        runbook.steps().stream()
            .filter(step -> step.tool() != null || step.isApproval() || step.isSignal())
            .flatMap(Step::withUndo)
            .toList();
    field.object(answered.stream().map(Step::id).toList());
    var replies = new HashMap<String, List<MockReply>>();
    for (Step step : answered) {
      Field given = field.get(step.id());
      List<MockReply> otherwise =
          step.isUndo()
              ? List.of(new MockReply(Map.of(), new MockReply.Output(Json.NULL)))
              : List.of();
      if (step.isSignal() && given.present()) {
        (given.node().isArray() ? given.items() : List.of(given))
            .forEach(it -> it.forbid("is not for a signal", "args", "status", "fails"));
      }
      replies.put(step.id(), given.present() ? cues(given, step.isApproval()) : otherwise);
    }
    return replies;
  }

  private static List<MockReply> cues(Field given, boolean approval) {
    List<Field> each = given.node().isArray() ? given.items() : List.of(given);
    return each.stream().map(reply -> cue(reply, approval)).toList();
  }

  private static MockReply cue(Field reply, boolean approval) {
    reply.object(
        approval
            ? List.of("approved", "by", "comment", "at", "silent")
            : List.of("args", "output", "status", "body", "fails", "silent"));
    List<String> kinds = approval ? FOR_APPROVALS : FOR_CALLS;
    List<String> given = kinds.stream().filter(reply.node()::has).toList();
    if (reply.node().isObject() && given.size() != 1) {
      reply.reject("a reply has exactly one of " + String.join(", ", kinds) + ".", "Choose one.");
    } else if (!given.contains("status")) {
      reply.forbid("goes with \"status\"", "body");
    }
    return new MockReply(
        TestFile.members(arguments(reply.get("args")).tree()),
        answer(given.isEmpty() ? "" : given.getFirst(), reply));
  }

  private static MockReply.Answer answer(String kind, Field reply) {
    Field field = reply.get(kind);
    return switch (kind) {
      case "output" -> new MockReply.Output(Json.inOrder(field.node()));
      case "status" -> new MockReply.Http(field.integer(200, 599, 200), body(reply.get("body")));
      case "fails" -> new MockReply.Failure(requireNonNullElse(field.text(), ""));
      case "approved" -> {
        field.expect(field.node().isBoolean(), "true or false", "Change it.");
        yield new MockReply.Decision(
            field.node().booleanValue(),
            requireNonNullElse(reply.get("by").text(), "test"),
            requireNonNullElse(reply.get("comment").text(), ""),
            time(reply.get("at"), 0));
      }
      default -> {
        field.expect(field.node().booleanValue(), "true", "Change it.");
        yield new MockReply.Silence();
      }
    };
  }

  /** A string is sent bare, as error pages are. */
  private static byte[] body(Field body) {
    JsonNode node = body.node();
    return node.isTextual() || !body.present()
        ? node.asText().getBytes(UTF_8)
        : Json.inOrder(node).bytes();
  }

  private Expectation expectation(Field expect) {
    expect.object(List.of("status", "output", "error", "labels", "steps", "writes"));
    var ofSteps = new LinkedHashMap<String, Part>();
    Field listed = expect.get("steps");
    if (listed.object(runbook.steps().stream().map(Step::id).toList())) {
      listed
          .members()
          .forEach(
              (id, step) -> {
                step.object(List.of("status", "args", "output", "error"));
                ofSteps.put(id, part(step, StepRecord.Result.values()));
              });
    }
    Field writes = expect.get("writes");
    return new Expectation(
        part(expect, Status.values()),
        value(expect.get("labels")),
        ofSteps,
        writes.present() ? writes.items().stream().map(this::write).toList() : null);
  }

  private static Part part(Field field, Enum<?>[] statuses) {
    String status = field.get("status").oneOf(Stream.of(statuses).map(Expectation::word).toList());
    return new Part(
        requireNonNullElse(status, "completed"),
        value(field.get("args")),
        value(field.get("output")),
        field.get("error").text());
  }

  private Sent write(Field write) {
    write.object(List.of("tool", "args", "within"));
    String tool = write.required("tool", "Name the tool.").oneOf(List.copyOf(runbook.tools()));
    return new Sent(
        requireNonNullElse(tool, ""),
        arguments(write.get("args")),
        write.get("within").millis(Sent.WHENEVER));
  }

  private static Json arguments(Field args) {
    return args.expect(args.node().isObject(), "an object", "Write it as key: value pairs.")
        ? Json.of(args.node())
        : EMPTY;
  }

  private static @Nullable Json value(Field field) {
    return field.present() ? Json.inOrder(field.node()) : null;
  }

  private static long time(Field field, long otherwise) {
    String text = field.node().asText();
    try {
      if (text.matches("[12][0-9]{3}-.*")) {
        return Instant.parse(text).toEpochMilli();
      }
    } catch (DateTimeParseException _) {
      // Refused below.
    }
    field.expect(false, "a time", "Write it like 2030-01-31T09:30:00Z.");
    return otherwise;
  }
}
