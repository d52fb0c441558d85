package dev.forkline.runbook.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Trails;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The write that takes back a step's write, or each of its items. */
public final class Undo {
  /** Comes before its step's id, wherever a call is named. No step id has a colon. */
  public static final String PREFIX = "undo:";

  static final List<String> FIELDS = List.of("tool", "args");

  /** A workflow keeps what it has worked out ahead, and may wait for days at a doubt. */
  private static final int MAX_BYTES_AHEAD = 256 << 10;

  /**
   * One write to undo.
   *
   * @param index its place in the list of a {@code for_each}
   */
  public record Due(@Nullable Integer index, Evaluated args) {}

  /**
   * What the entry of a {@code for_each} says of its writes.
   *
   * @param gaps the places at which {@code outputs} has null for an item that was not applied
   */
  public record ListEntry(Json args, Json outputs, List<Integer> gaps) {}

  private final Outline outline;
  private final Action.Call undone;
  private final Template args;
  private final Step step;

  private Undo(Field field, int index, Outline outline, Action.Call undone) {
    this.outline = outline;
    this.undone = undone;
    Field name = field.required("tool", "Name the write tool that takes the step back.");
    String tool = outline.tool(name);
    ToolEffect effect = outline.effectOf(tool);
    if (effect != null && effect != ToolEffect.WRITE) {
      name.reject(
          "an undo is a write, but " + Wording.quote(tool) + " is a read.", "Name a write tool.");
    }
    Template list = undone.forEach();
    var reads = new BitSet();
    TemplateReader reader =
        list == null
            ? outline.reader(index, reads, Variable.OUTPUT)
            : outline.itemReader(index, reads, list, Variable.OUTPUT);
    args = reader.object(field.get("args"));
    step =
        Step.ofUndo(
            index,
            outline,
            callFor(tool, null),
            reads.stream().toArray(),
            new CallLimits.Declared(field, false));
  }

  static @Nullable Undo read(Field step, int index, Outline outline, Action action) {
    Field field = step.get("undo");
    if (!(action instanceof Action.Call call) || !field.object(FIELDS)) {
      return null;
    }
    if (call.sharedKey() != null) {
      field.reject(
          "\"undo\" cannot go with \"idempotency_key\", since other workflows may rest on that write.",
          "Remove one of them.");
    }
    if (step.node().path("on_doubt").asText().equals("continue")) {
      field.reject(
          "\"undo\" cannot go with on_doubt: continue, since nobody would know whether to undo it.",
          "Remove one of them.");
    }
    return new Undo(field, index, outline, call);
  }

  /** A workflow's progress lists all its undos, and must fit one entry of the log. */
  static void checkCount(List<Field> steps) {
    steps.stream()
        .filter(it -> it.node().has("undo") && it.node().has("for_each"))
        .skip(Limits.MAX_LISTS_WITH_UNDO)
        .findFirst()
        .ifPresent(
            it ->
                it.get("undo")
                    .reject(
                        "at most "
                            + Limits.MAX_LISTS_WITH_UNDO
                            + " steps may have both for_each and undo.",
                        "Split the runbook."));
  }

  private Action.Call callFor(String tool, @Nullable Template list) {
    return new Action.Call(tool, list, args, null, false, null);
  }

  /** As one call for each of its step's items. */
  public Action.Call call() {
    return callFor(requireNonNull(step.tool()), undone.forEach());
  }

  /**
   * Stands for it wherever a write has a step. It has its step's index, and is in no runbook's
   * list.
   */
  public Step step() {
    return step;
  }

  /** For a step with no {@code for_each}, whose write gave this output. */
  public Due ofWrite(Scope scope, Json output) {
    return new Due(null, evaluate(() -> new WithOutput(bindings(scope), parse(output))));
  }

  /**
   * For the applied items below an index, last first. It may stop early, and is empty only if none
   * is left.
   *
   * @throws ExpressionException only if this thread's {@link WorkRation} has run out
   */
  public List<Due> ofItems(Scope scope, ListEntry entry, int below) {
    JsonNode outputs = parse(entry.outputs());
    Supplier<JsonNode> items = Suppliers.memoize(() -> list(scope));
    Supplier<JsonNode> sent = Suppliers.memoize(() -> parse(entry.args()));
    boolean lossy = readsOutput() && entry.outputs().size() > Limits.MAX_FOR_EACH_BYTES;
    var due = new ArrayList<Due>();
    long bytes = 0;
    for (int place = Math.min(below, outputs.size()) - 1;
        place >= 0 && bytes < MAX_BYTES_AHEAD;
        place--) {
      int index = place;
      JsonNode reply = entry.gaps().contains(index) ? null : replyIn(outputs.get(index));
      if (reply != null) {
        Evaluated call =
            lossy && reply.isNull()
                ? Evaluated.failed(
                    "its write's reply was not kept, since the replies were too large together")
                : evaluate(
                    () -> new WithOutput(forItem(scope, items.get(), sent.get(), index), reply));
        due.add(new Due(index, call));
        bytes += call.value() == null ? MAX_BYTES_AHEAD : call.value().size();
      }
    }
    return due;
  }

