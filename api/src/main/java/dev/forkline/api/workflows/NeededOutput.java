package dev.forkline.api.workflows;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.expression.Trails;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What workflows go on to read of the output of a write in doubt, as JSON pointers. */
public final class NeededOutput {
  private record Keyed(Step step, KeyShape key) {}

  private NeededOutput() {}

  /** Those that the output lacks. A null output lacks even itself: it reads as a skipped step. */
  public static List<String> missing(Stream<String> pointers, JsonNode output) {
    return pointers
        .filter(each -> output.isNull() || !has(output, JsonPointer.compile(each)))
        .toList();
  }

  private static boolean has(JsonNode value, JsonPointer pointer) {
    if (pointer.matches() || value.isMissingNode()) {
      return !value.isMissingNode();
    }
    String key = pointer.getMatchingProperty();
    if (key.equals(Trails.EACH) && !value.has(key)) {
      return value.isContainerNode() && value.valueStream().allMatch(it -> has(it, pointer.tail()));
    }
    return has(
        value.isArray() ? value.path(pointer.getMatchingIndex()) : value.path(key), pointer.tail());
  }

  public static String describe(List<String> pointers) {
    return pointers.stream()
        .map(pointer -> pointer.isEmpty() ? "the output itself" : pointer)
        .collect(Collectors.joining(", "));
  }

  static boolean isAskedFor(Reply.Found found) {
    return found.progress().doubt() != null && found.remarks().next() != null;
  }

  /** What the workflow itself reads. */
  static List<String> own(Reply.Found found) {
    NextStep next = found.remarks().next();
    return next == null ? List.of() : next.neededOutput();
  }

  /**
   * What else is read by runbooks that may share the write's key, now or later in its window. Keys
   * are expressions, so any step may whose key for this tool has the same text around them. It can
   * take long.
   */
  static List<String> ofSharers(Reply.Found found, CatalogState catalog) {
    NextStep next = found.remarks().next();

    Namespace in = catalog.namespaces().get(found.submission().key().namespace());
    if (next == null || found.progress().doubt() == null || in == null) {
      return List.of();
    }
    List<KeyShape> keys =
        next.write() != null
            ? Stream.ofNullable(next.write().sharedKey()).map(KeyShape::ofKey).toList()
            : keyedSteps(in, found.submission().runbook(), next.tool())
                .filter(own -> own.step().id().equals(next.id()))
                .map(Keyed::key)
                .toList();
    if (keys.isEmpty()) {
      return List.of();
    }
    return in.callersOf(next.tool()).keySet().stream()
        .flatMap(runbook -> keyedSteps(in, runbook, next.tool()))
        .filter(other -> keys.stream().anyMatch(other.key()::mayEqual))
        .map(Keyed::step)
        .flatMap(step -> step.neededOutput(null).stream())
        .filter(pointer -> !next.neededOutput().contains(pointer))
        .distinct()
        .sorted()
        .toList();
  }

  /** In every version that is kept, since a workflow stays with its own. */
  private static Stream<Keyed> keyedSteps(Namespace in, String runbook, String tool) {
    return Stream.ofNullable(in.runbooks().get(runbook))
        .flatMap(entry -> entry.versions().stream())
        .flatMap(version -> keyedSteps(version.source(), tool));
  }

  private static Stream<Keyed> keyedSteps(Json runbook, String tool) {
    JsonNode written = runbook.tree().path("steps");
    return Runbook.of(runbook).steps().stream()
        .filter(step -> tool.equals(step.tool()) && step.idempotencyWindowMillis() > 0)
        .map(
            step ->
                new Keyed(
                    step,
                    KeyShape.ofTemplate(
                        written.path(step.index()).path("idempotency_key").asText())));
  }
}
