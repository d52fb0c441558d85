package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Workflows;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.resolve.OutputCheck;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shows a workflow to a person. Given later states of it, it adds only what is new. */
final class WorkflowPrinter {
  private static final int DETAIL_CHARS = 100;

  private final Terminal terminal;
  private final Set<String> postscriptsShown = new HashSet<>();
  private int stepsShown = -1;
  private int undosShown;
  private String statusShown = "";

  WorkflowPrinter(Terminal terminal) {
    this.terminal = terminal;
  }

  static boolean needsPerson(JsonNode state) {
    return state.has("in_doubt")
        || !state.path("waiting").path("for").asText("timer").matches("timer|lock|signal");
  }

  /** A dry run that stopped at a write has done what was asked. */
  static int exitCode(JsonNode state) {
    if (!Workflows.hasEnded(state)) {
      return needsPerson(state) ? Exit.NEEDS_PERSON : Exit.OK;
    }
    boolean good = state.path("status").asText().equals("completed") || state.has("would_write");
    return good ? Exit.OK : Exit.WORKFLOW_FAILED;
  }

  /** What a workflow waits for, in a few words; empty if for nothing. */
  static String waitsFor(JsonNode state) {
    List<JsonNode> doubts = doubts(state);
    if (doubts.size() > 1) {
      return doubts.stream()
          .map(WorkflowPrinter::nameOf)
          .collect(Collectors.joining(", ", doubts.size() + " writes are in doubt: ", ""));
    }
    if (!doubts.isEmpty()) {
      return describe(doubts.getFirst());
    }
    JsonNode next = state.path("next_step");
    if (next.has("blocked_by")) {
      return text(next, "id")
          + (text(next, "blocked_by").equals("no_worker")
              ? " cannot be sent, because no worker is connected. Start one."
              : " waits for its shared key, which another workflow may hold");
    }
    JsonNode retrying = state.path("retrying");
    if (retrying.has("checking_with")) {
      return "%s is looking for the write of %s, whose outcome is unknown: %s"
          .formatted(
              text(retrying, "checking_with"), text(retrying, "step"), text(retrying, "reason"));
    }
    if (retrying.isObject() && retrying.path("attempts").asInt() == 0) {
      return "it cannot go on: " + text(retrying, "reason");
    }
    if (retrying.isObject()) {
      return "attempt %s of %s failed, and it is tried again: %s"
          .formatted(text(retrying, "attempts"), text(retrying, "step"), text(retrying, "reason"));
    }
    JsonNode waiting = state.path("waiting");
    String step = text(waiting, "step");
    return switch (text(waiting, "for")) {
      case "approval" -> step + " needs approval: " + text(waiting, "message");
      case "lock" -> "another workflow holds the lock " + text(waiting, "key");
      case "signal" ->
          step
              + " waits for its signal"
              + (waiting.has("until") ? " until " + text(waiting, "until") : "");
      case "timer" -> step + " waits until " + text(waiting, "until");
      case "hold" ->
          step + " is held, before a write to " + text(waiting, "tool") + sentSoFar(next);
      default -> "";
    };
  }

  /** A list's row has only the first. */
  private static List<JsonNode> doubts(JsonNode state) {
    return state.has("doubts")
        ? state.path("doubts").valueStream().toList()
        : Stream.ofNullable(state.get("in_doubt")).toList();
  }

  private static String describe(JsonNode doubt) {
    return nameOf(doubt) + " is in doubt: " + text(doubt, "reason");
  }

  private static String nameOf(JsonNode doubt) {
    return "attempt " + text(doubt, "attempt") + " of " + placeOf(doubt);
  }

  private static String placeOf(JsonNode write) {
    return text(write, "step") + (write.has("index") ? "[" + text(write, "index") + "]" : "");
  }

  /** Those by which {@code resolve} names it. */
  static String optionsFor(JsonNode doubt) {
    String item = doubt.has("index") ? " --index " + text(doubt, "index") : "";
    return "--step " + text(doubt, "step") + item + " --attempt " + text(doubt, "attempt");
  }

  private static JsonNode writeOf(JsonNode state, JsonNode doubt) {
    return (doubt.has("tool") || !state.has("next_step")) ? doubt : state.path("next_step");
  }

  private static String sentSoFar(JsonNode next) {
    return (next.path("items_done").asInt() == 0
            ? ""
            : "; %s of its %s items have been sent or have failed"
                .formatted(text(next, "items_done"), text(next, "items")))
        + (next.has("sent_at") ? "; an earlier attempt may have taken effect" : "");
  }

  /** What is read later of the output of the write in doubt, here or by those who may share it. */
  private static List<String> neededOutput(JsonNode write) {
    return Stream.of("needed_output", "needed_by_sharers")
        .flatMap(field -> write.path(field).valueStream())
        .map(JsonNode::asText)
        .toList();
  }

