package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * One state of one namespace. It is open on the heap while in use, and else on a {@link
 * VolumeStore}.
 */
final class Volume {
  final Namespace.Size size;

  private volatile @Nullable Deadlines deadlines;
  private volatile @Nullable OpenNamespace open;
  private VolumeStore.@Nullable Place place;

  /** Rounds of {@link IdleVolumes} since it was last used. A lost update costs only time. */
  private int idleRounds;

  Volume(Namespace namespace) {
    size = namespace.size();
    open = new OpenNamespace(namespace);
  }

  Volume(Namespace.Size size, VolumeStore.Place place) {
    this.size = size;
    this.place = place;
  }

  OpenNamespace open() {
    if (idleRounds != 0) {
      idleRounds = 0;
    }
    OpenNamespace known = open;
    return known != null ? known : unpack();
  }

  private synchronized OpenNamespace unpack() {
    OpenNamespace unpacked = open;
    if (unpacked == null) {
      unpacked = new OpenNamespace(PackedNamespaces.unpack(requireNonNull(place).read()));
      open = unpacked;
    }
    return unpacked;
  }

  /** Worked out once, and kept while it is closed. */
  Deadlines deadlines() {
    Deadlines known = deadlines;
    if (known == null) {
      known = Deadlines.in(open().namespace);
      deadlines = known;
    }
    return known;
  }

  boolean knowsItsDeadlines() {
    return deadlines != null;
  }

  /** Null if it is on the shelf. This is no use of it. */
  @Nullable OpenNamespace peek() {
    return open;
  }

  boolean isOpen() {
    return open != null;
  }

  /** Counts a round, and says for how many whole ones it has not been used. */
  int age() {
    return idleRounds++;
  }

  synchronized byte[] packed() {
    return place != null ? place.read() : PackedNamespaces.pack(requireNonNull(open).namespace);
  }

  /** Returns its digest. */
  synchronized String shelve(VolumeStore shelf) {
    if (place == null) {
      place = shelf.put(packed());
    }
    return place.digest;
  }

  synchronized void close(VolumeStore shelf) {
    shelve(shelf);
    open = null;
  }
}
