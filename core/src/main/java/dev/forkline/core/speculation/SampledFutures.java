package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.Latency.SAMPLES;

import dev.forkline.core.speculation.TrackRecord.Timing;
import java.util.List;

/**
 * A few dozen ways in which the steps ahead may go: how long each takes, and which guesses miss.
 * They show how much of a change to one call's end would reach the end of all the reads.
 *
 * <p>Times are milliseconds from now, in arrays by a step's place after the turn, and by sample.
 * Every other call is assumed to start at once. Otherwise each of two calls that matter only
 * together would wait for the other. Steps that cannot start early, such as writes, run one after
 * another once all before them have ended.
 */
final class SampledFutures {
  private final List<ForkLevel> levels;
  private final Timing[] timings;

  /** When a step's likeliest call ends. */
  private final float[][] end;

  /** How much longer the reads take after that, because later steps must wait for their turn. */
  private final float[][] tail;

  /** The tail, or more if the guess at its output missed. */
  private final float[][] aftermath;

  /** The same for a new call of the step, even if the likeliest has a result. */
  private final float[][] newAftermath;

  /** How long the later steps take that must be called again if its arguments change. */
  private final float[][] followers;

  /** The odds that a step's result refutes a guess. */
  private final double[] doubt;

  /** The tail of the step before the turn. */
  private float[] inTurn = new float[SAMPLES];

  SampledFutures(ForkTree tree, List<Candidate> candidates, TrackRecord record, long now) {
    levels = tree.levels;
    int count = levels.size();
    timings = new Timing[count];
    end = new float[count][SAMPLES];
    tail = new float[count][];
    aftermath = new float[count][SAMPLES];
    newAftermath = new float[count][SAMPLES];
    followers = new float[count][SAMPLES];
    doubt = new double[count];
    boolean racing = false;
    for (ForkLevel level : levels.reversed()) {
      // The writes after the last read add the same to every future.
      racing |= level.isInRace();
      if (racing && !level.sure) {
        timings[level.place] = record.timing(level.step.id());
        takeTurn(level);
        chargeSources(tree, level);
      }
    }
    var elapsed = new long[count];
    for (Candidate candidate : candidates) {
      if (candidate.leads()) {
        elapsed[candidate.level().place] = candidate.elapsedMillis(now);
      }
    }
    for (ForkLevel level : levels) {
      if (level.isInRace() && !level.hasLanded()) {
        expectEnd(level, elapsed[level.place]);
      }
    }
  }

  /**
   * Gives a step its tail, and adds its own time to that of earlier steps if it cannot be early.
   */
  private void takeTurn(ForkLevel level) {
    int place = level.place;
    tail[place] = inTurn;
    raise(aftermath[place], inTurn);
    raise(newAftermath[place], inTurn);
    if (!level.links.early) {
      float[] own = remaining(place, 0);
      add(own, aftermath[place]);
      inTurn = inTurn.clone();
      raise(inTurn, own, SampleShuffle.RUNS.ranks(place), level.mayRunOdds());
    }
  }

  /** Adds the time of calling a step again to what a miss costs at each step that it reads. */
  private void chargeSources(ForkTree tree, ForkLevel level) {
    float[] redo = redo(level);
    for (int barrier : level.links.barriers) {
      int place = level.place - (level.step.index() - barrier);
      if (place >= 0) {
        raise(aftermath[place], redo);
      }
    }
    for (Facet facet : level.links.evaluated ? level.links.needs : level.links.condition) {
      ForkLevel source = tree.unsureSource(facet);
      if (source != null) {
        int place = source.place;
        double miss = tree.missOdds(source, facet);
        double newMiss = source.hasLanded() ? 1 - tree.guesser.usualOdds(facet) : miss;
        double follows = tree.guesser.followsArguments(facet);
        raise(aftermath[place], redo, SampleShuffle.MISSES.ranks(place), miss);
        raise(newAftermath[place], redo, SampleShuffle.MISSES.ranks(place), newMiss);
        raise(followers[place], redo, SampleShuffle.FOLLOWS.ranks(place), follows);
        doubt[place] = Math.max(doubt[place], miss);
      }
    }
  }

  /** How long the reads take from when a step's arguments turn out to be new. */
  private float[] redo(ForkLevel level) {
    float[] redo = followers[level.place].clone();
    if (level.links.early) {
      float[] own = remaining(level.place, 0);
      add(own, newAftermath[level.place]);
      raise(redo, own, SampleShuffle.RUNS.ranks(level.place), level.mayRunOdds());
    }
    return redo;
  }

  private void expectEnd(ForkLevel level, long elapsedMillis) {
    float[] times = remaining(level.place, elapsedMillis);
    if (!level.links.early) {
      add(times, latest(before(level.place)));
    }
    raise(end[level.place], times, SampleShuffle.RUNS.ranks(level.place), level.mayRunOdds());
  }

