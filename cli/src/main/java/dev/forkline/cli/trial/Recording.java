package dev.forkline.cli.trial;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.model.WriteGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a workflow's state as a test file, which expects the same to happen again. */
final class Recording {
  /** YAML wants a longer key announced. */
  private static final int MAX_IMPLICIT_KEY_CHARS = 1_024;

  private final JsonNode state;
  private final Runbook runbook;
  private final StringBuilder text = new StringBuilder();

  private Recording(JsonNode state, Runbook runbook) {
    this.state = state;
    this.runbook = runbook;
  }

  /** {@code first} is the run whose id and time its steps saw: another, if it is a resume. */
  static String of(JsonNode state, JsonNode first, Runbook runbook, List<String> definitions) {
    var recording = new Recording(state, runbook);
    recording.put(0, "runbook", state.path("runbook"));
    recording.put(0, "definitions", new ObjectMapper().valueToTree(definitions));
    recording.line(0, "tests:");
    recording.put(1, "- name", TextNode.valueOf("as recorded from " + state.path("id").asText()));
    recording.copy(2, first, "id");
    // This is the time that its expressions saw.
    recording.put(
        2, "started_at", first.path(first.has("prepared_at") ? "prepared_at" : "started_at"));
    recording.copy(2, state, "input");
    recording.replies();
    recording.expectation();
    return recording.text.toString();
  }

  private void replies() {
    var replies = new LinkedHashMap<String, List<JsonNode>>();
    for (Step step : runbook.steps()) {
      for (JsonNode entry : state.path("steps")) {
        if (entry.path("id").asText().equals(step.id())) {
          replies.put(step.id(), replies(step, entry));
        }
      }
    }
    for (JsonNode undo : state.path("undone")) {
      replies
          .computeIfAbsent(Undo.PREFIX + undo.path("id").asText(), _ -> new ArrayList<>())
          .add(reply(undo));
    }
    String doubted = state.path("in_doubt").path("step").asText();
    if (doubted.startsWith(Undo.PREFIX)) {
      replies.computeIfAbsent(doubted, _ -> new ArrayList<>()).add(silence());
    }
    // What it stopped at, in doubt or at its deadline, never gave a reply.
    int next = nextStep();
    if (next < runbook.steps().size() && !failedAtAStep() && !state.has("output")) {
      Step open = runbook.steps().get(next);
      WriteGroup group = runbook.groupOf(open);
      for (Step step : group == null ? List.of(open) : group.steps()) {
        replies.putIfAbsent(step.id(), takesNoReply(step) ? List.of() : repliesSoFar(step));
      }
    }
    replies.values().removeIf(List::isEmpty);
    line(2, replies.isEmpty() ? "replies: {}" : "replies:");
    replies.forEach(
        (id, each) -> {
          line(3, key(id));
          each.forEach(reply -> line(4, "- " + flow(reply)));
        });
  }

  /** Rounds that did not run may lie between it and the last entry. */
  private int nextStep() {
    JsonNode entries = state.path("steps");
    Matcher late =
        Pattern.compile("deadline passed at step ([\\w.]+)").matcher(state.path("error").asText());
    String named = late.find() ? late.group(1) : state.path("in_doubt").path("step").asText();
    return Math.max(
        runbook.indexOf(named),
        runbook.indexOf(entries.path(entries.size() - 1).path("id").asText()) + 1);
  }

  /** What it stopped at, in doubt or at its deadline, never gave a reply. */
  private List<JsonNode> repliesSoFar(Step step) {
    Stream<JsonNode> settled =
        state
            .path("members")
            .valueStream()
            .filter(member -> member.path("step").asText().equals(step.id()) && member.has("args"))
            .map(member -> step.isForEach() ? reply(member.path("args"), member) : reply(member));
    return Stream.concat(settled, Stream.of(silence())).toList();
  }