  /** Null unless the item was applied. */
  private @Nullable JsonNode replyIn(JsonNode row) {
    if (!undone.continuesPerItem()) {
      return row;
    }
    return row.path("status").asText().equals("completed") ? row.get("output") : null;
  }

  private JsonNode list(Scope scope) {
    return requireNonNull(undone.forEach()).render(bindings(scope));
  }

  /** Another release may read the list otherwise, and must not undo an item that was never sent. */
  private ScopeBindings forItem(Scope scope, JsonNode items, JsonNode sent, int index) {
    ScopeBindings values = bindings(scope).with(items.path(index), index);
    if (!items.has(index)
        || !sent.has(index)
        || !Rendering.args(Rendering.argsTree(undone.args(), values), values.dialect())
            .sameValue(Json.inOrder(sent.get(index)))) {
      throw new ExpressionException("its list no longer has the item that was sent");
    }
    return bindings(scope).with(items.get(index), index);
  }

  private ScopeBindings bindings(Scope scope) {
    return new ScopeBindings(scope, outline, step.index());
  }

  private Evaluated evaluate(Supplier<Bindings> given) {
    return Rendering.attempt(
        () -> {
          Bindings values = given.get();
          return Rendering.args(Rendering.argsTree(args, values), values.dialect());
        });
  }

  private static JsonNode parse(Json value) {
    WorkRation.spendHere(value.size());
    return Usage.whole().read(value.bytes());
  }

  boolean readsOutput() {
    return readsOutput(args);
  }

  private static boolean readsOutput(Template template) {
    return template.accesses().anyMatch(it -> it.variable() == Variable.OUTPUT);
  }

  /** The paths that it selects of its write's reply. The empty one is the reply itself. */
  Stream<List<String>> selected() {
    return readsOutput()
        ? Stream.concat(Stream.of(List.of()), Trails.ofOutput(args.expressions()).stream())
        : Stream.empty();
  }

  /**
   * Why this reply of the write at {@code row} would make it fail, or null. {@code objection} says
   * why its tool could not take the arguments.
   */
  public @Nullable String failureWith(
      Scope scope, int row, Json reply, Function<Json, @Nullable String> objection) {
    if (!readsOutput()) {
      return null;
    }
    try {
      ScopeBindings rest =
          undone.forEach() == null
              ? bindings(scope)
              : bindings(scope).with(list(scope).path(row), row);
      var values = new WithOutput(rest, parse(reply));
      leavesOf(args).filter(Undo::readsOutput).forEach(leaf -> leaf.render(values));
      Evaluated whole = evaluate(() -> values);
      if (whole.value() != null) {
        return objection.apply(whole.value());
      }
      // Any other part fails whatever the reply is.
      return args instanceof Template.Value ? whole.error() : null;
    } catch (ExpressionException e) {
      return e.getMessage();
    }
  }

  private static Stream<Template> leavesOf(Template template) {
    return switch (template) {
      case Template.Members(var members) -> members.values().stream().flatMap(Undo::leavesOf);
      case Template.Items(var items) -> items.stream().flatMap(Undo::leavesOf);
      default -> Stream.of(template);
    };
  }

  /** What its step could read, and its write's reply. */
  private record WithOutput(ScopeBindings rest, JsonNode output) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      return variable == Variable.OUTPUT ? output : rest.get(variable);
    }

    @Override
    public @Nullable JsonNode member(Variable variable, String key) {
      return rest.member(variable, key);
    }

    @Override
    public JsonNode follow(AccessPath access) {
      return access.variable() == Variable.OUTPUT
          ? Bindings.super.follow(access)
          : rest.follow(access);
    }

    @Override
    public Dialect dialect() {
      return rest.dialect();
    }

    @Override
    public boolean quotesMask(AccessPath access) {
      return rest.quotesMask(access);
    }

    @Override
    public Budget budget() {
      return rest.budget();
    }
  }
}
