package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.GuessableFacets.REACH;
import static dev.forkline.core.speculation.Latency.SAMPLES;

import java.util.Arrays;
import java.util.List;

/**
 * A few dozen ways in which the steps ahead may go: how long each takes, and which guesses miss.
 * They show how much of a change to one call's end would reach the end of all the reads.
 *
 * <p>Times are {@link Samples} from now, by a step's place after the turn. Every other call is
 * assumed to start at once. Otherwise each of two calls that matter only together would wait for
 * the other. Steps that cannot start early, such as writes, run one after another once all before
 * them have ended.
 */
final class SampledFutures {
  /** Its part of a {@link Workspace}. */
  static final class Rows {
    /** How long a new call of a step takes, with its {@link #aftermath} if that call were new. */
    private final int[][] anew = new int[REACH][SAMPLES];

    /** When a step's likeliest call ends. */
    private final int[][] end = new int[REACH][SAMPLES];

    /** How much longer the reads take after that, because later steps must wait for their turn. */
    private final int[][] tail = new int[REACH][SAMPLES];

    /** The tail, or more if the guess at its output missed. */
    private final int[][] aftermath = new int[REACH][SAMPLES];

    /** How long the later steps take that must be called again if its arguments change. */
    private final int[][] followers = new int[REACH][SAMPLES];

    /** The odds that a step's result refutes a guess. */
    private final double[] doubt = new double[REACH];

    /** The tail of the step before the turn. */
    private final int[] inTurn = new int[SAMPLES];

    private final int[] sureAt = new int[SAMPLES];
    private final int[] others = new int[SAMPLES];
    private final int[] spare = new int[SAMPLES];
  }

  private final ForkTree tree;
  private final Rows rows;

  SampledFutures(ForkTree tree, List<Candidate> candidates, long now) {
    this.tree = tree;
    rows = tree.space.samples;
    Arrays.fill(rows.inTurn, 0);
    for (int place = 0; place < tree.depth; place++) {
      if (!tree.level(place).sure) {
        clear(place);
      }
    }
    boolean racing = false;
    for (int place = tree.depth - 1; place >= 0; place--) {
      ForkLevel level = tree.level(place);
      // The writes after the last read add the same to every future.
      racing |= isInRace(level);
      if (racing && !level.sure) {
        takeTurn(level);
        chargeSources(level);
      }
    }
    expectEnds(candidates, now);
  }

  private void clear(int place) {
    Arrays.fill(rows.anew[place], 0);
    Arrays.fill(rows.end[place], 0);
    Arrays.fill(rows.aftermath[place], 0);
    Arrays.fill(rows.followers[place], 0);
    rows.doubt[place] = 0;
  }

  /** Whether it is a read still to end, or something that one waits for. */
  private boolean isInRace(ForkLevel level) {
    GuessableFacets.Links links = tree.links(level);
    return !level.sure && (links.early || links.holdsBack || links.offers.length > 0);
  }

  /**
   * Gives a step its tail, and adds its own time to that of earlier steps if it cannot be early.
   */
  private void takeTurn(ForkLevel level) {
    int place = level.place;
    int[] own = remaining(place, 0);
    int[] anew = rows.anew[place];
    int[] aftermath = rows.aftermath[place];
    System.arraycopy(rows.inTurn, 0, rows.tail[place], 0, SAMPLES);
    for (int sample = 0; sample < SAMPLES; sample++) {
      aftermath[sample] = Math.max(aftermath[sample], rows.inTurn[sample]);
      anew[sample] = Math.max(anew[sample], rows.inTurn[sample]) + own[sample];
    }
    if (!tree.links(level).early) {
      Samples.add(own, aftermath);
      SampleShuffle.RUNS.raise(place, level.mayRunOdds, rows.inTurn, own);
    }
  }

  /** Adds the time of calling a step again to what a miss costs at each step that it reads. */
  private void chargeSources(ForkLevel level) {
    if (!level.isOpen) {
      return;
    }
    GuessableFacets.Links links = tree.links(level);
    int[] redo = rows.spare;
    System.arraycopy(rows.followers[level.place], 0, redo, 0, SAMPLES);
    if (links.early) {
      SampleShuffle.RUNS.raise(level.place, level.mayRunOdds, redo, rows.anew[level.place]);
    }
    for (int barrier : links.barriers) {
      if (barrier >= tree.turn) {
        Samples.raise(rows.aftermath[barrier - tree.turn], redo);
      }
    }
    for (Facet facet : links.evaluated ? links.needs : links.condition) {
      ForkLevel source = tree.unsureSource(facet);
      if (source != null) {
        charge(source, facet, redo);
      }
    }
  }

  private void charge(ForkLevel source, Facet facet, int[] redo) {
    int place = source.place;
    double miss = tree.missOdds(source, facet);
    double newMiss = source.hasLanded ? 1 - tree.guesser.usualOdds(facet) : miss;
    SampleShuffle.MISSES.raise(place, miss, rows.aftermath[place], redo);
    SampleShuffle.MISSES.raise(place, newMiss, rows.anew[place], redo);
    if (source.isOpen) {
      double follows = tree.guesser.followsArguments(facet);
      SampleShuffle.FOLLOWS.raise(place, follows, rows.followers[place], redo);
    }
    rows.doubt[place] = Math.max(rows.doubt[place], miss);
  }

