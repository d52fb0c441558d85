package dev.forkline.coordinator.health;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * How long one kind of wait takes on each live coordinator. A reading falls back when a long wait
 * ends, and rises with the age of the next, so equal nodes seldom read alike. A high reading
 * therefore stands until another such wait could have shown. Thread-safe.
 */
final class StandingReadings {
  /** The pause between two probes, and the time that their news takes. */
  private static final long SHOWS_WITHIN_MILLIS = 1_000;

  /** One long stall must not mark a node for as long again. */
  private static final long LONGEST_WAIT_MILLIS = 10_000;

  private record Reading(long millis, long standsUntil) {}

  /** The highest of each node comes first. */
  private final Map<String, List<Reading>> readings = new ConcurrentHashMap<>();

  void read(String node, long millis, long now) {
    long stands = Math.min(millis, LONGEST_WAIT_MILLIS) + SHOWS_WITHIN_MILLIS;
    readings.merge(
        node,
        List.of(new Reading(millis, now + stands)),
        (earlier, latest) ->
            Stream.concat(
                    earlier.stream().filter(it -> it.millis() > millis && it.standsUntil() >= now),
                    latest.stream())
                .toList());
  }

  void retain(Collection<String> live) {
    readings.keySet().retainAll(live);
  }

  /** It is 0 for a node that has told nothing. */
  long millis(String node) {
    List<Reading> standing = readings.get(node);
    return standing == null ? 0 : standing.getFirst().millis();
  }
}
