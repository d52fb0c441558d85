package dev.forkline.api.alerts;

import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The firings that the first release noted in the catalog, so that an upgrade repeats none. */
final class CatalogAlerts {
  private static final Pattern KEY = Pattern.compile("([^/]+)/(([^.]+)\\.(.+))");

  private Map<String, Long> indexed = Map.of();
  private final Map<String, Firing.Response> byFiring = new HashMap<>();

  /** The catalog has no statuses, so the response counts as running until someone looks. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces its map whenever that changes.
  synchronized Firing.@Nullable Response responseTo(
      String namespace, Alert alert, Map<String, Long> noted) {
    if (noted != indexed) {
      indexed = noted;
      byFiring.clear();
      noted.keySet().stream().map(KEY::matcher).filter(Matcher::matches).forEach(this::index);
    }
    return byFiring.get(namespace + "/" + alert.fingerprint() + "." + alert.startsAt());
  }

  private void index(Matcher key) {
    byFiring.put(
        key.group(1) + "/" + key.group(4),
        new Firing.Response(key.group(3), key.group(2), Status.RUNNING));
  }
}
