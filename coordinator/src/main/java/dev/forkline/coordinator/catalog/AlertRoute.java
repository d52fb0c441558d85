package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts a runbook for each firing alert whose labels fit.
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

  /** As in Alertmanager, a missing label equals an empty one. */
  public boolean matches(Map<String, String> labels) {
    return match.entrySet().stream()
        .allMatch(wanted -> wanted.getValue().equals(labels.getOrDefault(wanted.getKey(), "")));
  }
}
