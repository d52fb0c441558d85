package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Copies;
import dev.forkline.core.guard.servers.ServerMail.Finding;
import dev.forkline.core.guard.servers.ServerMail.GuessNews;
import dev.forkline.core.guard.servers.ServerMail.Rejection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The requests that any node's guesses and hedges have lately had open at one server. */
final class GuessedRequests {
  private record Guess(String node, long number) {}

  private final Map<Integer, Map<Guess, Long>> openUntil = new HashMap<>();
  private long sweepAt;

  List<Finding> hear(String node, Copies news, long now) {
    for (GuessNews guess : news.guesses()) {
      var alike = openUntil.computeIfAbsent(guess.request(), _ -> new HashMap<>(2));
      var id = new Guess(node, guess.number());
      if (guess.rejected()) {
        alike.remove(id); // Or the copies of a bad request would excuse each other.
      } else {
        alike.put(id, guess.open() ? now + ReportInterval.SILENT_MILLIS : now);
      }
    }
    sweep(now);
    return news.rejections().stream().map(it -> judge(it, now)).toList();
  }

  private Finding judge(Rejection rejection, long now) {
    long sentAt = now - rejection.sentAgoMillis();
    var ends = openUntil.getOrDefault(rejection.request(), Map.of()).values();
    return new Finding(rejection.number(), ends.stream().anyMatch(end -> end >= sentAt));
  }

  private void sweep(long now) {
    if (now >= sweepAt) {
      sweepAt = now + ReportInterval.SILENT_MILLIS;
      long oldest = now - ReportInterval.SILENT_MILLIS;
      openUntil.values().forEach(alike -> alike.values().removeIf(end -> end < oldest));
      openUntil.values().removeIf(Map::isEmpty);
    }
  }
}
