package dev.forkline.runbook.model;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.scope.Formula;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one step of a runbook, and checks that its fields fit together. */
final class StepReader {
  static final List<String> FIELDS =
      List.of(
          "id",
          "description",
          "if",
          "tool",
          "args",
          "timeout",
          "retry_for",
          "for_each",
          "at_once",
          "until",
          "every",
          "for",
          "hint",
          "idempotency_key",
          "idempotency_window",
          "undo",
          "wait",
          "approval",
          "signal",
          "end",
          "output",
          "reason",
          "on_error",
          "on_item_error",
          "on_doubt");

  private final Field step;
  private final int index;
  private final Outline outline;
  private final BitSet reads = new BitSet();

  StepReader(Field step, int index, Outline outline) {
    this.step = step;
    this.index = index;
    this.outline = outline;
  }

  Step read() {
    step.object(FIELDS);
    step.get("description").text();
    Formula guard = outline.standpointOf(index).setting.guard();
    if (guard != null) {
      reads.or(guard.reads);
    }
    Expression condition = outline.reader(index, reads).expression(step.get("if"));
    int[] conditionReads = reads.stream().toArray();
    Action action = action();
    if (outline.isMember(index)) {
      checkMember(action);
    }
    Poll poll = poll();
    boolean optional = continuesAfter("on_error");
    boolean optionalItems = action instanceof Action.Call call && call.continuesPerItem();
    var rules =
        new Step.Rules(
            optional,
            "continue".equals(step.get("on_doubt").oneOf(List.of("wait", "continue"))),
            step.get("idempotency_window").positiveMillis(0),
            poll,
            new CallLimits.Declared(step, optional || optionalItems),
            Undo.read(step, index, outline, action),
            false,
            Hint.read(step, index, outline),
            false);
    return new Step(
        index, outline, condition, conditionReads, action, reads.stream().toArray(), rules);
  }

  /**
   * 0 if the step has no {@code at_once}. That is the default, since only the author knows whether
   * the order of the writes matters. Set it if not: side by side, six writes after a first one took
   * a third of the time. See journal/writes-side-by-side.md.
   */
  static int atOnce(Field step) {
    return step.get("at_once").integer(1, Limits.MAX_WRITES_AT_ONCE, 0);
  }

  private void checkMember(Action action) {
    if (!(action instanceof Action.Call call)) {
      step.reject("a member of a \"together\" must be a write.", "Move it out of the group.");
      return;
    }
    ToolEffect effect = outline.effectOf(call.tool());
    if (effect != null && effect != ToolEffect.WRITE) {
      step.get("tool")
          .reject(
              "a member of a \"together\" must be a write, and "
                  + Wording.quote(call.tool())
                  + " is a read.",
              "Move it out of the group. Reads run side by side anyway.");
    } else if (call.forEach() != null) {
      step.get("for_each")
          .reject(
              "a member of a \"together\" cannot have \"for_each\".",
              "Move it out of the group, and give it at_once.");
    }
  }

  private Action action() {
    List<String> kinds =
        Stream.of("tool", "wait", "approval", "signal", "end").filter(step.node()::has).toList();
    if (kinds.size() != 1 && step.node().isObject()) {
      step.reject(
          kinds.isEmpty() ? "\"tool\" is missing." : "it has " + String.join(" and ", kinds) + ".",
          "Give each step exactly one of tool, wait, approval, signal and end.");
    }
    if (!kinds.contains("end")) {
      step.forbid("means nothing without \"end\"", "output", "reason");
    }
    if (kinds.isEmpty() || kinds.contains("tool")) {
      return call();
    }
    step.forbid(
        "is only for a step that calls a tool",
        "args",
        "timeout",
        "retry_for",
        "for_each",
        "at_once",
        "until",
        "hint",
        "idempotency_key",
        "idempotency_window",
        "undo",
        "on_item_error",
        "on_doubt");
    return switch (kinds.getFirst()) {
      case "wait" -> pause(step.get("wait"));
      case "approval" -> approval(step.get("approval"));
      case "signal" -> signal(step.get("signal"));
      default -> end(step.get("end"));
    };
  }

