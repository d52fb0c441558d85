package dev.forkline.api.alerts;

import dev.forkline.coordinator.catalog.CatalogState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tools that alert routes want watched, found once for each catalog. */
final class PendingSources {
  record Source(String namespace, String tool) {}

  private @Nullable CatalogState read;
  private List<Source> sources = List.of();

  /** It reads no namespace, since an idle one is only on the disk. */
  @SuppressWarnings("ReferenceEquality") // A revision can repeat, after a lost majority.
  List<Source> in(CatalogState catalog) {
    if (catalog != read) {
      sources =
          catalog.namespaces().keySet().stream()
              .flatMap(
                  namespace ->
                      catalog.volumes().sizeOf(namespace).watched().stream()
                          .map(tool -> new Source(namespace, tool)))
              .toList();
      read = catalog;
    }
    return sources;
  }
}
