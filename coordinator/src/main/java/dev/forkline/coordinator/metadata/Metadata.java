package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata group holds.
 *
 * @param version 1 at the founding
 * @param raisedFormat null while the cluster has the first format
 * @param third stops a node of the second format, to which the number alone is readable
 */
public record Metadata(
    long version,
    Topology topology,
    CatalogState catalog,
    @Since(Formats.SECOND) @Nullable Integer raisedFormat,
    @Since(Formats.THIRD) @Nullable Boolean third) {

  public Metadata(
      long version, Topology topology, CatalogState catalog, @Nullable Integer raisedFormat) {
    this(version, topology, catalog, raisedFormat, thirdMark(raisedFormat));
  }

  static @Nullable Boolean thirdMark(@Nullable Integer format) {
    return (format != null && format >= Formats.THIRD) ? true : null;
  }

  /** Of a cluster that this release founds. */
  public static Metadata founding(Topology topology, CatalogState catalog) {
    return new Metadata(1, topology, catalog, Formats.NEWEST);
  }

  /** The newest of the {@link Formats} that every node reads. */
  public int format() {
    return raisedFormat == null ? Formats.FIRST : raisedFormat;
  }

  /** The same with other namespaces. From the second format on, they are stored and sent apart. */
  public Metadata withNamespaces(Map<String, Namespace> namespaces) {
    return new Metadata(version, topology, catalog.withNamespaces(namespaces), raisedFormat);
  }

  /** Applies an update to metadata that is null before the founding. */
  static Metadata apply(@Nullable Metadata before, Update update) {
    return switch (update) {
      case Update.Whole(var whole) -> whole;
      case Update.Reshaped(var topology) ->
          new Metadata(
              versionOf(before) + 1, topology, requireNonNull(before).catalog, before.raisedFormat);
      case Update.Edited(var command) ->
          new Metadata(
              versionOf(before) + 1,
              requireNonNull(before).topology,
              before.catalog.apply(command).state(),
              before.raisedFormat);
      case Update.FormatRaised(int format, _) ->
          new Metadata(
              versionOf(before) + 1, requireNonNull(before).topology, before.catalog, format);
      case Update.Several(var updates) -> {
        Metadata after = requireNonNull(before);
        for (byte[] each : updates) {
          after = apply(after, Codec.decode(each, Update.class));
        }
        yield after;
      }
    };
  }

  static long versionOf(@Nullable Metadata metadata) {
    return metadata == null ? 0 : metadata.version;
  }
}