  private void expectEnds(List<Candidate> candidates, long now) {
    int next = 0;
    for (int place = 0; place < tree.depth; place++) {
      ForkLevel level = tree.level(place);
      long elapsed = 0;
      for (; next < candidates.size() && candidates.get(next).level().place == place; next++) {
        elapsed = candidates.get(next).leads() ? candidates.get(next).elapsedMillis(now) : elapsed;
      }
      if (isInRace(level) && !level.hasLanded) {
        int[] times = remaining(place, Samples.ticks((double) elapsed));
        if (!tree.links(level).early) {
          Samples.add(times, latest(before(place), rows.sureAt));
        }
        SampleShuffle.RUNS.raise(place, level.mayRunOdds, rows.end[place], times);
      }
    }
  }

  private int[] quantiles(int place) {
    return tree.links(tree.level(place)).times.timing().quantiles();
  }

  /** How long a call still takes, given that it has taken so long. It uses the spare row. */
  private int[] remaining(int place, int elapsed) {
    int[] quantiles = quantiles(place);
    int past = 0;
    while (past < SAMPLES && quantiles[past] <= elapsed) {
      past++;
    }
    int[] times = rows.spare;
    byte[] ranks = SampleShuffle.TIME.ranks(place);
    for (int sample = 0; sample < SAMPLES; sample++) {
      times[sample] =
          past == SAMPLES
              ? elapsed * (ranks[sample] + 1) / (2 * SAMPLES)
              : quantiles[past + ranks[sample] * (SAMPLES - past) / SAMPLES] - elapsed;
    }
    return times;
  }

  /** When the last of some steps ends. */
  private int[] latest(int places, int[] times) {
    Arrays.fill(times, 0);
    for (int rest = places; rest != 0; rest &= rest - 1) {
      int place = Integer.numberOfTrailingZeros(rest);
      if (!tree.level(place).sure) {
        Samples.raise(times, rows.end[place]);
      }
    }
    return times;
  }

  /** When the reads end, leaving out one step, if the guesses at some others are right. */
  private int[] endWithout(int leftOut, int guessedRight, int[] times) {
    System.arraycopy(rows.inTurn, 0, times, 0, SAMPLES);
    for (int place = 0; place < tree.depth; place++) {
      ForkLevel level = tree.level(place);
      if (!level.sure && place != leftOut && tree.links(level).early) {
        int[] ends = rows.end[place];
        int[] after = ((guessedRight & 1 << place) == 0 ? rows.aftermath : rows.tail)[place];
        for (int sample = 0; sample < SAMPLES; sample++) {
          times[sample] = Math.max(times[sample], ends[sample] + after[sample]);
        }
      }
    }
    return times;
  }

  /** How many milliseconds it is likely to be until the reads end. */
  double untilEnd() {
    return Samples.meanMillis(endWithout(-1, 0, rows.spare));
  }

  /** How many milliseconds it is likely to be until a step's turn. */
  double untilTurn(int place) {
    return Samples.meanMillis(latest(before(place), rows.spare));
  }

  /** They are good until the next are asked for. */
  Stakes stakes(Candidate candidate) {
    return new Stakes(candidate);
  }

  /** What hangs on one fork's timing, supposing that it is real. Its times are milliseconds. */
  final class Stakes {
    private final int place;
    private final int awaited;
    private final int[] sureAt;
    private final int[] others;
    private final int[] own;

    private Stakes(Candidate candidate) {
      place = candidate.level().place;
      awaited = tree.space.paths.awaited(candidate.path());
      sureAt = latest(awaited, rows.sureAt);
      others = endWithout(place, awaited, rows.others);
      own = rows.anew[place];
      // An outsider's followers were started on another fork, and start again once it is sure.
      if (candidate.isOutsider()) {
        int[] followers = rows.followers[place];
        for (int sample = 0; sample < SAMPLES; sample++) {
          others[sample] = Math.max(others[sample], sureAt[sample] + followers[sample]);
        }
      }
    }

    /** The wait that starting later would add. A delay ends early once the fork is sure. */
    double costOfDelay(double millis) {
      int delay = Samples.ticks(millis);
      long cost = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        int late = Math.min(delay, sureAt[sample]) + own[sample];
        cost += Math.max(others[sample], late) - Math.max(others[sample], own[sample]);
      }
      return Samples.meanMillis(cost);
    }

    /** The share of the fork's doubt that real results will have settled after a delay. */
    double doubtSettledWithin(double millis) {
      int delay = Samples.ticks(millis);
      double all = 0;
      double settled = 0;
      for (int rest = awaited; rest != 0; rest &= rest - 1) {
        int step = Integer.numberOfTrailingZeros(rest);
        int ended = 0;
        for (int time : rows.end[step]) {
          ended += time <= delay ? 1 : 0;
        }
        all += rows.doubt[step];
        settled += rows.doubt[step] * ended / SAMPLES;
      }
      return all == 0 ? 1 : settled / all;
    }

    /** Of what a second attempt would gain on the first, the share that shortens the wait. */
    double shareOfHedgeThatCounts() {
      int[] first = remaining(place, 0);
      int[] quantiles = quantiles(place);
      byte[] ranks = SampleShuffle.SECOND_ATTEMPT.ranks(place);
      long gain = 0;
      long counted = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        // Two attempts at one call are more alike than two calls.
        int ahead = Math.max(0, first[sample] - quantiles[ranks[sample]]) / 2;
        gain += ahead;
        counted += Math.clamp(own[sample] - others[sample], 0, ahead);
      }
      return gain == 0 ? 0 : (double) counted / gain;
    }
  }

  private static int before(int place) {
    return (1 << place) - 1;
  }
}
