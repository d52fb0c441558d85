package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Sample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Measures latency by when calls were sent, a few at a time.
 *
 * <p>The calls that happen to end together are a biased sample: while load rises, most are quick
 * ones. A cohort is not. Only its faster half counts, because a queue delays those just as much,
 * they are known sooner, and one query that takes a minute changes nothing.
 */
final class Cohorts {
  private static final int SIZE = 8;
  private static final int HALF = SIZE / 2;
  private static final long OPEN = Long.MAX_VALUE;

  /** One call's place in a cohort. */
  record Place(Cohort cohort, int index) {
    void answered(long millis) {
      cohort.tookMillis[index] = millis;
    }

    /** The call ended in a way that says nothing of latency. */
    void spoil() {
      cohort.spoiled = true;
    }
  }

  static final class Cohort {
    private final long[] tookMillis = new long[SIZE];
    private final long[] sentAt = new long[SIZE];
    private int size;
    private long open;
    private boolean spoiled;
  }

  private final Deque<Cohort> full = new ArrayDeque<>();
  private Cohort filling = new Cohort();

  Place add(int open, long now) {
    Cohort cohort = filling;
    cohort.tookMillis[cohort.size] = OPEN;
    cohort.sentAt[cohort.size] = now;
    cohort.open += open;
    if (++cohort.size == SIZE) {
      full.add(cohort);
      filling = new Cohort();
    }
    return new Place(cohort, cohort.size - 1);
  }

  /** Takes out the cohorts whose faster half is known, in order, or the quick would come first. */
  List<Sample> take(long now) {
    var samples = new ArrayList<Sample>();
    while (!full.isEmpty() && (full.getFirst().spoiled || measure(full.getFirst(), now, samples))) {
      full.removeFirst();
    }
    return samples;
  }

  private static boolean measure(Cohort cohort, long now, List<Sample> samples) {
    long youngest = OPEN;
    int answered = 0;
    for (int i = 0; i < SIZE; i++) {
      if (cohort.tookMillis[i] == OPEN) {
        youngest = Math.min(youngest, now - cohort.sentAt[i]);
      } else {
        answered++;
      }
    }
    if (answered < HALF) {
      return false;
    }
    long[] sorted = cohort.tookMillis.clone();
    Arrays.sort(sorted);
    if (sorted[HALF - 1] > youngest) {
      return false;
    }
    double millis = (double) Arrays.stream(sorted, 0, HALF).sum() / HALF;
    samples.add(new Sample((double) cohort.open / SIZE, millis));
    return true;
  }
}
