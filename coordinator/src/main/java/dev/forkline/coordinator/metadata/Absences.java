package dev.forkline.coordinator.metadata;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the coordinators that one metadata leader has not heard for so long that their replicas are
 * to be rebuilt elsewhere. It counts its own rounds, so a pause of the leader is blamed on nobody.
 */
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

  private final long roundsToBeDead;
  private final Map<String, Long> rounds = new HashMap<>();

  Absences(long deadAfterMillis) {
    roundsToBeDead = Math.ceilDiv(deadAfterMillis, Sync.RENEW_MILLIS);
  }

  /** Called every {@link Sync#RENEW_MILLIS}. */
  void count(Collection<String> members, Collection<String> live) {
    List<String> absent = members.stream().filter(id -> !live.contains(id)).toList();
    rounds.keySet().retainAll(absent);
    for (String id : absent) {
      if (rounds.merge(id, 1L, Long::sum) == roundsToBeDead) {
        LOG.warn(
            "Coordinator {} has been away too long. Its replicas are rebuilt on others, as far as there are spare ones.",
            id);
      }
    }
  }

  List<String> dead() {
    return rounds.entrySet().stream()
        .filter(absence -> absence.getValue() >= roundsToBeDead)
        .map(Map.Entry::getKey)
        .toList();
  }
}
