package dev.forkline.runbook.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.runbook.expression.AccessPath;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Placeholders;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions in a document's fields, checking and recording what each one reads. */
public final class TemplateReader {
  private static final Template NOTHING = new Template.Literal(NullNode.getInstance());
  private static final Pattern CURLY_QUOTE = Pattern.compile("[‘’“”„]");

  private final List<Variable> allowed;
  private final Function<String, Expression> compiler;
  private final BiConsumer<AccessPath, Field> onAccess;
  private final List<AccessPath> accesses = new ArrayList<>();
  private final List<Expression> expressions = new ArrayList<>();

  /** {@code onAccess} sees each access to an allowed variable, and may reject its field. */
  public TemplateReader(List<Variable> allowed, BiConsumer<AccessPath, Field> onAccess) {
    // A method reference would load CEL, which a worker with plain tools lacks.
    this(allowed, source -> Expression.compile(source), onAccess);
  }

  public TemplateReader(
      List<Variable> allowed,
      Function<String, Expression> compiler,
      BiConsumer<AccessPath, Field> onAccess) {
    this.compiler = compiler;
    this.allowed = allowed;
    this.onAccess = onAccess;
  }

  /** What the fields read so far use of a variable, or null if they do not use it. */
  public @Nullable Usage usage(Variable variable) {
    return accesses.stream()
        .filter(each -> each.variable() == variable)
        .map(AccessPath::usage)
        .reduce(Usage::and)
        .orElse(null);
  }

  /** Those of the fields read so far. */
  public List<Expression> expressions() {
    return expressions;
  }

  /** Any value, with placeholders in its strings. An absent field reads as null. */
  public Template value(Field field) {
    JsonNode node = field.node();
    if (node.isObject()) {
      var members = new LinkedHashMap<String, Template>();
      field
          .members()
          .forEach(
              (key, member) -> {
                if (key.contains(Placeholders.OPEN)) {
                  member.reject(
                      "a key cannot hold an expression.",
                      "Make the whole object one expression: ${{ {key: value} }}.");
                }
                members.put(key, value(member));
              });
      return allLiteral(members.values())
          ? new Template.Literal(node)
          : new Template.Members(members);
    }
    if (node.isArray()) {
      List<Template> items = field.items().stream().map(this::value).toList();
      return allLiteral(items) ? new Template.Literal(node) : new Template.Items(items);
    }
    if (node.isTextual() && node.textValue().contains(Placeholders.OPEN)) {
      return placeholders(field);
    }
    return field.present() ? new Template.Literal(node) : NOTHING;
  }

  /** An object, or one expression that gives an object. An absent field reads as an empty one. */
  public Template object(Field field) {
    if (!field.present()) {
      return new Template.Literal(JsonNodeFactory.instance.objectNode());
    }
    int mistakesBefore = field.mistakes().size();
    Template template = value(field);
    if (field.mistakes().size() == mistakesBefore) {
      field.expect(
          field.node().isObject() || template instanceof Template.Value,
          "an object",
          "Write it as key: value pairs.");
    }
    return template;
  }

  /** A bare expression, or null if the field is absent. One placeholder around it is forgiven. */
  public @Nullable Expression expression(Field field) {
    JsonNode node = field.node();
    if (!field.expect(node.isTextual() || node.isBoolean(), "an expression", "Put it in quotes.")) {
      return null;
    }
    if (!node.asText().strip().startsWith(Placeholders.OPEN)) {
      return compile(node.asText(), true, field);
    }
    Placeholders parts = split(node.asText().strip(), field);
    boolean fits =
        parts != null
            && field.expect(parts.isOneValue(), "one expression", "Remove each ${{ and }}.");
    return fits ? compile(requireNonNull(parts).sources().getFirst(), true, field) : null;
  }

  /** A bare expression, as a template. */
  public Template bare(Field field) {
    Expression expression = expression(field);
    return expression == null ? NOTHING : new Template.Value(expression);
  }

  /** An object or a list with placeholders in it, or else a bare expression. */
  public Template expressionOrValue(Field field) {
    return field.node().isContainerNode() ? value(field) : bare(field);
  }

  private static boolean allLiteral(Collection<Template> templates) {
    return templates.stream().allMatch(Template.Literal.class::isInstance);
  }

  private Template placeholders(Field field) {
    Placeholders parts = split(field.node().textValue(), field);
    if (parts == null) {
      return NOTHING;
    }
    List<Expression> compiled =
        parts.sources().stream()
            .map(source -> compile(source, false, field))
            .filter(Objects::nonNull)
            .toList();
    if (compiled.size() < parts.sources().size()) {
      return NOTHING;
    }
    return parts.isOneValue()
        ? new Template.Value(compiled.getFirst())
        : new Template.Text(parts.pieces(), compiled);
  }

  private static @Nullable Placeholders split(String text, Field field) {
    try {
      return Placeholders.in(text);
    } catch (ExpressionException e) {
      field.reject(
          e.getMessage() + ".", "Close it, or write ${{ '${{' }} for those characters themselves.");
      return null;
    }
  }

  private @Nullable Expression compile(String source, boolean bare, Field field) {
    try {
      Expression expression = compiler.apply(source);
      expressions.add(expression);
      for (AccessPath access : expression.accesses()) {
        if (allowed.contains(access.variable())) {
          accesses.add(access);
          onAccess.accept(access, field);
        } else {
          field.reject(
              expression
                  + " reads \""
                  + access.variable().word()
                  + "\", which does not exist here.",
              choices());
        }
      }
      return ExpressionTraps.checked(expression, bare, field);
    } catch (ExpressionException e) {
      field.reject(e.getMessage() + ".", fix(source, e.getMessage()));
      return null;
    }
  }

  private String fix(String source, String cause) {
    if (CURLY_QUOTE.matcher(source).find()) {
      return "Change its curly quotes to straight ones.";
    }
    if (source.contains("\u00a0")) {
      return "Change its non-breaking spaces to plain ones.";
    }
    return cause.contains("undeclared reference")
        ? choices() + " Text goes in quotes."
        : "Correct the expression.";
  }

  private String choices() {
    return "Here it can read "
        + allowed.stream().map(Variable::word).collect(Collectors.joining(", "))
        + ".";
  }
}
