package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.expression.Bindings;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.KeyBindings;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.layout.Inputs;
import dev.forkline.runbook.layout.InvalidInputException;
import dev.forkline.runbook.scope.Outline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets one workflow of a namespace at a time hold a key. */
public final class RunbookLock {
  /** A leader works the key out before it takes the submission, so that cannot be put aside. */
  private static final long MAX_WORK = 1 << 20;

  private final Inputs inputs;
  private final Template key;
  private final boolean skips;

  private RunbookLock(Field lock, Outline outline, Inputs inputs) {
    this.inputs = inputs;
    Field text = lock.required("key", "Say what only one workflow at a time may work on.");
    if ("".equals(text.text())) {
      text.reject(text.label() + " is empty.", "Fill it in.");
    }
    key = outline.inputReader().value(text);
    skips = "skip".equals(lock.get("if_busy").oneOf(List.of("wait", "skip")));
  }

  static @Nullable RunbookLock read(
      Field runbook, List<Field> steps, Outline outline, Inputs inputs) {
    Field lock = runbook.get("lock");
    if (!lock.object(List.of("key", "if_busy"))) {
      return null;
    }
    if (!runbook.node().path("prepare").asText().equals("false")) {
      runbook.forbid(
          "cannot go with \"lock\", since no call leaves before the lock is won", "prepare");
    }
    for (Field step : steps) {
      if (step.node().path("on_doubt").asText().equals("continue")) {
        step.get("on_doubt")
            .reject(
                "on_doubt: continue cannot go with \"lock\", since that write could arrive under the next holder.",
                "Remove one of them.");
      }
    }
    return new RunbookLock(lock, outline, inputs);
  }

  /** Whether a workflow that finds it held completes at once, with no steps. */
  public boolean skips() {
    return skips;
  }

  /**
   * The key of a workflow with this input.
   *
   * @throws InvalidInputException if it cannot be evaluated
   */
  public String keyFor(Json input) {
    JsonNode given =
        key.usage(Variable.INPUT).read(inputs.apply(input, Dialect.REVISED, true).bytes());
    var values =
        new KeyBindings(
            Bindings.of(Dialect.REVISED, _ -> inputs.withNullsForAbsent(given, Dialect.REVISED)));
    var ration = new WorkRation(MAX_WORK);
    try {
      String text =
          ration.feed(() -> Rendering.text("key", key.render(values), Limits.MAX_LOCK_KEY_CHARS));
      if (HalfPairs.occurIn(text)) {
        // Once it was stored, it would be another key.
        throw new ExpressionException("it holds half a surrogate pair");
      }
      return text;
    } catch (ExpressionException e) {
      throw new InvalidInputException(
          "The key of its lock cannot be evaluated: "
              + (ration.hasRunOut() ? "it takes too much work" : e.getMessage())
              + ".");
    }
  }
}
