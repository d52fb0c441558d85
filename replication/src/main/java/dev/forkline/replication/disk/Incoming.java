package dev.forkline.replication.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** A snapshot that is arriving from the leader. A new transfer drops the one before it. */
public final class Incoming {
  private final Path dir;
  private long transfer;

  Incoming(Path dir) {
    this.dir = dir;
  }

  /** Syncs each piece, so that finishing is quick however large the snapshot. */
  public synchronized void write(long transfer, String name, long offset, byte[] data)
      throws IOException {
    begin(transfer);
    Path file = Snapshot.filesIn(dir).resolve(name).normalize();
    if (!file.startsWith(Snapshot.filesIn(dir))) {
      throw new IOException("a snapshot's file lies outside it");
    }
    Files.createDirectories(Disk.parent(file));
    try (var out = new RandomAccessFile(file.toFile(), "rw")) {
      if (offset > out.length()) {
        throw new IOException("part of the snapshot is missing");
      }
      out.seek(offset);
      out.write(data);
      out.getChannel().force(false);
    }
  }

  /** Throws unless every file has arrived whole. */
  synchronized void finish(long transfer, Manifest manifest, Path destination) throws IOException {
    begin(transfer);
    for (Path path : Disk.tree(dir)) {
      Disk.sync(path);
    }
    Disk.write(Snapshot.manifestIn(dir), manifest);
    Snapshot.open(dir);
    Disk.rename(dir, destination);
  }

  private void begin(long transfer) throws IOException {
    if (transfer != this.transfer) {
      Disk.delete(dir);
      this.transfer = transfer;
    }
    Files.createDirectories(Snapshot.filesIn(dir));
  }
}
