package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.VolumeIndex;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Fetches from the metadata leader's shelf the namespaces that this node's shelf lacks. */
final class VolumeFetch {
  @Since(Formats.SECOND)
  record Wanted(List<String> digests) {}

  /** The first of those wanted, as many as make a short message. */
  @Since(Formats.SECOND)
  record Packed(List<byte[]> namespaces) {}

  private static final PeerQuestion<Wanted, Packed> QUESTION =
      new PeerQuestion<>("volumes", Wanted.class, Packed.class);
  private static final int MAX_WANTED = 1_000;
  private static final int ENOUGH_BYTES = 1 << 20;
  private static final long PATIENCE_MILLIS = 30_000;

  private VolumeFetch() {}

  static void serve(Peers peers, VolumeStore shelf, Executor thread) {
    peers.answer(
        QUESTION, wanted -> CompletableFuture.supplyAsync(() -> read(wanted, shelf), thread));
  }

  private static Packed read(Wanted wanted, VolumeStore shelf) {
    var found = new ArrayList<byte[]>();
    long bytes = 0;
    for (int i = 0; i < wanted.digests().size() && bytes < ENOUGH_BYTES; i++) {
      VolumeStore.Place place = shelf.find(wanted.digests().get(i));
      if (place == null) {
        break;
      }
      found.add(place.read());
      bytes += found.getLast().length;
    }
    return new Packed(found);
  }

  /** Blocks. What it has fetched before a failure stays on the shelf, for the next try. */
  static Volumes volumesOf(VolumeIndex outline, Peers peers, VolumeStore shelf) {
    var places = new HashMap<String, VolumeStore.Place>();
    var lacking = new LinkedHashSet<String>();
    for (VolumeIndex.Entry entry : outline.entries()) {
      VolumeStore.Place place = shelf.find(entry.digest());
      if (place == null) {
        lacking.add(entry.digest());
      } else {
        places.put(entry.digest(), place);
      }
    }
    while (!lacking.isEmpty()) {
      var wanted = new Wanted(lacking.stream().limit(MAX_WANTED).toList());
      List<byte[]> sent =
          peers
              .askLeader(Topology.METADATA, QUESTION, () -> wanted, 0, PATIENCE_MILLIS)
              .join()
              .namespaces();
      if (sent.isEmpty()) {
        throw new UnavailableException(
            "The metadata leader changed while definitions were fetched.");
      }
      sent.forEach(packed -> places.put(lacking.removeFirst(), shelf.put(packed)));
    }
    return Volumes.of(outline, places::get);
  }
}
