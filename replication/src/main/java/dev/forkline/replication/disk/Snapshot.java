package dev.forkline.replication.disk;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A directory with the machine's files, and a manifest that is written once they are synced. */
public record Snapshot(Path dir, Manifest manifest) {
  static final int CHUNK_BYTES = 512 << 10;

  /** Takes a file piece by piece. An empty file is one empty piece. */
  public interface Sink {
    void accept(long offset, byte[] data) throws IOException;
  }

  /** Checks the files' sizes only: reading gigabytes would hold up every start. */
  static Snapshot open(Path dir) throws IOException {
    Manifest manifest =
        Disk.read(manifestIn(dir), Manifest.class)
            .orElseThrow(() -> new CorruptSnapshotException(dir + " has no sound manifest", null));
    for (Manifest.Item item : manifest.files()) {
      Path file = filesIn(dir).resolve(item.name());
      if (!Files.exists(file) || Files.size(file) != item.size()) {
        throw new CorruptSnapshotException(file + " is missing or has the wrong size", null);
      }
    }
    return new Snapshot(dir, manifest);
  }

  public static Path filesIn(Path dir) {
    return dir.resolve("files");
  }

  static Path manifestIn(Path dir) {
    return dir.resolve("manifest");
  }

  public Path files() {
    return filesIn(dir);
  }

  public Position position() {
    return manifest.position();
  }

  /** Throws at the end of a file that has rotted, so that the damage does not spread. */
  public void read(Manifest.Item item, Sink sink) throws IOException {
    Path file = files().resolve(item.name());
    if (!Files.exists(file) || scan(file, sink) != item.checksum()) {
      throw new CorruptSnapshotException(file + " is missing or fails its checksum", null);
    }
  }

  /** Returns the file's checksum. */
  static long scan(Path file, Sink sink) throws IOException {
    var crc = new CRC32C();
    try (InputStream in = Files.newInputStream(file)) {
      long offset = 0;
      byte[] data;
      do {
        data = in.readNBytes(CHUNK_BYTES);
        crc.update(data);
        sink.accept(offset, data);
        offset += data.length;
      } while (data.length == CHUNK_BYTES);
    }
    return crc.getValue();
  }
}
