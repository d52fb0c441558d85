package dev.forkline.replication.disk;

import dev.forkline.replication.recovery.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replica's snapshots. It keeps the latest, and any that a follower is catching up from. */
public final class ReplicaSnapshots {
  /** The machine's own test of one of its files. */
  public interface Check {
    void verify(Path file) throws IOException;
  }

  private final Path dir;
  private final List<Snapshot> pinned = new ArrayList<>();
  private final Object dropping = new Object();
  private volatile @Nullable Snapshot latest;
  private volatile long previousIndex;

  ReplicaSnapshots(Path dir) throws IOException {
    this.dir = dir;
    Disk.createDirectories(dir);
    Disk.delete(draft());
    var newest = Disk.list(dir).stream().max(Comparator.naturalOrder());
    latest = newest.isPresent() ? Snapshot.open(newest.get()) : null;
    previousIndex = latest == null ? -1 : latest.position().index();
    dropOld();
  }

  static Path place(Path dir, Position position) {
    return dir.resolve("%019d".formatted(position.index()));
  }

  /** Where the latest snapshot in a directory was taken, as far as a damaged one still shows. */
  static Position end(Path dir) throws IOException {
    for (Path snapshot : Disk.list(dir).reversed()) {
      String name = snapshot.getFileName().toString();
      if (name.matches("\\d{19}")) {
        return Disk.read(Snapshot.manifestIn(snapshot), SnapshotManifest.class)
            .map(SnapshotManifest::position)
            .orElse(new Position(1, Long.parseLong(name)));
      }
    }
    return Position.EMPTY;
  }

  public @Nullable Snapshot latest() {
    return latest;
  }

  /** Where the snapshot before the latest was taken, or the latest if none was since the start. */
  public long previousIndex() {
    return previousIndex;
  }

  /** The size of the latest. */
  public long bytes() {
    Snapshot snapshot = latest;
    return snapshot == null ? 0 : snapshot.manifest().totalBytes();
  }

  /** Where the machine is to put its next snapshot. One is made at a time. */
  public Path begin() throws IOException {
    Files.createDirectory(draft());
    return Snapshot.filesIn(draft());
  }

  /** Makes the begun snapshot durable, and the latest. */
  public void publish(Position position, byte[] configuration) throws IOException {
    publish(position, configuration, _ -> {});
  }

  /** The same, unless a file that the last snapshot lacks fails the check. */
  public void publish(Position position, byte[] configuration, Check check) throws IOException {
    var manifest = new SnapshotManifest(position, configuration, syncNewFiles(check));
    Disk.write(Snapshot.manifestIn(draft()), manifest);
    Path place = place(dir, position);
    Disk.rename(draft(), place);
    synchronized (this) {
      previousIndex = latest == null ? -1 : latest.position().index();
      latest = new Snapshot(place, manifest);
    }
    dropOld();
  }

  /** Keeps the latest snapshot, and the log after it, until {@link #release}. */
  public synchronized @Nullable Snapshot pin() {
    Snapshot snapshot = latest;
    if (snapshot != null) {
      pinned.add(snapshot);
    }
    return snapshot;
  }

  public synchronized void release(Snapshot snapshot) {
    pinned.remove(snapshot);
  }

  /** The highest index, up to {@code wanted}, through which the log may be purged. */
  public synchronized long purgeable(long wanted) {
    return pinned.stream().mapToLong(s -> s.position().index()).reduce(wanted, Math::min);
  }

  /** A file that the last snapshot links to as well has been summed and synced already. */
  private List<SnapshotManifest.Item> syncNewFiles(Check check) throws IOException {
    Snapshot last = latest;
    Map<String, SnapshotManifest.Item> known = new HashMap<>();
    if (last != null) {
      last.manifest().files().forEach(item -> known.put(item.name(), item));
    }
    Path files = Snapshot.filesIn(draft());
    var items = new ArrayList<SnapshotManifest.Item>();
    for (Path path : Disk.tree(files)) {
      String name = files.relativize(path).toString();
      SnapshotManifest.Item item = known.get(name);
      if (last != null && item != null && Files.isSameFile(path, last.files().resolve(name))) {
        items.add(item);
        continue;
      }
      Disk.sync(path);
      if (Files.isRegularFile(path)) {
        items.add(summed(name, path, check));
      }
    }
    return items;
  }

  /** The check comes last, so that the sum is known to be of sound bytes. */
  private static SnapshotManifest.Item summed(String name, Path file, Check check)
      throws IOException {
    var item = new SnapshotManifest.Item(name, Files.size(file), Snapshot.scan(file, null));
    check.verify(file);
    return item;
  }

  /** Deletes the snapshots before the latest that no follower needs. */
  public void dropOld() throws IOException {
    synchronized (dropping) {
      var old = new ArrayList<>(Disk.list(dir));
      synchronized (this) {
        Snapshot newest = latest;
        pinned.forEach(snapshot -> old.remove(snapshot.dir()));
        old.removeIf(path -> newest == null || path.compareTo(newest.dir()) >= 0);
      }
      for (Path path : old) {
        Disk.delete(path);
      }
    }
  }

  private Path draft() {
    return dir.resolve("draft");
  }
}
