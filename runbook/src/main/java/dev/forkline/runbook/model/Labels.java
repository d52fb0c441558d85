package dev.forkline.runbook.model;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.json.JsonText;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The texts by which a runbook's workflows are found. They read only the input. */
public final class Labels {
  public static final int MAX_COUNT = 16;
  public static final int MAX_VALUE_CHARS = 256;

  /** A leader evaluates them at a stretch, so they have equal parts of a little work. */
  private static final long WORK = 256 << 10;

  private static final long WORK_PER_INPUT_BYTE = 16;
  private static final long MOST_WORK = 1 << 20;

  private final Map<String, Template> templates = new TreeMap<>();

  Labels(Field labels, Outline outline) {
    labels.members().forEach((name, label) -> templates.put(name, read(name, label, outline)));
    if (templates.size() > MAX_COUNT) {
      labels.reject("there are over " + MAX_COUNT + " labels.", "Remove some.");
    }
  }

  private static Template read(String name, Field label, Outline outline) {
    if (!Names.NAME.matcher(name).matches()) {
      label.reject(label.label() + " cannot name a label.", "Use the form " + Names.NAME + ".");
    }
    String text = label.text();
    Template template = outline.inputReader().value(label);
    if (text != null && template instanceof Template.Literal && !fits(text)) {
      if (HalfPairs.occurIn(text)) {
        label.reject(label.label() + " holds half a surrogate pair.", "Write the whole character.");
      } else {
        label.reject(
            label.label() + " has over " + MAX_VALUE_CHARS + " characters.", "Shorten it.");
      }
    }
    return template;
  }

  /** Whether a label may have this value. */
  public static boolean fits(String value) {
    return value.codePointCount(0, value.length()) <= MAX_VALUE_CHARS && !HalfPairs.occurIn(value);
  }

  public Set<String> names() {
    return Collections.unmodifiableSet(templates.keySet());
  }

  /** A runbook's labels for an input that it admits, without those that cannot be evaluated. */
  public static SortedMap<String, String> of(Runbook runbook, Json input) {
    Json whole = runbook.checkInput(input);
    Scope scope = runbook.firstScope("", 0, whole).in(Dialect.REVISED);
    long work = Math.min(WORK + WORK_PER_INPUT_BYTE * whole.size(), MOST_WORK);
    var values = new TreeMap<String, String>();
    runbook
        .labels()
        .templates
        .forEach(
            (name, template) -> {
              var ration = new WorkRation(work / runbook.labels().templates.size());
              ration
                  .feed(() -> evaluate(template, scope))
                  .filter(value -> fits(value) && !ration.hasRunOut())
                  .ifPresent(value -> values.put(name, value));
            });
    return values;
  }

  private static Optional<String> evaluate(Template template, Scope scope) {
    try {
      var bindings = new ScopeBindings(scope, scope.outline(), 0);
      // Elsewhere an input that is not given goes into a text as "null", which nobody looks for.
      if (template instanceof Template.Text text
          && text.expressions().stream().anyMatch(part -> part.evaluate(bindings).isNull())) {
        return Optional.empty();
      }
      JsonNode value = template.render(bindings);
      return value.isValueNode() && !value.isNull()
          ? Optional.of(JsonText.plain(value))
          : Optional.empty();
    } catch (ExpressionException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
