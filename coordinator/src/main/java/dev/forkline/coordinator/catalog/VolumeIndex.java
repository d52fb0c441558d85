package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;

/** The namespaces of a catalog, without their contents. */
@Since(Formats.SECOND)
public record VolumeIndex(List<Entry> entries) {
  /**
   * One namespace.
   *
   * @param digest of its packed bytes, by which a {@link VolumeStore} has them
   */
  @Since(Formats.SECOND)
  public record Entry(String name, String digest, Namespace.Size size) {}
}
