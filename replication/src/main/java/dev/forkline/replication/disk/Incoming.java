package dev.forkline.replication.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A snapshot that is arriving from the leader. A new transfer drops the one before it. */
public final class Incoming {
  /** A leader that has sent nothing for this long has lost its term, or its link. */
  private static final long ABANDONED_NANOS = SECONDS.toNanos(20);

  /** Syncing as it arrives makes finishing quick, however large the snapshot. */
  private static final long SYNC_EVERY_BYTES = 8 << 20;

  private record Offer(long transfer, long bytes, DiskSpace.Verdict verdict) {}

  private final int group;
  private final Path dir;
  private final DiskSpace room;
  private volatile @Nullable Offer offer;
  private volatile long heardNanos;

  Incoming(int group, Path dir, DiskSpace room) {
    this.group = group;
    this.dir = dir;
    this.room = room;
  }

  /** Counts the room for a transfer, which may go ahead only on {@code TAKE}. */
  public synchronized DiskSpace.Verdict offer(long transfer, long bytes, long ownBytes)
      throws IOException {
    Disk.delete(dir);
    DiskSpace.Verdict verdict = room.claim(group, bytes, ownBytes);
    heardNanos = System.nanoTime();
    offer = new Offer(transfer, bytes, verdict);
    return verdict;
  }

  public boolean isTaking(long transfer) {
    Offer now = offer;
    return now != null && now.transfer() == transfer && now.verdict() == DiskSpace.Verdict.TAKE;
  }

  /** In words for an operator; null if no snapshot is on offer. */
  public @Nullable String waitingFor() {
    Offer now = offer;
    if (now == null) {
      return null;
    }
    String snapshot = "a snapshot of " + Math.ceilDiv(now.bytes(), 1 << 20) + " MiB";
    return switch (now.verdict()) {
      case TAKE, DROP_OWN -> snapshot + " to arrive";
      case WAIT -> "its turn to be sent " + snapshot;
      case NO_ROOM -> "room on the disk for " + snapshot;
    };
  }

  public synchronized void write(long transfer, String name, long offset, byte[] data)
      throws IOException {
    resume(transfer);
    Path file = Snapshot.filesIn(dir).resolve(name).normalize();
    if (!file.startsWith(Snapshot.filesIn(dir))) {
      throw new IOException("a snapshot's file lies outside it");
    }
    if (!room.allowsAStart()) {
      discard();
      throw new IOException("there is no room for the rest of the snapshot");
    }
    Files.createDirectories(Disk.parent(file));
    try (var out = new RandomAccessFile(file.toFile(), "rw")) {
      if (offset > out.length()) {
        throw new IOException("part of the snapshot is missing");
      }
      out.seek(offset);
      out.write(data);
      if (data.length < Snapshot.CHUNK_BYTES || (offset + data.length) % SYNC_EVERY_BYTES == 0) {
        out.getChannel().force(false);
      }
    }
    room.used(group, data.length);
    heardNanos = System.nanoTime();
  }

  /** Throws unless every file has arrived whole. The claim stands while the old store does. */
  synchronized void finish(long transfer, SnapshotManifest manifest, Path destination)
      throws IOException {
    resume(transfer);
    for (Path path : Disk.tree(dir)) {
      Disk.sync(path);
    }
    Disk.write(Snapshot.manifestIn(dir), manifest);
    Snapshot.open(dir);
    Disk.rename(dir, destination);
  }

  private void resume(long transfer) throws IOException {
    if (!isTaking(transfer)) {
      throw new IOException("the transfer has been given up");
    }
    heardNanos = System.nanoTime();
    Files.createDirectories(Snapshot.filesIn(dir));
  }

  void discardIfAbandoned() throws IOException {
    if (isAbandoned()) {
      synchronized (this) { // A slow disk may be holding the next piece up.
        if (isAbandoned()) {
          discard();
        }
      }
    }
  }

  private boolean isAbandoned() {
    return offer != null && System.nanoTime() - heardNanos > ABANDONED_NANOS;
  }

  public synchronized void discard() throws IOException {
    offer = null;
    try {
      Disk.delete(dir);
    } finally {
      room.release(group);
    }
  }
}
