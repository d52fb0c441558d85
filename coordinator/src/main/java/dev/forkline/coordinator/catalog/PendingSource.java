package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Map;

/**
 * Where an alert route learns of alerts that are about to fire.
 *
 * @param tool a read tool whose output is the rule groups of a Prometheus
 * @param ahead how long before an alert fires its workflow is prepared, as a duration's text
 * @param labels those that this Prometheus adds when it sends an alert
 */
@Since(Formats.SECOND)
public record PendingSource(String tool, String ahead, Map<String, String> labels) {}
