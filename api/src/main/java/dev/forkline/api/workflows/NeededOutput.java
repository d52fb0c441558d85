package dev.forkline.api.workflows;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Doubt;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.json.Usage;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What workflows go on to read of the output of a write in doubt, as JSON pointers. */
public final class NeededOutput {
  private NeededOutput() {}

  /** Those that the output lacks. A null output lacks even itself: it reads as a skipped step. */
  public static List<String> missing(Stream<String> pointers, JsonNode output) {
    return pointers.filter(each -> output.isNull() || output.at(each).isMissingNode()).toList();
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
   * are expressions, so any step that gives this tool one may. It can take long.
   */
  static List<String> ofSharers(Reply.Found found, CatalogState catalog) {
    NextStep next = found.remarks().next();
    Doubt doubt = found.progress().doubt();
    Namespace in = catalog.namespaces().get(found.submission().key().namespace());
    if (next == null || doubt == null || in == null) {
      return List.of();
    }
    boolean shared =
        next.write() != null
            ? next.write().sharedKey() != null
            : !doubt.write().workflow().equals(found.submission().key())
                || keyedSteps(in, found.submission().runbook(), next.tool())
                    .anyMatch(step -> step.id().equals(next.id()));
    if (!shared) {
      return List.of();
    }
    return in.callersOf(next.tool()).keySet().stream()
        .flatMap(runbook -> keyedSteps(in, runbook, next.tool()))
        .flatMap(NeededOutput::ofEachReply)
        .flatMap(usage -> usage.leaves().stream())
        .map(JsonPointer::toString)
        .filter(pointer -> !next.neededOutput().contains(pointer))
        .distinct()
        .sorted()
        .toList();
  }

  /** In every version that is kept, since a workflow stays with its own. */
  private static Stream<Step> keyedSteps(Namespace in, String runbook, String tool) {
    return Stream.ofNullable(in.runbooks().get(runbook))
        .flatMap(entry -> entry.versions().stream())
        .flatMap(version -> Runbook.of(version.source()).steps().stream())
        .filter(step -> tool.equals(step.tool()) && step.idempotencyWindowMillis() > 0);
  }

  private static Stream<Usage> ofEachReply(Step step) {
    Stream<Usage> read = Stream.ofNullable(step.usage());
    if (step.isForEach()) {
      read =
          read.flatMap(list -> list.isWhole() ? Stream.of(list) : list.parts().values().stream());
    }
    return step.continuesPerItem()
        ? read.flatMap(row -> Stream.ofNullable(row.part("output")))
        : read;
  }
}
