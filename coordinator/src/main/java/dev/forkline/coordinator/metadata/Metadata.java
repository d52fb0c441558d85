package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.placement.Topology;
import org.jspecify.annotations.Nullable;

/** All that the metadata group holds. {@code version} is 1 at the founding. */
public record Metadata(long version, Topology topology, CatalogState catalog) {

  /** Applies an update to metadata that is null before the founding. */
  static Metadata apply(@Nullable Metadata before, Update update) {
    return switch (update) {
      case Update.Whole(var whole) -> whole;
      case Update.Reshaped(var topology) ->
          new Metadata(versionOf(before) + 1, topology, requireNonNull(before).catalog);
      case Update.Edited(var command) ->
          new Metadata(
              versionOf(before) + 1,
              requireNonNull(before).topology,
              before.catalog.apply(command).state());
    };
  }

  static long versionOf(@Nullable Metadata metadata) {
    return metadata == null ? 0 : metadata.version;
  }
}
