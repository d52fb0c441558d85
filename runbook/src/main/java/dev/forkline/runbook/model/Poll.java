package dev.forkline.runbook.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Rendering;
import dev.forkline.runbook.document.TemplateReader;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.Variable;
import dev.forkline.runbook.json.Usage;
import dev.forkline.runbook.scope.Outline;
import dev.forkline.runbook.scope.Scope;
import dev.forkline.runbook.scope.ScopeBindings;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says to repeat a read until its output meets a condition. */
public final class Poll {
  private static final Json TRUE = Json.parse("true");
  private static final Json FALSE = Json.parse("false");

  private final Outline outline;
  private final int step;
  private final long everyMillis;
  private final long forMillis;
  private final @Nullable Expression until;
  private final Usage usage;

  Poll(Field field, int step, Outline outline, BitSet reads) {
    this.outline = outline;
    this.step = step;
    everyMillis = field.get("every").positiveMillis(10_000);
    forMillis = field.get("for").positiveMillis(300_000);
    TemplateReader reader = outline.reader(step, reads, Variable.OUTPUT);
    until = reader.expression(field.get("until"));
    usage = Objects.requireNonNullElse(reader.usage(Variable.OUTPUT), Usage.kind());
  }

  /** The pause between one reply and the next call. */
  public long everyMillis() {
    return everyMillis;
  }

  /** How long to go on before the step fails. */
  public long forMillis() {
    return forMillis;
  }

  public Expression until() {
    return requireNonNull(until);
  }

  /** Whether this output ends the polling: {@code true} or {@code false}. */
  public Evaluated done(Scope scope, Json output) {
    var bindings = new ScopeBindings(scope, outline, step);
    JsonNode view = output.view(usage);
    return Rendering.attempt(
        () -> Rendering.truth(until(), bindings.with(ScopeBindings.open(view))) ? TRUE : FALSE);
  }
}
