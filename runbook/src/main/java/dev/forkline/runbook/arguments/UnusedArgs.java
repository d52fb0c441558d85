package dev.forkline.runbook.arguments;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WrittenNames;
import dev.forkline.runbook.json.JsonScan;
import dev.forkline.runbook.layout.StepList;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.model.Notice;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.RequestShape;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds arguments that a tool would drop: a filter that is never sent makes a read wrong, and a
 * DELETE too wide. A new definition is refused for one, and a stored one's step fails unsent.
 */
public final class UnusedArgs {
  private UnusedArgs() {}

  /** {@code runbook} must be valid. {@code tools} gives null for one that is not known. */
  public static List<Mistake> in(Json runbook, Function<String, @Nullable Tool> tools) {
    var mistakes = new ArrayList<Mistake>();
    for (WrittenCall written : callsOf(runbook, mistakes)) {
      Field call = written.field();
      Tool tool = tools.apply(call.get("tool").node().asText());
      if (tool != null && !tool.argsSent().isWhole()) {
        Field args = call.get("args");
        Template given = templateOf(args);
        check(args, WrittenNames.in(given), tool);
        WholeObjects.check(args, given, tool, written.list().inputs.names());
      }
    }
    return mistakes;
  }

  record WrittenCall(Field field, StepList list) {}

  /** The steps, their undos and hints, and the notices, any of which may name a tool. */
  static List<WrittenCall> callsOf(Json runbook, List<Mistake> mistakes) {
    Field root = Field.root(runbook.tree(), "a runbook", mistakes);
    int before = mistakes.size();
    var written = new WrittenSteps(root);
    mistakes.subList(before, mistakes.size()).clear(); // A stored input may have a flaw.
    var calls = new ArrayList<WrittenCall>();
    for (int index = 0; index < written.fields().size(); index++) {
      Field step = written.fields().get(index);
      StepList list = written.listOf(index);
      if (list.outwards().allMatch(each -> each.round <= 0)) {
        Stream.of(step, step.get("undo"), step.get("hint"), step.get("approval").get("notify"))
            .forEach(call -> calls.add(new WrittenCall(call, list)));
      }
    }
    Stream.of("on_failure", "on_doubt", "on_end")
        .forEach(notice -> calls.add(new WrittenCall(root.get(notice), written.top())));
    return calls;
  }

  /** A check that drops its filter would find another write. */
  public static void inCheck(Field args, Tool read) {
    if (!read.argsSent().isWhole()) {
      check(args, WrittenNames.in(templateOf(args)), read);
    }
  }

  static Template templateOf(Field args) {
    return new TemplateReader(List.of(Variable.values()), (_, _) -> {}).value(args.checked());
  }

  /**
   * Why a step's write must fail before its first attempt, or null. It must not lose an argument
   * that the definition used with which its workflow began, nor one that its step names. Of a whole
   * object it may leave out what is plainly spare.
   */
  public static @Nullable String ofWrite(
      Step step, Tool pinned, Tool current, Json args, Dialect dialect) {
    boolean revised = dialect != Dialect.ORIGINAL;
    boolean strict = revised && !current.ignoresSpareArgs() && mayBeMisnamed(current, args);
    String unused =
        firstDropped(
            current,
            args,
            name -> strict || uses(pinned, name) || (revised && isNamed(step, current, name)));
    return unused != null ? unused : firstUnsent(step, pinned, current, args, dialect);
  }

  /** The same for a notice, which is better sent with a spare argument than lost. */
  public static @Nullable String ofNotice(Tool tool, Json args) {
    if (!tool.deletes() || tool.ignoresSpareArgs()) {
      return null;
    }
    String unused = firstDropped(tool, args, _ -> true);
    return unused != null
        ? unused
        : firstUnsent(tool, args, MissingNode::getInstance, arg -> arg.mayBeMisnamed(tool));
  }

  /** Why a notice must not be begun, or null. Validation refuses each that can fail so. */
  public static @Nullable String misspeltIn(Notice notice, Tool tool, Json args, Dialect dialect) {
    return dialect == Dialect.ORIGINAL
        ? null
        : firstUnsent(
            tool,
            args,
            () -> WrittenNames.in(notice.argsTemplate()),
            arg -> arg.mayBeMisnamed(tool) && arg.isBesideAnOptionalPick(tool));
  }

  /** Whether a request reads a name that is not given, or can do too much harm to risk it. */
  private static boolean mayBeMisnamed(Tool tool, Json args) {
    return tool.deletes()
        || (!tool.argsSent().isWhole()
            && !JsonScan.keys(args.bytes(), /* withNulls= */ true)
                .containsAll(tool.argsSent().parts().keySet()));
  }

  private static boolean isNamed(Step step, Tool tool, String name) {
    return writtenIn(step).has(name) || usesNone(tool);
  }

