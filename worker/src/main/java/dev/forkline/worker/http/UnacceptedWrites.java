package dev.forkline.worker.http;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The writes that their tools may not have accepted yet. A tool's kernel completes connections even
 * when the tool has no file left for them, so a write can be sent and then time out unread. Tools
 * accept in order: a reply on a later connection shows that a write is only slow.
 */
final class UnacceptedWrites {
  static final long STUCK_MILLIS = 3_000;

  private final Map<Origin, TreeMap<Long, Long>> sentAtByPlace = new HashMap<>();
  private long places;

  /** A new connection's first request has left. Returns its place in the order. */
  long joined(Origin origin, boolean write, long now) {
    places++;
    if (write) {
      sentAtByPlace.computeIfAbsent(origin, _ -> new TreeMap<>()).put(places, now);
    }
    return places;
  }

  void left(Origin origin, long place, boolean answered) {
    var writes = sentAtByPlace.get(origin);
    if (writes != null) {
      writes.subMap(answered ? 0 : place, true, place, true).clear();
      if (writes.isEmpty()) {
        sentAtByPlace.remove(origin);
      }
    }
  }

  boolean hasStuckWrite(Origin origin, long now) {
    var writes = sentAtByPlace.get(origin);
    return writes != null && now - writes.firstEntry().getValue() >= STUCK_MILLIS;
  }
}
