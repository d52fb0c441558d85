package dev.forkline.coordinator.catalog;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the list of routes that have no names, which is replaced whole.
 *
 * @param match labels that must have exactly these values
 * @param input the workflow's input fields, each with the part of the alert that fills it; null to
 *     fill them by their names
 * @param prepare null unless its workflows are prepared while their alerts are pending
 * @param labels its workflows' own, each with the part of the alert that fills it; null if none
 * @param onResolved the signal of its runbook that gets the resolved alert
 */
public record AlertRoute(
    Map<String, String> match,
    String runbook,
    @Nullable Map<String, String> input,
    Mode mode,
    @Since(Formats.SECOND) @Nullable Priority priority,
    @Since(Formats.SECOND) @Nullable PendingSource prepare,
    @Since(Formats.SIXTH) @Nullable Map<String, String> labels,
    @Since(Formats.SIXTH) @Nullable String onResolved) {

  /** The same as a route's document, by which it is checked and followed. */
  public Json document() {
    ObjectNode route = JsonNodeFactory.instance.objectNode();
    route.put("kind", "route").put("name", "listed").put("runbook", runbook);
    route.put("mode", mode.name().toLowerCase(Locale.ROOT));
    route.put("priority", Priority.of(priority).name().toLowerCase(Locale.ROOT));
    putTexts(route, "match", match);
    putTexts(route, "input", input);
    putTexts(route, "labels", labels);
    if (prepare != null) {
      ObjectNode source = route.putObject("prepare");
      putTexts(
          source.put("tool", prepare.tool()).put("ahead", prepare.ahead()),
          "labels",
          prepare.labels());
    }
    return Json.of(onResolved == null ? route : route.put("on_resolved", onResolved));
  }

  private static void putTexts(ObjectNode to, String field, @Nullable Map<String, String> texts) {
    if (texts != null) {
      texts.forEach(to.putObject(field)::put);
    }
  }
}
