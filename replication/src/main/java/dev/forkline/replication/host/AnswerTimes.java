package dev.forkline.replication.host;

import dev.forkline.replication.recovery.Roster;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How long one group's peers take to answer at present. The quicker of a peer's last two answers
 * counts, so that one pause, here or there, changes nothing.
 */
final class AnswerTimes {
  private static final long FRESH_MILLIS = 10_000;

  private record Answer(long at, long tookMillis, long countsMillis) {}

  private final LongSupplier clockMillis;
  private final Map<String, Answer> latest = new ConcurrentHashMap<>();

  AnswerTimes(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void answered(String peer, long askedAt) {
    long now = clockMillis.getAsLong();
    long took = now - askedAt;
    latest.merge(
        peer,
        new Answer(now, took, 0),
        (last, _) -> new Answer(now, took, Math.min(took, last.tookMillis())));
  }

  void failed(String peer) {
    latest.remove(peer);
  }

  /** It is 0 for a peer that does not answer, since waiting longer for it would gain nothing. */
  long of(String peer) {
    return Math.max(0, knownMillis(peer));
  }

  /**
   * How long it takes to hear a majority, which a slow minority does not change; 0 if none answers.
   */
  long ofAMajority(Roster roster, String self) {
    return latest.keySet().stream()
        .mapToLong(this::of)
        .filter(millis -> roster.quorum(id -> id.equals(self) || answersIn(id, millis)))
        .min()
        .orElse(0);
  }

  private boolean answersIn(String peer, long millis) {
    long known = knownMillis(peer);
    return known >= 0 && known <= millis;
  }

  private long knownMillis(String peer) {
    Answer last = latest.get(peer);
    return last == null || clockMillis.getAsLong() - last.at() > FRESH_MILLIS
        ? -1
        : last.countsMillis();
  }
}
