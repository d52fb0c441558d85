package dev.forkline.api.workflows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Definition;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Phase;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.expression.Trails;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What workflows go on to read of the output of a write in doubt, as JSON pointers. */
public final class NeededOutput {
  private record Keyed(Step step, KeyShape key) {
    String tool() {
      return requireNonNull(step.tool());
    }
  }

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
    return DoubtView.shownBy(found) instanceof Phase.Doubting;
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
    if (next == null) {
      return DoubtView.shownBy(found) instanceof Phase.Doubting(var step, _)
          ? ofSharers(found, step, catalog)
          : List.of();
    }
    if (found.progress().doubt() == null || in == null) {
      return List.of();
    }
    List<KeyShape> keys =
        next.write() != null
            ? Stream.ofNullable(next.write().sharedKey()).map(KeyShape::ofKey).toList()
            : keyedSteps(versions(in, found.submission().runbook()))
                .filter(own -> own.tool().equals(next.tool()))
                .filter(own -> own.step().id().equals(next.id()))
                .map(Keyed::key)
                .toList();
    return readBy(callers(in, next.tool()), next.tool(), keys)
        .filter(pointer -> !next.neededOutput().contains(pointer))
        .distinct()
        .sorted()
        .toList();
  }

  /** The same for a step that is not the next: it has carried on, or its workflow has ended. */
  static List<String> ofSharers(Reply.Found found, String step, CatalogState catalog) {
    Namespace in = catalog.namespaces().get(found.submission().key().namespace());
    return in == null
        ? List.of()
        : ofSharers(versions(in, found.submission().runbook()), step, tool -> callers(in, tool));
  }

  /**
   * The same from the definitions alone.
   *
   * @param own the versions that the step's runbook may have
   * @param callers gives the runbooks that call a tool
   */
  public static List<String> ofSharers(
      Stream<Json> own, String step, Function<String, Stream<Json>> callers) {
    return keyedSteps(own)
        .filter(keyed -> keyed.step().id().equals(step))
        .collect(groupingBy(Keyed::tool, mapping(Keyed::key, toList())))
        .entrySet()
        .stream()
        .flatMap(keys -> readBy(callers.apply(keys.getKey()), keys.getKey(), keys.getValue()))
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<String> readBy(Stream<Json> runbooks, String tool, List<KeyShape> keys) {
    return keys.isEmpty()
        ? Stream.empty()
        : keyedSteps(runbooks)
            .filter(other -> other.tool().equals(tool))
            .filter(other -> keys.stream().anyMatch(other.key()::mayEqual))
            .flatMap(other -> other.step().neededOutput(null).stream());
  }

  private static Stream<Json> callers(Namespace in, String tool) {
    return in.callersOf(tool).keySet().stream().flatMap(runbook -> versions(in, runbook));
  }

  /** Every one that is kept, since a workflow stays with its own. */
  private static Stream<Json> versions(Namespace in, String runbook) {
    return Stream.ofNullable(in.runbooks().get(runbook))
        .flatMap(entry -> entry.versions().stream())
        .map(Definition::source);
  }

  private static Stream<Keyed> keyedSteps(Stream<Json> runbooks) {
    return runbooks.flatMap(NeededOutput::keyedSteps);
  }

  private static Stream<Keyed> keyedSteps(Json runbook) {
    JsonNode written = runbook.tree().path("steps");
    if (written.valueStream().noneMatch(step -> step.has("idempotency_key"))) {
      return Stream.empty();
    }
    List<Step> steps;
    try {
      steps = Runbook.of(runbook).steps();
    } catch (IllegalArgumentException _) {
      return Stream.empty(); // It reads nothing, and a workflow that it has parked must be shown.
    }
    return steps.stream()
        .filter(step -> step.tool() != null && step.idempotencyWindowMillis() > 0)
        .map(
            step ->
                new Keyed(
                    step,
                    KeyShape.ofTemplate(
                        written.path(step.index()).path("idempotency_key").asText())));
  }
}