  private List<JsonNode> replies(Step step, JsonNode entry) {
    String status = entry.path("status").asText();
    JsonNode output = entry.has("output") ? entry.get("output") : NullNode.getInstance();
    if (status.equals("skipped") || takesNoReply(step)) {
      return List.of();
    }
    if (step.continuesPerItem() && output.isArray()) {
      return replies(output.valueStream().toList(), entry);
    }
    if (step.isForEach() && output.isArray() && !status.equals("completed")) {
      return replies(ItemFates.rows(entry, runbook.groupOf(step) != null), entry);
    }
    if (status.equals("in_doubt") || step.isApproval()) {
      return List.of(output.has("approved") ? output : silence());
    }
    if (step.isSignal() && status.equals("failed")) {
      return List.of(silence());
    }
    Stream<JsonNode> failure = status.equals("failed") ? Stream.of(reply(entry)) : Stream.empty();
    if (!step.isForEach()) {
      return List.of(failure.findAny().orElse(object().set("output", output)));
    }
    Stream<JsonNode> applied =
        IntStream.range(0, output.size())
            .<JsonNode>mapToObj(
                i ->
                    object()
                        .<ObjectNode>set("args", entry.path("args").path(i))
                        .set("output", output.get(i)));
    return Stream.concat(applied, failure).toList();
  }

  private static List<JsonNode> replies(List<JsonNode> rows, JsonNode entry) {
    return rows.stream()
        .filter(row -> argsOf(row, entry).isObject())
        .map(row -> reply(argsOf(row, entry), row))
        .toList();
  }

  private static JsonNode argsOf(JsonNode row, JsonNode entry) {
    return entry.path("args").path(row.path("index").asInt());
  }

  private static JsonNode reply(JsonNode args, JsonNode row) {
    return object().<ObjectNode>set("args", args).setAll(reply(row));
  }

  private static ObjectNode reply(JsonNode row) {
    return switch (row.path("status").asText()) {
      case "failed" -> object().set("fails", row.path("error"));
      case "in_doubt" -> silence();
      default -> object().set("output", row.get("output"));
    };
  }

  private boolean failedAtAStep() {
    return state
        .path("steps")
        .valueStream()
        .anyMatch(it -> it.path("status").asText().equals("failed") && !it.has("carried_on"));
  }

  private static boolean takesNoReply(Step step) {
    return step.tool() == null && !step.isApproval() && !step.isSignal();
  }

  private void expectation() {
    line(2, "expect:");
    copy(3, state, "status", "output");
    line(3, state.path("steps").isEmpty() ? "steps: {}" : "steps:");
    for (JsonNode entry : state.path("steps")) {
      line(4, key(entry.path("id").asText()));
      copy(5, entry, "status", "args");
    }
  }

  private void copy(int depth, JsonNode from, String... fields) {
    Stream.of(fields).filter(from::has).forEach(field -> put(depth, field, from.get(field)));
  }

  private void put(int depth, String field, JsonNode value) {
    line(depth, field + ": " + flow(value));
  }

  private void line(int depth, String line) {
    text.repeat("  ", depth).append(line).append('\n');
  }

  private static String key(String stepId) {
    return (stepId.matches("(?i)null|true|false|.*:.*") ? '"' + stepId + '"' : stepId) + ":";
  }

  /** A value on one line, with numbers spelt in the one way that the YAML reader takes. */
  private static String flow(JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .map(member -> flowKey(member.getKey()) + ": " + flow(member.getValue()))
          .collect(joining(", ", "{", "}"));
    }
    if (value.isArray()) {
      return value.valueStream().map(Recording::flow).collect(joining(", ", "[", "]"));
    }
    return value.isFloatingPointNumber()
        ? JsonText.plain(JsonNodeFactory.instance.numberNode(value.doubleValue()))
        : Terminal.escape(value.toString());
  }

  private static String flowKey(String name) {
    String quoted = flow(TextNode.valueOf(name));
    return quoted.length() < MAX_IMPLICIT_KEY_CHARS ? quoted : "? " + quoted;
  }

  private static ObjectNode silence() {
    return object().put("silent", true);
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }
}
