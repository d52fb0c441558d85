package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;

/** The commonest answers for one value of one clue, heaviest first. Older ones weigh less. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class AnswerCounts {
  private static final int MAX_ENTRIES = 5;
  private static final int OWN_BYTES = 160;
  private static final int ENTRY_BYTES = 70;
  private static final float KEPT = 0.97f;
  private static final float KEPT_IF_FORGETFUL = 0.5f;
  private static final float TOO_LUCKY = 0.001f;

  /** An answer, known by the hash of its meaning, with its latest example as a pattern. */
  record Entry(int meaning, Json pattern, float weight) {}

  private final List<Entry> entries = new ArrayList<>(1);
  private float total;
  private int latest;
  private int streak;

  private float shareBeforeStreak;
  private long taughtAt;

  /** Counts an answer. {@code forgetful} says that old counts are of little use. */
  void add(int meaning, Json pattern, boolean forgetful, long lesson) {
    if (!isLatest(meaning)) {
      streak = 0;
      shareBeforeStreak = (weightOf(meaning) + 0.3f) / (total + 1.5f);
    }
    streak++;
    latest = meaning;
    taughtAt = lesson;
    boolean drifts = isDrifting();
    float kept = drifts ? KEPT / streak : forgetful ? KEPT_IF_FORGETFUL : KEPT;
    float weight = 1;
    total = total * kept + 1;
    for (var each = entries.listIterator(); each.hasNext(); ) {
      Entry entry = each.next();
      if (entry.meaning() == meaning) {
        float own = drifts ? entry.weight() : entry.weight() * kept;
        total += own - entry.weight() * kept;
        weight += own;
        each.remove();
      } else {
        each.set(new Entry(entry.meaning(), entry.pattern(), entry.weight() * kept));
      }
    }
    insert(new Entry(meaning, pattern, weight));
  }

  /** Whether an unusual answer has come more times in a row than chance explains. */
  private boolean isDrifting() {
    return streak > 2
        && entries.getFirst().meaning() != latest
        && Math.pow(shareBeforeStreak, streak) < TOO_LUCKY;
  }

  private float weightOf(int meaning) {
    for (Entry entry : entries) {
      if (entry.meaning() == meaning) {
        return entry.weight();
      }
    }
    return 0;
  }

  private void insert(Entry entry) {
    if (entries.size() == MAX_ENTRIES) {
      entries.removeLast();
    }
    int place = 0;
    while (place < entries.size() && entries.get(place).weight() > entry.weight()) {
      place++;
    }
    entries.add(place, entry);
  }

  List<Entry> entries() {
    return entries;
  }

  /** The weight of all answers, those that have dropped out included. */
  float total() {
    return total;
  }

  /** The number of its topic's lesson that it counted last. */
  long taughtAt() {
    return taughtAt;
  }

  boolean isLatest(int meaning) {
    return streak > 0 && meaning == latest;
  }

  int bytes() {
    int bytes = OWN_BYTES;
    for (Entry entry : entries) {
      bytes += ENTRY_BYTES + entry.pattern().size();
    }
    return bytes;
  }
}
