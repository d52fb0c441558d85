package dev.forkline.core.shard.prepare;

import dev.forkline.core.state.Submission;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** How often a runbook's preparations have lately been followed by their submissions. */
final class PreparationUptake {
  private static final int MAX_RUNBOOKS = 1_000;

  /** The odds follow about this many preparations. */
  private static final int MEMORY = 32;

  private record Subject(String namespace, String runbook) {
    static Subject of(Submission prepared) {
      return new Subject(prepared.key().namespace(), prepared.runbook());
    }
  }

  private record Seen(double odds, int count) {}

  /** As if two had come and one had not. */
  private static final Seen UNKNOWN = new Seen(2 / 3.0, 3);

  private final SequencedMap<Subject, Seen> byRunbook = new LinkedHashMap<>();

  double odds(Submission prepared) {
    return byRunbook.getOrDefault(Subject.of(prepared), UNKNOWN).odds();
  }

  void learn(Submission prepared, boolean came) {
    Seen before = byRunbook.getOrDefault(Subject.of(prepared), UNKNOWN);
    int count = Math.min(before.count() + 1, MEMORY);
    double odds = before.odds() + ((came ? 1 : 0) - before.odds()) / count;
    byRunbook.putLast(Subject.of(prepared), new Seen(odds, count));
    if (byRunbook.size() > MAX_RUNBOOKS) {
      byRunbook.pollFirstEntry();
    }
  }
}
