package dev.forkline.runbook;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One thing that a step asks of one earlier step's output: a test of it, or a value in it. */
public final class Use {
  /** How many steps ahead of the turn guesses go. Any step further back is confirmed by then. */
  public static final int REACH = 32;

  private final Outline outline;
  private final int step;
  private final Expression question;
  private final boolean inCondition;
  private final @Nullable String argument;

  private Use(
      Outline outline,
      int step,
      Expression question,
      boolean inCondition,
      @Nullable String argument) {
    this.outline = outline;
    this.step = step;
    this.question = question;
    this.inCondition = inCondition;
    this.argument = argument;
  }

  /** Those of the step at {@code position}. Its shared key and its {@code until} are left out. */
  static List<Use> all(
      Outline outline, int position, @Nullable Expression condition, Action action) {
    var uses = new ArrayList<Use>();
    if (condition != null) {
      uses.addAll(in(new Template.Value(condition), outline, position, true, null));
    }
    if (action instanceof Action.Call call) {
      if (call.forEach() != null) {
        uses.addAll(in(call.forEach(), outline, position, false, null));
      }
      if (call.args() instanceof Template.Members(var members)) {
        // Sorted, so that what was learnt of a step outlasts a change of their order.
        new TreeMap<>(members)
            .forEach((name, value) -> uses.addAll(in(value, outline, position, false, name)));
      } else {
        uses.addAll(in(call.args(), outline, position, false, null));
      }
    }
    return List.copyOf(uses);
  }

  private static List<Use> in(
      Template template,
      Outline outline,
      int position,
      boolean inCondition,
      @Nullable String argument) {
    var uses = new ArrayList<Use>();
    boolean computed = false;
    for (Expression question :
        template.expressions().stream().flatMap(each -> Questions.in(each).stream()).toList()) {
      String id = stepAccesses(question).findFirst().orElseThrow().member();
      if (id == null) {
        computed = true;
      } else {
        uses.add(new Use(outline, outline.indexOf(id), question, inCondition, argument));
      }
    }
    // A computed id may be that of any earlier step.
    for (int step = Math.max(0, position - REACH); computed && step < position; step++) {
      uses.add(
          new Use(
              outline, step, Questions.wholeOf(outline.ids().get(step)), inCondition, argument));
    }
    return uses;
  }

  private static Stream<AccessPath> stepAccesses(Expression question) {
    return question.accesses().stream().filter(access -> access.variable() == Variable.STEPS);
  }

  /** The earlier step that is asked. */
  public int step() {
    return step;
  }

  /** The same text is the same question, in any step or version of the runbook. */
  public String text() {
    return question.source();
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
    Usage ofSteps = stepAccesses(question).map(AccessPath::usage).reduce(Usage::and).orElseThrow();
    return requireNonNull(ofSteps.part(outline.ids().get(step)));
  }

  /** Its answer if its step has this view, or a missing node if it has none. */
  public JsonNode answer(Scope scope, JsonNode view) {
    try {
      return Masks.omit(
          question.evaluate(new OneView(new ScopeBindings(scope, outline, step), view)));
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
    public boolean refusesMisreadings() {
      return rest.refusesMisreadings();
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
