package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.core.codec.Formats;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files from which a replica of the metadata group starts. */
public final class MetadataSnapshot {
  /** From the second format on, the namespaces are in this file and not in the other. */
  public static final String VOLUMES_FILE = "volumes";

  private static final String FILE = "metadata";

  private MetadataSnapshot() {}

  /** Writes {@code state} as it is. A {@link #VOLUMES_FILE} beside it gives its namespaces. */
  public static void write(Path directory, Metadata state) throws IOException {
    ChecksummedFile.write(Files.createDirectories(directory).resolve(FILE), state);
  }

  static void write(Path directory, @Nullable Metadata state, VolumeStore shelf)
      throws IOException {
    if (state == null) {
      Files.createDirectories(directory);
    } else if (state.format() < Formats.SECOND) {
      write(directory, state);
    } else {
      write(directory, state.withNamespaces(Map.of()));
      Path volumes = directory.resolve(VOLUMES_FILE);
      try (var out = new BufferedOutputStream(Files.newOutputStream(volumes))) {
        state.catalog().volumes().writeTo(out, shelf);
      }
    }
  }

  static @Nullable Metadata read(Path directory, VolumeStore shelf) throws IOException {
    Metadata state = ChecksummedFile.read(directory.resolve(FILE), Metadata.class);
    Path volumes = directory.resolve(VOLUMES_FILE);
    if (state == null || !Files.exists(volumes)) {
      return state;
    }
    try (var in = new BufferedInputStream(Files.newInputStream(volumes))) {
      return state.withNamespaces(Volumes.readFrom(in, shelf));
    }
  }
}
