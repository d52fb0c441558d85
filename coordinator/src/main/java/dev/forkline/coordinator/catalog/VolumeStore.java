package dev.forkline.coordinator.catalog;

import com.google.common.collect.MapMaker;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.store.Archive;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Packed namespaces on this node's disk, by digest. A digest always means the same bytes, so
 * whatever an old, foreign or half-written disk holds can be used, and what it lacks is fetched.
 */
public final class VolumeStore {
  /** While anything refers to it, its bytes stay on the shelf. */
  public final class Place {
    final String digest;

    /** Only if the disk would not take them. */
    private final byte @Nullable [] held;

    private Place(String digest, byte @Nullable [] held) {
      this.digest = digest;
      this.held = held;
    }

    public byte[] read() {
      byte[] packed = held != null ? held : archive.get(digest);
      if (packed == null) {
        // It may hold a limit on hosts or a tool's limits, so nothing may go on without it.
        Halt.onFailure("reading a namespace's definitions", this::fail).run();
        throw lost();
      }
      return packed;
    }

    private void fail() {
      throw lost();
    }

    private static IllegalStateException lost() {
      return new IllegalStateException("They cannot be read. The next start fetches them again.");
    }
  }

  private final Archive archive;
  private final Map<String, Place> places = new MapMaker().weakValues().makeMap();
  private Set<String> unusedAtLastSweep = Set.of();

  public VolumeStore(Archive archive) {
    this.archive = archive;
  }

  /** Null unless the bytes are here, and can be read. */
  public synchronized @Nullable Place find(String digest) {
    Place place = places.get(digest);
    if (place == null && archive.get(digest) != null) {
      place = new Place(digest, null);
      places.put(digest, place);
    }
    return place;
  }

  public Place put(byte[] packed) {
    String digest = PackedNamespaces.digest(packed);
    synchronized (this) {
      return places.computeIfAbsent(
          digest, _ -> new Place(digest, archive.put(digest, packed) ? null : packed));
    }
  }

  /**
   * Deletes what was unused at the last sweep too. So a node that has just been sent an outline
   * finds its contents here, though they have changed since. One thread at a time.
   */
  void sweep() {
    var unused = new HashSet<String>();
    for (String digest : archive.names("")) {
      synchronized (this) {
        if (places.containsKey(digest)) {
          continue;
        }
        if (unusedAtLastSweep.contains(digest)) {
          archive.delete(digest);
        } else {
          unused.add(digest);
        }
      }
    }
    if (!unusedAtLastSweep.isEmpty()) {
      archive.compact();
    }
    unusedAtLastSweep = unused;
  }
}
