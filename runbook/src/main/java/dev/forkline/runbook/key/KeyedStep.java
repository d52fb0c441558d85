package dev.forkline.runbook.key;

import static java.util.Objects.requireNonNull;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.layout.WrittenSteps;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import java.util.List;
import java.util.stream.Stream;

/** A step with an {@code idempotency_key}, whose workflows may come to share another's write. */
public record KeyedStep(Runbook runbook, Step step, KeyShape key) {
  /** Those of these runbooks. It can take long, since it may compile them. */
  public static Stream<KeyedStep> in(Stream<Json> runbooks) {
    return runbooks.flatMap(KeyedStep::in);
  }

  private static Stream<KeyedStep> in(Json source) {
    List<Field> written = WrittenSteps.of(source);
    if (written.stream().noneMatch(step -> step.node().has("idempotency_key"))) {
      return Stream.empty();
    }
    Runbook runbook;
    try {
      runbook = Runbook.of(source);
    } catch (IllegalArgumentException _) {
      return Stream.empty(); // It reads nothing, and a workflow that it has parked must be shown.
    }
    return runbook.steps().stream()
        .filter(step -> step.tool() != null && step.idempotencyWindowMillis() > 0)
        .map(
            step ->
                new KeyedStep(
                    runbook,
                    step,
                    KeyShape.ofTemplate(
                        written.get(step.index()).node().path("idempotency_key").asText())));
  }

  public String tool() {
    return requireNonNull(step.tool());
  }

  /** Keys are expressions, so it may if its own has the same text around them. */
  public boolean mayShare(String otherTool, List<KeyShape> keys) {
    return tool().equals(otherTool) && keys.stream().anyMatch(key::mayEqual);
  }
}
