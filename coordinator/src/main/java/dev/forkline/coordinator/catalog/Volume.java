package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One state of one namespace. It is open on the heap while in use, and else on a {@link
 * VolumeStore}.
 */
final class Volume {
  final Namespace.Size size;

  /** Its part of the {@link ServerDeadlines}, once that has been asked for. */
  volatile @Nullable Map<String, Long> deadlines;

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
