package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;

/** The commonest answers for one value of one clue, heaviest first. Older ones weigh less. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Tally {
  private static final int MAX_ENTRIES = 5;
  private static final int OWN_BYTES = 150;
  private static final int ENTRY_BYTES = 70;
  private static final float KEPT = 0.97f;
  private static final float KEPT_IF_FORGETFUL = 0.5f;

  /** An answer, known by the hash of its meaning, with its latest example as a pattern. */
  record Entry(int meaning, Json pattern, float weight) {}

  private final List<Entry> entries = new ArrayList<>(1);
  private float total;
  private int latest;
  private int streak;

  /** Counts an answer. {@code forgetful} says that old counts are of little use. */
  void add(int meaning, Json pattern, boolean forgetful) {
    streak = isLatest(meaning) ? streak + 1 : 1;
    latest = meaning;
    // The same unusual answer several times in a row is more often drift than chance.
    boolean drifts = streak > 2 && entries.getFirst().meaning() != meaning;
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