  private static JsonNode writtenIn(Step step) {
    return WrittenNames.in(requireNonNull(step.call()).args());
  }

  /**
   * The same for a read, which may be given a whole object of which it needs a part. It must not
   * lose an argument that the definition used with which its workflow began, nor one that its step
   * names.
   */
  public static @Nullable String ofRead(
      Step step, Tool pinned, Tool current, Json args, Dialect dialect) {
    String stranded = RequestShape.whyStranded(current);
    if (stranded != null || (pinned.equals(current) && dialect == Dialect.ORIGINAL)) {
      return stranded;
    }
    String unused =
        firstDropped(
            current,
            args,
            name ->
                uses(pinned, name)
                    || (dialect != Dialect.ORIGINAL && isNamed(step, current, name)));
    return unused != null ? unused : firstUnsent(step, pinned, current, args, dialect);
  }

  /** Looks inside the arguments too, and at those that are used but not sent. */
  private static @Nullable String firstUnsent(
      Step step, Tool pinned, Tool current, Json args, Dialect dialect) {
    boolean write = current.effect() == ToolEffect.WRITE;
    return firstUnsent(
        current,
        args,
        () -> writtenIn(step),
        arg ->
            (arg.isIn(pinned.argsSent()) && (write || !current.names(arg.path())))
                || (dialect != Dialect.ORIGINAL && arg.mayBeMisnamed(current)));
  }

  private static @Nullable String firstUnsent(
      Tool tool, Json args, Supplier<JsonNode> written, Predicate<UnsentArg> matters) {
    if (tool.argsSent().isWhole()) {
      return null;
    }
    return UnsentArg.in(args.view(), written.get(), tool).stream()
        .filter(matters)
        .findFirst()
        .map(arg -> neverSends(tool, arg) + ", so the call was not made. " + fix(arg))
        .orElse(null);
  }

  private static @Nullable String firstDropped(Tool tool, Json args, Predicate<String> matters) {
    if (tool.argsUsed().isWhole()) {
      return null;
    }
    return JsonScan.keys(args.bytes(), /* withNulls= */ false).stream()
        .filter(name -> !uses(tool, name) && matters.test(name))
        .findFirst()
        .map(
            name ->
                never(tool)
                    + "the argument "
                    + Wording.quote(name)
                    + ", so the call was not made. "
                    + fix(tool, name))
        .orElse(null);
  }

  private static void check(Field args, JsonNode written, Tool tool) {
    if (written.isObject() && !written.isEmpty()) {
      written.forEachEntry(
          (name, _) -> {
            if (!uses(tool, name)) {
              Field arg = args.get(name);
              arg.reject(
                  never(tool) + "the argument " + arg.label() + ", so it would not be sent.",
                  fix(tool, name));
            }
          });
      checkUnsent(args, written, tool);
    } else if (args.node().asText().contains(Placeholders.OPEN) && usesNone(tool)) {
      args.reject(
          never(tool) + "its arguments, so they would not be sent.",
          "Remove them, or give the tool query: ${{ args }}.");
    }
  }

  private static void checkUnsent(Field args, JsonNode written, Tool tool) {
    for (UnsentArg arg : UnsentArg.in(written, written, tool)) {
      boolean unread = arg.path().size() > 1 && !arg.isIn(tool.argsUsed());
      if (uses(tool, arg.path().getFirst()) && (unread || arg.mayBeMisnamed(tool))) {
        Field field = args;
        for (String key : arg.path()) {
          field = field.get(key);
        }
        field.reject(neverSends(tool, arg) + ".", fix(arg));
      }
    }
  }

  private static String neverSends(Tool tool, UnsentArg arg) {
    return "the " + tool.endpoint().method() + " " + tool + " never sends the argument " + arg;
  }

  private static String fix(UnsentArg arg) {
    String use = "Remove it, or use it in the tool's path, query, headers or body.";
    String ask = arg.missing().stream().map(Wording::quote).collect(Collectors.joining(", "));
    return Wording.fix(
        arg.name(), arg.missing(), ask.isEmpty() ? use : use + " The tool asks for " + ask + ".");
  }

  private static boolean uses(Tool tool, String name) {
    return tool.argsUsed().part(name) != null || name.equals(tool.maxRatePer());
  }

  private static boolean usesNone(Tool tool) {
    return !tool.argsUsed().isWhole() && tool.argsUsed().parts().isEmpty();
  }

  private static String never(Tool tool) {
    return "the " + tool.endpoint().method() + " " + tool + " never uses ";
  }

  private static String fix(Tool tool, String name) {
    return Wording.fix(
        name,
        tool.argsUsed().parts().keySet(),
        "Remove it, or use it in the tool's path, query, headers or body.");
  }
}