  /** How long a call still takes, given that it has taken so long. */
  private float[] remaining(int place, long elapsedMillis) {
    float[] quantiles = timings[place].quantiles();
    int past = 0;
    while (past < SAMPLES && quantiles[past] <= elapsedMillis) {
      past++;
    }
    var times = new float[SAMPLES];
    int[] ranks = SampleShuffle.TIME.ranks(place);
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] =
          past == SAMPLES
              ? elapsedMillis * (ranks[sample] + 1f) / (2 * SAMPLES)
              : quantiles[past + ranks[sample] * (SAMPLES - past) / SAMPLES] - elapsedMillis;
    }
    return times;
  }

  /** When the last of some steps ends. */
  private float[] latest(int places) {
    var times = new float[SAMPLES];
    for (int rest = places; rest != 0; rest &= rest - 1) {
      raise(times, end[Integer.numberOfTrailingZeros(rest)]);
    }
    return times;
  }

  /** When the reads end, leaving out one step, if the guesses at some others are right. */
  private float[] endWithout(int place, int guessedRight) {
    float[] times = inTurn.clone();
    for (ForkLevel level : levels) {
      if (level.links.early && !level.sure && level.place != place) {
        float[] ends = end[level.place];
        float[] after = ((guessedRight & 1 << level.place) == 0 ? aftermath : tail)[level.place];
        for (int sample = 0; sample < SAMPLES; sample++) {
          times[sample] = Math.max(times[sample], ends[sample] + after[sample]);
        }
      }
    }
    return times;
  }

  /** How long it is likely to be until the reads end. */
  double untilEnd() {
    return mean(endWithout(-1, 0));
  }

  /** How long it is likely to be until a step's turn. */
  double untilTurn(int place) {
    return mean(latest(before(place)));
  }

  Stakes stakes(Candidate candidate) {
    return new Stakes(candidate);
  }

  /** What hangs on one fork's timing, supposing that it is real. */
  final class Stakes {
    private final int place;
    private final int awaited;
    private final float[] sureAt;
    private final float[] others;
    private final float[] own;

    private Stakes(Candidate candidate) {
      place = candidate.level().place;
      awaited = candidate.premises().awaited();
      sureAt = latest(awaited);
      others = endWithout(place, awaited);
      own = remaining(place, 0);
      add(own, newAftermath[place]);
      // An outsider's followers were started on another fork, and start again once it is sure.
      for (int sample = 0; candidate.isOutsider() && sample < SAMPLES; sample++) {
        others[sample] = Math.max(others[sample], sureAt[sample] + followers[place][sample]);
      }
    }

    /** The wait that starting later would add. A delay ends early once the fork is sure. */
    double costOfDelay(double delay) {
      float cost = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        float late = Math.min((float) delay, sureAt[sample]) + own[sample];
        cost += Math.max(others[sample], late) - Math.max(others[sample], own[sample]);
      }
      return cost / SAMPLES;
    }

    /** The share of the fork's doubt that real results will have settled after a delay. */
    double doubtSettledWithin(double delay) {
      double all = 0;
      double settled = 0;
      for (int rest = awaited; rest != 0; rest &= rest - 1) {
        int step = Integer.numberOfTrailingZeros(rest);
        int ended = 0;
        for (float time : end[step]) {
          ended += time <= delay ? 1 : 0;
        }
        all += doubt[step];
        settled += doubt[step] * ended / SAMPLES;
      }
      return all == 0 ? 1 : settled / all;
    }

    /** Of what a second attempt would gain on the first, the share that shortens the wait. */
    double shareOfHedgeThatCounts() {
      float[] first = remaining(place, 0);
      float[] quantiles = timings[place].quantiles();
      int[] ranks = SampleShuffle.SECOND_ATTEMPT.ranks(place);
      double gain = 0;
      double counted = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        // Two attempts at one call are more alike than two calls.
        float ahead = Math.max(0, first[sample] - quantiles[ranks[sample]]) / 2;
        gain += ahead;
        counted += Math.clamp(own[sample] - others[sample], 0, ahead);
      }
      return gain == 0 ? 0 : counted / gain;
    }
  }

  private static int before(int place) {
    return (1 << place) - 1;
  }

  /** Raises some times to others, in the samples where something with these odds happens. */
  private static void raise(float[] times, float[] floors, int[] ranks, double odds) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      if (SampleShuffle.happens(ranks[sample], odds)) {
        times[sample] = Math.max(times[sample], floors[sample]);
      }
    }
  }

  private static void raise(float[] times, float[] floors) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] = Math.max(times[sample], floors[sample]);
    }
  }

  private static void add(float[] times, float[] more) {
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] += more[sample];
    }
  }

  private static double mean(float[] times) {
    double sum = 0;
    for (float time : times) {
      sum += time;
    }
    return sum / SAMPLES;
  }
}
