package dev.forkline.runbook.lint;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.layout.WrittenSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds a key, a label or a listed item that is written like the expression of an {@code if}, or
 * with another tool's placeholder. It would be plain text, so every workflow would have the same
 * one.
 */
public final class BareExpressions {
  private static final String PATH =
      "(?<![\\w.])(?<variable>inputs?|args|steps|workflow|item)(?:\\.\\??|\\[\\s*+\\??\\s*+['\"]?)(?<part>\\w++)";
  private static final Pattern ANY_PATH = Pattern.compile(PATH);
  private static final Pattern ONLY_A_PATH = Pattern.compile("[${ ]*+" + PATH + "\\S*+[ }]*+");
  private static final Pattern OTHER_PLACEHOLDER = Pattern.compile("\\$\\{|\\{\\{");
  private static final Pattern OPERAND =
      Pattern.compile("\\w\\(\\s*+(input|steps|workflow|item|index)\\s*+[,)]");
  private static final Pattern ITEM = Pattern.compile("^(?:item|index)$|[${](?:item|index)\\b");

  private final Set<String> ids;
  private final JsonNode declaredInputs;
  private final List<Mistake> mistakes = new ArrayList<>();

  private BareExpressions(List<Field> steps, JsonNode declaredInputs) {
    ids = steps.stream().map(step -> step.node().path("id").asText()).collect(Collectors.toSet());
    this.declaredInputs = declaredInputs;
  }

  /** {@code source} must be valid. */
  public static List<Mistake> in(Json source) {
    List<Field> steps = WrittenSteps.of(source);
    var search = new BareExpressions(steps, source.tree().path("inputs"));
    Field root = Field.root(source.tree(), "a runbook", new ArrayList<>());
    search.checkText(root.get("lock").get("key"), "a lock's key", "workflow", false);
    for (Field label : root.get("labels").members().values()) {
      if (!label.node().asText().equals("input")) {
        search.checkText(label, "a label", "workflow", false);
      }
    }
    for (Field step : steps) {
      search.checkText(
          step.get("idempotency_key"),
          "an idempotency_key",
          "write",
          step.get("for_each").present());
      if (step.node().path("for_each").isArray()) {
        search.checkItems(step.get("for_each"));
      }
    }
    return search.mistakes;
  }

  private void checkText(Field field, String what, String owner, boolean inLoop) {
    if (field.present()
        && Placeholders.in(field.node().asText()).pieces().stream()
            .anyMatch(text -> looksComputed(text.strip(), inLoop))) {
      reject(
          field, "outside ${{ }}, %s is plain text, the same for every %s.".formatted(what, owner));
    }
  }

  private boolean looksComputed(String text, boolean inLoop) {
    return text.equals("input")
        || OTHER_PLACEHOLDER.matcher(text).find()
        || OPERAND.matcher(text).find()
        || (inLoop && ITEM.matcher(text).find())
        || ANY_PATH.matcher(text).results().anyMatch(path -> couldBeRead(path, inLoop));
  }

  /** An item may be any text, such as a file's name, so it must be a path and no more. */
  private void checkItems(Field value) {
    if (value.node().isArray()) {
      value.items().forEach(this::checkItems);
    } else if (value.node().isObject()) {
      value.members().values().forEach(this::checkItems);
    } else if (!value.node().asText().contains(Placeholders.OPEN)) {
      Matcher path = ONLY_A_PATH.matcher(value.node().asText());
      if (path.matches()
          && !path.group("variable").equals("args")
          && couldBeRead(path, false)
          && !isUndeclaredInput(path)) {
        reject(value, "this item is plain text, though it looks like an expression.");
      }
    }
  }

  private boolean couldBeRead(MatchResult path, boolean inLoop) {
    String part = path.group("part");
    return switch (path.group("variable")) {
      case "steps" -> ids.contains(part);
      case "workflow" -> part.equals("id") || part.equals("started_at") || part.equals("url");
      case "item" -> inLoop;
      default -> true;
    };
  }

  private boolean isUndeclaredInput(MatchResult path) {
    return path.group("variable").startsWith("input")
        && !declaredInputs.isEmpty()
        && !declaredInputs.has(path.group("part"));
  }

  private void reject(Field field, String cause) {
    if (mistakes.size() < Limits.MAX_PROBLEMS) {
      mistakes.add(
          new Mistake(
              field.at(),
              cause,
              "Write a value as ${{ input.name }}, or such a text as ${{ 'input.name' }}."));
    }
  }
}
