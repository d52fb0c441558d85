package dev.forkline.runbook.scope;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Budget;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Questions;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Masks;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One thing that a step asks of one earlier step's output: a test of it, or a value in it. */
public final class Use {
  /** How many steps ahead of the turn guesses go. Any step further back is confirmed by then. */
  public static final int REACH = 32;

  /** A question to one step. {@code answer} takes a scope and a view, and may throw. */
  record Asked(int step, String text, Usage usage, BiFunction<Scope, JsonNode, JsonNode> answer) {
    /** For one that names the step itself. */
    static Asked of(Expression question, int step, Outline outline) {
      Usage ofSteps =
          stepAccesses(question).map(AccessPath::usage).reduce(Usage::and).orElseThrow();
      return new Asked(
          step,
          question.source(),
          requireNonNull(ofSteps.part(outline.ids().get(step))),
          (scope, view) ->
              question.evaluate(new OneView(new ScopeBindings(scope, outline, step), view)));
    }
  }

  private final Asked asked;
  private final boolean inCondition;
  private final @Nullable String argument;

  private Use(Asked asked, boolean inCondition, @Nullable String argument) {
    this.asked = asked;
    this.inCondition = inCondition;
    this.argument = argument;
  }

  /**
   * Those of the step at {@code position}. Its shared key and its {@code until} are left out. One
   * that calls no tool has no {@code args}.
   */
  public static List<Use> all(
      Outline outline,
      int position,
      @Nullable Expression condition,
      @Nullable Template forEach,
      @Nullable Template args,
      boolean isHint) {
    var uses = new ArrayList<Use>();

    if (condition != null) {
      uses.addAll(in(new Template.Value(condition), outline, position, true, null));
    }
    if (args != null) {
      if (forEach != null) {
        uses.addAll(in(forEach, outline, position, false, null));
      }
      if (args instanceof Template.Members(var members)) {
        // Sorted, so that what was learnt of a step outlasts a change of their order.
        new TreeMap<>(members)
            .forEach((name, value) -> uses.addAll(in(value, outline, position, false, name)));
      } else {
        uses.addAll(in(args, outline, position, false, null));
      }
    }
    Formula guard = outline.standpointOf(position).setting.guard();
    if (guard != null && !isHint) {
      List<Integer> sources = uses.stream().map(Use::step).toList();
      List<Integer> tested = uses.stream().filter(Use::inCondition).map(Use::step).toList();
      BlockUses.ofGuard(guard, outline, position, sources, tested)
          .forEach(asked -> uses.add(new Use(asked, true, null)));
    }
    return List.copyOf(uses);
  }

  private static List<Use> in(
      Template template,
      Outline outline,
      int position,
      boolean inCondition,
      @Nullable String argument) {
    if (outline.hasBlocks()) {
      return BlockUses.of(
              new Rendered(template, outline.standpointOf(position), false),
              outline,
              position,
              null)
          .stream()
          .map(asked -> new Use(asked, inCondition, argument))
          .toList();
    }
    var uses = new ArrayList<Use>();
    boolean computed = false;
    for (Expression question :
        template.expressions().stream().flatMap(each -> Questions.in(each).stream()).toList()) {
      String id = stepAccesses(question).findFirst().orElseThrow().member();
      if (id == null) {
        computed = true;
      } else {
        uses.add(new Use(Asked.of(question, outline.indexOf(id), outline), inCondition, argument));
      }
    }
    // A computed id may be that of any earlier step.
    for (int step = Math.max(0, position - REACH); computed && step < position; step++) {
      uses.add(
          new Use(
              Asked.of(Questions.wholeOf(outline.ids().get(step)), step, outline),
              inCondition,
              argument));
    }
    return uses;
  }

  private static Stream<AccessPath> stepAccesses(Expression question) {
    return question.accesses().stream().filter(access -> access.variable() == Variable.STEPS);
  }

  /** The earlier step that is asked. */
  public int step() {
    return asked.step();
  }

  /** The same text is the same question, in any step or version of the runbook. */
  public String text() {
    return asked.text();
  }

  public boolean inCondition() {
    return inCondition;
  }

  /**
   * The argument that it stands in. Null in a condition, a list, or arguments that are one
   * expression.
   */
  public @Nullable String argument() {
    return argument;
  }

  /** Whether its answer may reach an argument that the asking step's tool marks never_guess. */
  public boolean feedsMarkedArgument(Tool tool) {
    Set<String> marked = tool.neverGuessArgs();
    // Any argument may take its value from the for_each list.
    return !inCondition && (argument == null ? !marked.isEmpty() : tool.marksArgument(argument));
  }

  /** What it reads of the output. */
  public Usage usage() {
    return asked.usage();
  }

  /** Its answer if its step has this view, or a missing node if it has none. */
  public JsonNode answer(Scope scope, JsonNode view) {
    try {
      return Masks.omit(asked.answer().apply(scope, view));
    } catch (ExpressionException e) {
      return MissingNode.getInstance();
    }
  }

  /** A question reads one step, by its id, and beside it at most the input. */
  private record OneView(ScopeBindings rest, JsonNode view) implements Bindings {
    @Override
    public JsonNode get(Variable variable) {
      return rest.get(variable);
    }

    @Override
    public @Nullable JsonNode member(Variable variable, String key) {
      return variable == Variable.STEPS ? ScopeBindings.open(view) : null;
    }

    @Override
    public Dialect dialect() {
      return rest.dialect();
    }

    @Override
    public Budget budget() {
      return rest.budget();
    }
  }

  @Override
  public String toString() {
    return text();
  }
}
