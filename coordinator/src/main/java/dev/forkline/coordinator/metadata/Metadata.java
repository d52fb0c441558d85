package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.Restoration;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.NamesFormat;
import dev.forkline.core.codec.Since;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that the metadata group holds.
 *
 * @param version 1 at the founding
 * @param raisedFormat null while the cluster has the first format
 * @param lineage a digest of the updates that led here; null before the third format. A group that
 *     has lost entries uses their versions again, but not their lineages.
 * @param fresh set if it was founded with no data, in the fourth format or later
 * @param laterEras null until a group has lost a majority
 * @param backups null until backups to a bucket have been turned on or off
 */
public record Metadata(
    long version,
    Topology topology,
    CatalogState catalog,
    @Since(Formats.SECOND) @NamesFormat @Nullable Integer raisedFormat,
    @Since(Formats.THIRD) @Nullable String lineage,
    @Since(Formats.FOURTH) @Nullable Boolean fresh,
    @Since(Formats.SIXTH) @Nullable Eras laterEras,
    @Since(Formats.SIXTH) @Nullable BucketBackups backups) {

  /** Of a cluster that this release founds. */
  public static Metadata founding(Topology topology, CatalogState catalog) {
    Boolean fresh = catalog.restore() == null ? true : null;
    return new Metadata(
        1, topology, catalog, Formats.NEWEST, topology.clusterId(), fresh, null, null);
  }

  /** The newest of the {@link Formats} that every node reads. */
  public int format() {
    return raisedFormat == null ? Formats.FIRST : raisedFormat;
  }

  public Eras eras() {
    return laterEras == null ? Eras.FIRST : laterEras;
  }

  /** The same with other namespaces. From the second format on, they are stored and sent apart. */
  public Metadata withNamespaces(Map<String, Namespace> namespaces) {
    return new Metadata(
        version,
        topology,
        catalog.withNamespaces(namespaces),
        raisedFormat,
        lineage,
        fresh,
        laterEras,
        backups);
  }

  /** Applies an update to metadata that is null before the founding. */
  static Metadata apply(@Nullable Metadata before, Update update) {
    return update instanceof Update.Whole(var whole) ? whole : requireNonNull(before).apply(update);
  }

  private Metadata apply(Update update) {
    return switch (update) {
      case Update.Whole(var whole) -> whole;
      case Update.Reshaped(var next) -> next(next, catalog, raisedFormat, next.toString());
      case Update.Edited(var command) ->
          next(
              topology,
              catalog.apply(command).state(),
              raisedFormat,
              command.id() + "@" + command.at());
      case Update.FormatRaised(int format, _) ->
          next(topology, catalog, format, format + "@" + catalog.revision());
      case Update.RestoreDated(long at) ->
          next(
              topology,
              catalog.restoredBy(requireNonNull(catalog.restore()).dated(at)),
              raisedFormat,
              "restored@" + at);
      case Update.TreatedAsRestored(var eras, var id, long at) ->
          next(topology, Restoration.afterALoss(catalog, id, at), raisedFormat, id).in(eras);
      case Update.BackupsChanged(var latest) ->
          next(
                  topology,
                  catalog,
                  raisedFormat,
                  Arrays.toString(Codec.encode(latest, Formats.SIXTH)))
              .with(latest);
      case Update.Several(var updates) -> {
        Metadata after = this;
        for (byte[] each : updates) {
          after = after.apply(Codec.decode(each, Update.class));
        }
        yield after;
      }
    };
  }

  private Metadata next(
      Topology shape, CatalogState contents, @Nullable Integer format, String change) {
    boolean traced = format != null && format >= Formats.THIRD;
    return new Metadata(
        version + 1,
        shape,
        contents,
        format,
        traced ? Token.hash(lineage + "/" + change) : null,
        fresh,
        laterEras,
        backups);
  }

  private Metadata in(Eras eras) {
    return new Metadata(version, topology, catalog, raisedFormat, lineage, fresh, eras, backups);
  }

  private Metadata with(BucketBackups latest) {
    return new Metadata(
        version, topology, catalog, raisedFormat, lineage, fresh, laterEras, latest);
  }

  static long versionOf(@Nullable Metadata metadata) {
    return metadata == null ? 0 : metadata.version;
  }
}
