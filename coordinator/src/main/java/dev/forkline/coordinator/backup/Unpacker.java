package dev.forkline.coordinator.backup;

import dev.forkline.coordinator.metadata.MetadataSnapshot;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;

/** Reads a backup from start to end, which checks every entry against its checksum. */
final class Unpacker implements AutoCloseable {
  /** No name that matches can lead out of the directory that it is unpacked into. */
  private static final Pattern FILE = Pattern.compile("shard-([0-9]{1,4})/(\\w[\\w.-]*)");

  private final Path file;
  private final ZipInputStream zip;

  Unpacker(Path file) throws IOException {
    this.file = file;
    zip = new ZipInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16));
  }

  /** Call it first. */
  Manifest manifest() throws IOException {
    try {
      ZipEntry first = zip.getNextEntry();
      if (first != null && first.getName().equals(Manifest.ENTRY)) {
        return Codec.decode(zip.readAllBytes(), Manifest.class);
      }
    } catch (IOException | RuntimeException e) {
      throw damaged(e);
    }
    throw new IOException(file + " is not a Forkline backup.");
  }

  /** See {@link BackupSource#unpack}. */
  void unpack(Manifest manifest, Predicate<Integer> wanted, Path into) throws IOException {
    List<String> index = index();
    for (int i = 1; i <= manifest.files(); i++) {
      try {
        String entry = nextName();
        // No checksum covers a name, and a file under another would be missed, or be another
        // shard's.
        if (i >= index.size() || !entry.equals(index.get(i))) {
          throw new ZipException("its index does not have the file " + entry);
        }
        if (entry.equals(Manifest.VOLUMES_ENTRY)) {
          Path snapshot = Files.createDirectories(into.resolve("" + Topology.METADATA));
          Files.copy(zip, snapshot.resolve(MetadataSnapshot.VOLUMES_FILE));
          continue;
        }
        Matcher name = FILE.matcher(entry);
        if (!name.matches()) {
          throw new EOFException("a file is missing");
        }
        if (wanted.test(Integer.valueOf(name.group(1)))) {
          Files.copy(
              zip, Files.createDirectories(into.resolve(name.group(1))).resolve(name.group(2)));
        }
        zip.closeEntry();
      } catch (EOFException | ZipException e) {
        throw damaged(e);
      }
    }
  }

  /** The second copy of each name, which is at the file's end. */
  private List<String> index() throws IOException {
    try (var whole = new ZipFile(file.toFile())) {
      return whole.stream().map(ZipEntry::getName).toList();
    } catch (EOFException | ZipException e) {
      throw damaged(e);
    }
  }

  private String nextName() throws IOException {
    try {
      ZipEntry entry = zip.getNextEntry();
      if (entry == null) {
        throw new EOFException("a file is missing");
      }
      return entry.getName();
    } catch (IllegalArgumentException notUtf8) {
      throw damaged(notUtf8);
    }
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  private IOException damaged(Exception cause) {
    return new IOException(file + " is damaged or incomplete: " + cause.getMessage(), cause);
  }
}
