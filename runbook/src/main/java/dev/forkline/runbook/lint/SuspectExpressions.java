package dev.forkline.runbook.lint;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.RiskyComparisons;
import dev.forkline.runbook.expression.RiskyComparisons.Known;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the expressions of a valid definition that some values would make fail, or that are never
 * evaluated.
 */
public final class SuspectExpressions {
  /** Paths that start with the document's kind. */
  private static final Pattern BARE =
      Pattern.compile(
          "runbook(/steps/\\d+)+(/together/\\d+)?/(if|while|for_each|until)|tool/(output|outcome|pages/next|job/(id|done|failed))");

  /** No placeholder is filled in under these. */
  private static final Pattern PLAIN =
      Pattern.compile("[a-z]+(/(steps|together)/\\d+)*/description|runbook/inputs");

  /** A fixed text works in these too, so nothing would show that it was meant as an expression. */
  private static final Pattern NAMING =
      Pattern.compile("runbook(/lock/key|/labels/[^/]+|(/(steps|together)/\\d+)+/idempotency_key)");

  private static final Pattern ACCESS =
      Pattern.compile("(?<![\\w.-])(input|steps|workflow|item)[.\\[]");

  private final JsonNode document;

  private SuspectExpressions(JsonNode document) {
    this.document = document;
  }

  /** They are no mistakes, and refuse nothing. */
  public static List<Mistake> in(JsonNode document) {
    var found = new ArrayList<Mistake>();
    new SuspectExpressions(document).visit(Field.root(document, "a document", found));
    return found;
  }

  private void visit(Field field) {
    String path = document.path("kind").asText() + field.at();
    JsonNode node = field.node();
    if (PLAIN.matcher(path).matches()) {
      return;
    }
    if (node.isObject()) {
      field.members().values().forEach(this::visit);
    } else if (node.isArray()) {
      field.items().forEach(this::visit);
    } else if (node.isTextual()) {
      String text = node.textValue();
      if (NAMING.matcher(path).matches()
          && !text.contains(Placeholders.OPEN)
          && ACCESS.matcher(text).find()) {
        field.reject(
            field.label() + " is a fixed text, and so the same for every workflow.",
            "Put an expression in ${{ }}.");
      }
      boolean bare = BARE.matcher(path).matches() && !text.strip().startsWith(Placeholders.OPEN);
      (bare ? List.of(text) : Placeholders.sourcesIn(text)).forEach(each -> check(each, field));
    }
  }

  private void check(String source, Field field) {
    try {
      for (RiskyComparisons.Risk risk : RiskyComparisons.in(source, this::known)) {
        field.reject(Expression.compile(source) + " " + risk.cause, risk.fix);
      }
    } catch (ExpressionException e) {
      // The document is valid, so this text is not one that is evaluated.
    }
  }

  private Known known(AccessPath path) {
    return switch (path.variable()) {
      case STATUS, INDEX -> Known.INTEGER;
      case HEADERS -> Known.TEXT;
      case WORKFLOW, FAILURE -> Known.OTHER;
      case INPUT ->
          path.hops().size() == 1 ? knownOfInput(path.hops().getFirst().key()) : Known.NOTHING;
      default -> Known.NOTHING;
    };
  }

  private Known knownOfInput(String name) {
    JsonNode input = document.path("inputs").path(name);
    return switch ((input.isObject() ? input.path("type") : input).asText()) {
      case "integer" -> Known.INTEGER;
      case "number" -> Known.NUMBER;
      case "string" -> Known.TEXT;
      case "boolean" -> Known.OTHER;
      default -> Known.NOTHING;
    };
  }
}