  static String labels(JsonNode state) {
    return state
        .path("labels")
        .propertyStream()
        .map(label -> label.getKey() + "=" + label.getValue().asText())
        .collect(Collectors.joining(", "));
  }

  static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= DETAIL_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, DETAIL_CHARS)) + "...";
  }

  void show(JsonNode state) {
    if (stepsShown < 0) {
      terminal.line(
          "%s (%s), started %s by %s"
              .formatted(
                  text(state, "id"),
                  text(state, "runbook")
                      + (state.has("runbook_version")
                          ? ", version " + text(state, "runbook_version")
                          : ""),
                  text(state, "started_at"),
                  text(state, "started_by")));
      if (!state.path("labels").isEmpty()) {
        terminal.line("Labels: " + labels(state));
      }
      stepsShown = 0;
    }
    for (JsonNode steps = state.path("steps"); stepsShown < steps.size(); stepsShown++) {
      showStep(steps.path(stepsShown), "");
    }
    for (JsonNode undone = state.path("undone"); undosShown < undone.size(); undosShown++) {
      showStep(undone.path(undosShown), Undo.PREFIX);
    }
    String status = status(state);
    if (!status.equals(statusShown)) {
      statusShown = status;
      terminal.line(status);
      advise(state);
    }
    for (JsonNode doubt : state.path("carried_doubts")) {
      if (postscriptsShown.add(nameOf(doubt))) {
        terminal.line("It has carried on, but holds a shared key while " + describe(doubt));
        advise(state, text(state, "id") + namespaceOption(state), doubt);
      }
    }
    Stream.concat(
            state.path("resolved_later").valueStream().map(WorkflowPrinter::lateResolution),
            state.path("undelivered_notices").valueStream().map(WorkflowPrinter::undelivered))
        .filter(postscriptsShown::add)
        .forEach(terminal::line);
  }

  private static String lateResolution(JsonNode late) {
    JsonNode word = late.path("resolved");
    return "%s resolved a write of %s as %s at %s."
        .formatted(
            text(word, "by"),
            text(late, "step"),
            text(word, "outcome").replace('_', ' '),
            text(word, "at"));
  }

  private static String undelivered(JsonNode notice) {
    String fate =
        switch (text(notice, "status")) {
          case "sending" -> "is not delivered yet";
          case "in_doubt" -> "may have reached nobody";
          default -> "was not delivered";
        };
    return "Its notice%s %s%s"
        .formatted(
            notice.has("tool") ? " to " + text(notice, "tool") : "",
            fate,
            notice.has("error") ? ": " + text(notice, "error") : ".");
  }

  private void showStep(JsonNode step, String prefix) {
    String name =
        prefix + text(step, "id") + (step.has("index") ? "[" + text(step, "index") + "]" : "");
    String detail =
        step.has("error")
            ? text(step, "error")
            : step.has("output") ? shorten(step.path("output").toString()) : "";
    String sharedRead = step.path("shared").asBoolean() ? " (shared)" : "";
    String sharing =
        step.has("shared_from") ? " (sent by " + text(step, "shared_from") + ")" : sharedRead;
    String resolvers =
        step.path("resolved").findValuesAsText("by").stream()
            .distinct()
            .collect(Collectors.joining(", "));
    String finding = step.has("settled_by") ? " (found by " + text(step, "settled_by") + ")" : "";
    String resolving = finding + (resolvers.isEmpty() ? "" : " (resolved by " + resolvers + ")");
    terminal.line(
        "  %-9s  %-16s  %s%s%s"
            .formatted(text(step, "status"), name, detail, sharing, resolving)
            .stripTrailing());
  }

  private static String status(JsonNode state) {
    String status = text(state, "status");
    if (state.has("skipped_for")) {
      return "completed with no steps, since "
          + text(state, "skipped_for")
          + " held the lock "
          + text(state, "lock");
    }
    if (state.has("would_write")) {
      return "The dry run stopped before this write: " + state.path("would_write");
    }
    if (!Workflows.hasEnded(state)) {
      String reason = waitsFor(state);
      return status
          + (state.has("cancelled") ? ", and being cancelled" : "")
          + (state.has("undoing") ? ", and undoing its writes" : "")
          + (reason.isEmpty() ? "" : ": " + reason);
    }
    long millis =
        Duration.between(
                Instant.parse(text(state, "started_at")), Instant.parse(text(state, "ended_at")))
            .toMillis();
    String result =
        state.hasNonNull("output") ? state.path("output").toString() : text(state, "error");
    return String.format(
        Locale.ROOT,
        "%s after %.2f s%s",
        status,
        millis / 1e3,
        result.isEmpty() ? "" : ": " + result);
  }

  private static String namespaceOption(JsonNode state) {
    String namespace = text(state, "namespace");
    return namespace.equals("default") ? "" : " -n " + namespace;
  }

  private void advise(JsonNode state) {
    String id = text(state, "id") + namespaceOption(state);
    JsonNode members = state.path("members");
    if (Workflows.hasEnded(state) && !members.isEmpty()) {
      showMembers("Writes that no step shows:", members);
    } else if (needsPerson(state) && members.valueStream().anyMatch(WorkflowPrinter::isOpen)) {
      showMembers("Writes side by side:", members);
    }
    List<JsonNode> doubts = doubts(state);
    for (JsonNode doubt : doubts) {
      if (doubts.size() > 1) {
        terminal.line("");
        terminal.line(describe(doubt));
      }
      advise(state, id, doubt);
    }
    JsonNode waiting = state.path("waiting");
    switch (text(waiting, "for")) {
      case "approval" -> {
        if (waiting.has("approvers")) {
          terminal.line(
              "  Only a person in one of these groups may decide: " + waiting.get("approvers"));
        }
        if (waiting.has("barred")) {
          terminal.line("  Whoever started or resumed it may not: " + waiting.get("barred"));
        }
        terminal.line(
            "  forkline approve %s --step %s [--refuse]".formatted(id, text(waiting, "step")));
      }
      case "hold" ->
          terminal.line("  `forkline hold` lists the holds, and `forkline release` lifts one.");
      default -> {}
    }
  }

  private void advise(JsonNode state, String id, JsonNode doubt) {
    JsonNode write = writeOf(state, doubt);
    String needed = OutputCheck.describe(neededOutput(write));
    String resolve = "forkline resolve " + id + " " + optionsFor(doubt);
    terminal.line(
        doubt.has("shared_from")
            ? "For what was sent, see: forkline get "
                + text(doubt, "shared_from")
                + namespaceOption(state)
            : (doubt.has("restored") || doubt.has("may_repeat")
                    ? "This cluster would send: "
                    : "It was sent with: ")
                + doubt.path("args"));
    showWrite(write);
    terminal.line("Look at the tool to see whether the write took effect. Then one of:");
    terminal.line(
        "  "
            + resolve
            + (needed.isEmpty() ? " --applied [--output JSON]" : " --applied --output JSON"));
    terminal.line(
        "  "
            + resolve
            + " --not-applied"
            + (doubt.has("halted") ? "    # this workflow will not send it again" : ""));
    if (!needed.isEmpty()) {
      terminal.line(
          (write.has("needed_by_sharers")
                  ? "Runbooks that may share its key go on"
                  : "The runbook goes on")
              + " to read this of the output: "
              + needed);
    }
    if (doubt.has("restored")) {
      // Of an ended workflow, a cancel drops only a notice.
      if (!Workflows.hasEnded(state) || text(doubt, "step").startsWith(WriteId.NOTICE_PREFIX)) {
        terminal.line("  forkline cancel " + id + "    # if the old cluster has dealt with it");
      }
      terminal.line(
          "The old cluster may have sent other arguments. If it got no further, add --send-rest.");
    }
    if (!doubt.path("sender_stopped").asBoolean()) {
      terminal.line("Its worker might still send it.");
    }
  }

  /** Only a group lists writes that are still open. */
  private static boolean isOpen(JsonNode member) {
    return text(member, "status").matches("unsettled|in_doubt") && !member.has("carried_on");
  }

  private void showMembers(String heading, JsonNode members) {
    terminal.line(heading);
    for (JsonNode member : members) {
      String field = member.has("reason") ? "reason" : "error";
      String error = member.has(field) ? ": " + shorten(text(member, field)) : "";
      String wait = member.has("waits_for") ? ", waiting for a " + text(member, "waits_for") : "";
      terminal.line(
          "  "
              + placeOf(member)
              + ": "
              + (text(member, "status") + wait).replace('_', ' ')
              + error);
    }
  }

  private void showWrite(JsonNode next) {
    showFact("Tool", next.path("tool"));
    showFact("Sent at", next.path("sent_at"));
    showFact("Idempotency-Key", next.path("idempotency_key"));
    showFact("Shared key", next.path("shared_key"));
    if (next.has("items")) {
      terminal.line(
          "  Item: at index %d, of %s in all"
              .formatted(next.path("items_done").asInt(), text(next, "items")));
    }
  }

  private void showFact(String label, JsonNode value) {
    if (!value.isMissingNode()) {
      terminal.line("  " + label + ": " + value.asText());
    }
  }

  private static String text(JsonNode object, String field) {
    return object.path(field).asText("");
  }
}
