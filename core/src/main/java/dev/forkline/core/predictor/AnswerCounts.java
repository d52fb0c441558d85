package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import dev.forkline.runbook.Json;
import java.util.Arrays;
import java.util.function.Supplier;

/** The commonest answers for one value of one clue, heaviest first. Older ones weigh less. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class AnswerCounts {
  private static final int MAX_ENTRIES = 5;
  private static final int OWN_BYTES = 160;
  private static final int ENTRY_BYTES = 70;
  private static final float KEPT = 0.97f;
  private static final float KEPT_IF_FORGETFUL = 0.5f;
  private static final float TOO_LUCKY = 0.001f;

  /** An answer, known by the hash of its meaning, with an example as a pattern. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Entry {
    private int meaning;
    private Json pattern = Json.NULL;
    private float weight;

    int meaning() {
      return meaning;
    }

    Json pattern() {
      return pattern;
    }

    float weight() {
      return weight;
    }
  }

  private Entry[] entries = {};
  private float total;
  private int latest;
  private int streak;

  private float shareBeforeStreak;
  private long taughtAt;

  /**
   * Counts an answer, and returns by how much its {@link #bytes} grew.
   *
   * @param pattern is asked for only if the answer is new here
   * @param forgetful says that old counts are of little use
   */
  int add(int meaning, Supplier<Json> pattern, boolean forgetful, long lesson) {
    if (!isLatest(meaning)) {
      streak = 0;
      shareBeforeStreak = (weightOf(meaning) + 0.3f) / (total + 1.5f);
    }
    streak++;
    latest = meaning;
    taughtAt = lesson;
    boolean drifts = isDrifting();
    float kept = drifts ? KEPT / streak : forgetful ? KEPT_IF_FORGETFUL : KEPT;
    total = total * kept + 1;
    int place = -1;
    for (int i = 0; i < entries.length; i++) {
      Entry entry = entries[i];
      place = entry.meaning == meaning ? i : place;
      if (entry.meaning == meaning && drifts) {
        total += entry.weight - entry.weight * kept;
      } else {
        entry.weight *= kept;
      }
    }
    int grown = place < 0 ? append(meaning, pattern.get()) : 0;
    promote(place < 0 ? entries.length - 1 : place);
    return grown;
  }

  /** Whether an unusual answer has come more times in a row than chance explains. */
  private boolean isDrifting() {
    return streak > 2
        && entries[0].meaning != latest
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

  /** The lightest makes way if there is no room. Returns the bytes that this adds. */
  private int append(int meaning, Json pattern) {
    int grown = ENTRY_BYTES + pattern.size();
    if (entries.length == MAX_ENTRIES) {
      grown -= ENTRY_BYTES + entries[MAX_ENTRIES - 1].pattern.size();
    } else {
      entries = Arrays.copyOf(entries, entries.length + 1);
    }
    var entry = new Entry();
    entry.meaning = meaning;
    entry.pattern = pattern;
    entries[entries.length - 1] = entry;
    return grown;
  }

  private void promote(int from) {
    Entry entry = entries[from];
    entry.weight++;
    for (int place = from; place > 0 && entries[place - 1].weight <= entry.weight; place--) {
      entries[place] = entries[place - 1];
      entries[place - 1] = entry;
    }
  }

  /** Nobody may change the array. */
  Entry[] entries() {
    return entries;
  }

  Entry first() {
    return entries[0];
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
