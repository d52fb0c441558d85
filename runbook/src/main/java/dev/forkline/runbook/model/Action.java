package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Durations;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.KeyBindings;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.scope.ScopeBindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a step does when its condition holds. */
public sealed interface Action {
  /** Throws an {@link ExpressionException} if one of its fields cannot be evaluated. */
  Demand demand(ScopeBindings bindings);

  record Call(
      String tool,
      @Nullable Template forEach,
      Template args,
      @Nullable Template sharedKey,
      boolean continuesPerItem,
      @Nullable String flaw)
      implements Action {
    /** Those of its list and its arguments. */
    public Stream<Expression> expressions() {
      return Stream.of(forEach, args)
          .filter(Objects::nonNull)
          .flatMap(it -> it.expressions().stream());
    }

    /**
     * The same call, with blanks where its arguments read {@code workflow}. If its list reads that
     * too, a place in the list does not tell the item, so what reads the item must stay.
     */
    Call ofAnyRun() {
      boolean listVaries =
          forEach != null
              && forEach.expressions().stream().anyMatch(it -> reads(it, Variable.WORKFLOW));
      Template blanked =
          ArgsPattern.of(
              args,
              it -> reads(it, Variable.WORKFLOW) && !(listVaries && reads(it, Variable.ITEM)));
      return new Call(tool, forEach, blanked, sharedKey, continuesPerItem, flaw);
    }

    List<String> argsOfOneRun() {
      return membersOfOneRun(args).toList();
    }

    /** One that reads anything else as well tells calls apart, and is not among them. */
    private static Stream<String> membersOfOneRun(Template template) {
      if (!(template instanceof Template.Members(var members))) {
        return Stream.of();
      }
      return members.entrySet().stream()
          .flatMap(
              member ->
                  Stream.concat(
                      Stream.of(member.getKey()).filter(_ -> readsOnlyWorkflow(member.getValue())),
                      membersOfOneRun(member.getValue()).map(it -> member.getKey() + "." + it)));
    }

    private static boolean readsOnlyWorkflow(Template template) {
      return template
          .accesses()
          .map(AccessPath::variable)
          .distinct()
          .toList()
          .equals(List.of(Variable.WORKFLOW));
    }

    private static boolean reads(Expression expression, Variable variable) {
      return expression.accesses().stream().anyMatch(access -> access.variable() == variable);
    }

    @Override
    public Demand demand(ScopeBindings bindings) {
      return demand(bindings, _ -> {});
    }

    Demand demand(ScopeBindings bindings, Consumer<JsonNode> onSingleArgs) {
      if (flaw != null && bindings.dialect() != Dialect.ORIGINAL) {
        throw new ExpressionException(flaw);
      }
      if (forEach == null) {
        JsonNode tree = Rendering.argsTree(args, bindings);
        onSingleArgs.accept(tree);
        return new Demand.Calls(List.of(invocation(tree, bindings)), false);
      }
      JsonNode items = forEach.render(bindings);
      if (!items.isArray()) {
        throw Rendering.wrongKind("for_each", "a list", items);
      }
      if (items.size() > Limits.MAX_FOR_EACH_ITEMS) {
        throw new ExpressionException(
            "\"for_each\" has "
                + items.size()
                + " items, and the limit is "
                + Limits.MAX_FOR_EACH_ITEMS);
      }
      return each(items, bindings);
    }

    private Demand each(JsonNode items, ScopeBindings bindings) {
      // Writing out an item's arguments takes far longer than its expressions' own cost says.
      WorkRation.spendHere(items.size() * WorkRation.ITEM);
      var invocations = new ArrayList<Invocation>(items.size());
      var roster = new ArrayList<ItemRows.Item>();
      long bytes = 0;
      for (int index = 0; index < items.size(); index++) {
        String error = null;
        try {
          invocations.add(invocation(bindings.with(items.get(index), index)));
          bytes += invocations.getLast().args().size();
        } catch (ExpressionException e) {
          if (!continuesPerItem || bindings.budget().isSpent()) {
            throw new ExpressionException("item " + index + ": " + e.getMessage());
          }
          error = e.getMessage();
        }
        if (continuesPerItem) {
          roster.add(
              new ItemRows.Item(Rendering.item(items.get(index), bindings.dialect()), error));
          bytes += roster.getLast().value().size();
        }
        if (bytes > Limits.MAX_FOR_EACH_BYTES) {
          throw new ExpressionException(
              "the items' arguments pass the limit of "
                  + Limits.MAX_FOR_EACH_BYTES
                  + " bytes in all");
        }
      }
      return new Demand.Calls(
          List.copyOf(invocations),
          true,
          continuesPerItem ? new ItemRows(List.copyOf(roster)) : null);
    }

    private Invocation invocation(ScopeBindings bindings) {
      return invocation(Rendering.argsTree(args, bindings), bindings);
    }

    private Invocation invocation(JsonNode tree, ScopeBindings bindings) {
      Json rendered = Rendering.args(tree, bindings.dialect());
      return new Invocation(
          rendered, sharedKey == null ? null : Action.sharedKey(sharedKey, bindings));
    }
  }

  record Wait(Template duration) implements Action {
    @Override
    public Demand demand(ScopeBindings bindings) {
      String text = Rendering.text("wait", duration.render(bindings), Limits.MAX_MESSAGE_CHARS);
      try {
        // A wait until a time that has passed is over.
        boolean past = text.startsWith("-");
        long millis = Durations.parseMillis(past ? text.substring(1) : text);
        return new Demand.Wait(past ? 0 : millis);
      } catch (IllegalArgumentException e) {
        throw new ExpressionException("\"wait\": " + e.getMessage());
      }
    }
  }

  record Approval(Template message, long timeoutMillis, ApprovalTerms terms) implements Action {
    @Override
    public Demand demand(ScopeBindings bindings) {
      return new Demand.Approval(
          Rendering.text("message", message.render(bindings), Limits.MAX_MESSAGE_CHARS),
          timeoutMillis);
    }
  }

  record Listen(long timeoutMillis) implements Action {
    @Override
    public Demand demand(ScopeBindings bindings) {
      return new Demand.Listen(timeoutMillis);
    }
  }

  /** Ends the workflow as completed. */
  record Finish(Template output) implements Action {
    @Override
    public Demand demand(ScopeBindings bindings) {
      return new Demand.Finish(Rendering.output(output, bindings));
    }
  }

  /** Ends the workflow as failed. */
  record Fail(Template reason) implements Action {
    @Override
    public Demand demand(ScopeBindings bindings) {
      return new Demand.Invalid(
          Rendering.text("reason", reason.render(bindings), Limits.MAX_MESSAGE_CHARS));
    }
  }

  /**
   * A key outlives workflows, so all spell it in the revised dialect, and one of the original does
   * if it can.
   */
  private static String sharedKey(Template key, ScopeBindings bindings) {
    if (bindings.dialect() != Dialect.ORIGINAL) {
      return spell(key, bindings.in(Dialect.REVISED));
    }
    try {
      return spell(key, bindings.in(Dialect.REVISED));
    } catch (ExpressionException e) {
      return spell(key, bindings);
    }
  }

  private static String spell(Template key, Bindings bindings) {
    return Rendering.text(
        "idempotency_key", key.render(new KeyBindings(bindings)), Limits.MAX_SHARED_KEY_CHARS);
  }
}