  private Action end(Field end) {
    step.forbid("cannot go with \"end\"", "on_error");
    TemplateReader reader = outline.reader(index, reads);
    if ("failed".equals(end.oneOf(List.of("completed", "failed")))) {
      step.forbid("is for end: completed", "output");
      return new Action.Fail(text(step.required("reason", "Say why the workflow fails."), reader));
    }
    step.forbid("is for end: failed", "reason");
    return new Action.Finish(reader.value(step.get("output")));
  }

  private boolean continuesAfter(String field) {
    return "continue".equals(step.get(field).oneOf(List.of("fail", "continue")));
  }

  private Action call() {
    String tool = outline.tool(step.get("tool"));
    ToolEffect effect = outline.effectOf(tool);
    if (effect == ToolEffect.WRITE) {
      step.forbid(
          "would repeat the write " + Wording.quote(tool) + ", and is for reads only", "until");
      step.forbid("is for reads only, and " + Wording.quote(tool) + " is a write", "hint");
    } else if (effect != null) {
      step.forbid(
          "is for writes only, and " + Wording.quote(tool) + " is a read",
          "at_once",
          "idempotency_key",
          "idempotency_window",
          "undo",
          "on_doubt");
    }
    Field list = step.get("for_each");
    Template forEach = list.present() ? outline.reader(index, reads).expressionOrValue(list) : null;
    list.expect(
        !list.node().isObject(), "a list, or an expression that gives one", "Put it in [ ].");
    TemplateReader reader =
        forEach != null ? outline.itemReader(index, reads, forEach) : outline.reader(index, reads);
    if (!list.present()) {
      step.forbid("means nothing without \"for_each\"", "on_item_error", "at_once");
    }
    Template args = reader.object(step.get("args"));
    int mistakesBefore = step.mistakes().size();
    Template key = sharedKey(reader);
    String flaw = null;
    if (key != null
        && step.mistakes().size() == mistakesBefore
        && readsItem(args)
        && !readsItem(key)) {
      flaw =
          step.get("idempotency_key")
              .flaw(
                  "every item has the same \"idempotency_key\", so only the first would be sent.",
                  "Put ${{ item }}, or the part of it that names it, in the key.");
    }
    return new Action.Call(tool, forEach, args, key, continuesAfter("on_item_error"), flaw);
  }

  private static boolean readsItem(Template template) {
    return template
        .accesses()
        .anyMatch(it -> it.variable() == Variable.ITEM || it.variable() == Variable.INDEX);
  }

  private @Nullable Template sharedKey(TemplateReader reader) {
    Field key = step.get("idempotency_key");
    if (!key.present()) {
      step.forbid("means nothing without \"idempotency_key\"", "idempotency_window");
      return null;
    }
    if (!step.get("idempotency_window").present()) {
      key.reject(
          "a shared key needs an \"idempotency_window\".",
          "Say how long it holds, such as idempotency_window: 30m.");
    }
    return text(key, reader);
  }

  private Action pause(Field wait) {
    if (!wait.node().asText().contains(Placeholders.OPEN)) {
      wait.millis(0);
    }
    return new Action.Wait(outline.reader(index, reads).value(wait));
  }

  private static Action signal(Field signal) {
    if (!signal.node().isNull()) {
      signal.object(List.of("timeout"));
    }
    return new Action.Listen(signal.get("timeout").positiveMillis(0));
  }

  private Action approval(Field approval) {
    approval.object(List.of("message", "timeout", "approvers", "not_starter", "notify"));
    Field message = approval.required("message", "Say what is to be approved.");
    return new Action.Approval(
        text(message, outline.reader(index, reads)),
        approval.get("timeout").positiveMillis(0),
        ApprovalTerms.read(approval, outline, index, reads));
  }

  private static Template text(Field field, TemplateReader reader) {
    String text = field.text();
    if (text != null && text.isEmpty()) {
      field.reject(field.label() + " is empty.", "Fill it in.");
    }
    return reader.value(field);
  }

  private @Nullable Poll poll() {
    if (!step.get("until").present()) {
      step.forbid("means nothing without \"until\"", "every", "for");
      return null;
    }
    step.forbid("cannot go with \"until\"", "for_each");
    return new Poll(step, index, outline, reads);
  }
}
