package dev.forkline.core.speculation;

import java.util.Arrays;

/**
 * The paths of one {@link ForkTree}. A path leads to a value or a fork, on some guesses, with some
 * odds. It is a row in these arrays, and a list of paths is known by its first row.
 */
final class Paths {
  /** The end of a list, and so the empty one. */
  static final int END = -1;

  /** The one path that rests on nothing, and the list of it. */
  static final int SURE = 0;

  /** Odds are estimates, and must never add up to what passes for certainty. */
  static final double ALMOST_SURE = 0.999;

  private static final int FIRST_ROWS = 128;

  /** A set of guesses is the bits of a long. Any more are taken to be independent of the rest. */
  private static final int MAX_GUESSES = Long.SIZE;

  private int rows;
  private int[] subject = new int[FIRST_ROWS];
  private int[] earlier = new int[FIRST_ROWS];
  private int[] next = new int[FIRST_ROWS];
  private int[] awaited = new int[FIRST_ROWS];
  private long[] guesses = new long[FIRST_ROWS];
  private double[] odds = new double[FIRST_ROWS];

  private int guessCount;
  private final int[] guessPath = new int[MAX_GUESSES];
  private final int[] guessFacet = new int[MAX_GUESSES];
  private final long[] contrary = new long[MAX_GUESSES];
  private final long[] agreeing = new long[MAX_GUESSES];

  void clear() {
    rows = 0;
    guessCount = 0;
    add(0, 0, 1, 0);
  }

  /** A new path, which is in no list. */
  int add(int leadsTo, long restsOn, double itsOdds, int awaits) {
    if (rows == subject.length) {
      grow();
    }
    subject[rows] = leadsTo;
    earlier[rows] = SURE;
    next[rows] = END;
    guesses[rows] = restsOn;
    odds[rows] = itsOdds;
    awaited[rows] = awaits;
    return rows++;
  }

  private void grow() {
    subject = Arrays.copyOf(subject, 2 * rows);
    earlier = Arrays.copyOf(earlier, 2 * rows);
    next = Arrays.copyOf(next, 2 * rows);
    awaited = Arrays.copyOf(awaited, 2 * rows);
    guesses = Arrays.copyOf(guesses, 2 * rows);
    odds = Arrays.copyOf(odds, 2 * rows);
  }

  /** The number of the value or the prospect that it leads to. */
  int subject(int path) {
    return subject[path];
  }

  /** Of a path that {@link #both} made, the first of the two; else {@link #SURE}. */
  int earlier(int path) {
    return earlier[path];
  }

  int next(int path) {
    return next[path];
  }

  long guesses(int path) {
    return guesses[path];
  }

  double odds(int path) {
    return odds[path];
  }

  /** A bit for each step, counted from the turn, whose result could refute it. */
  int awaited(int path) {
    return awaited[path];
  }

  boolean isSure(int path) {
    return odds[path] == 1;
  }

  /** Adds a path to a list. Where two rejoin, their odds add up, and only common guesses count. */
  int offer(int list, int leadsTo, long restsOn, double itsOdds, int awaits) {
    int last = END;
    for (int path = list; path != END; path = next[path]) {
      if (subject[path] == leadsTo) {
        awaited[path] = odds[path] >= itsOdds ? awaited[path] : awaits;
        guesses[path] &= restsOn;
        odds[path] = Math.min(odds[path] + itsOdds, ALMOST_SURE);
        return list;
      }
      last = path;
    }
    return link(list, last, add(leadsTo, restsOn, itsOdds, awaits));
  }

  /** The same, on what another path rests on. */
  int offer(int list, int leadsTo, int under) {
    return offer(list, leadsTo, guesses[under], odds[under], awaited[under]);
  }

  /** Puts a path into a list that has its likeliest first, behind any that are as likely. */
  int rank(int list, int path) {
    int before = END;
    for (int other = list; other != END && odds[other] >= odds[path]; other = next[other]) {
      before = other;
    }
    return link(list, before, path);
  }

  private int link(int list, int before, int path) {
    if (before == END) {
      next[path] = list;
      return path;
    }
    next[path] = next[before];
    next[before] = path;
    return list;
  }

  /** Those of a list that have these odds at least, likeliest first. */
  int ranked(int list, double leastOdds) {
    int ranked = END;
    for (int path = list; path != END; ) {
      int rest = next[path];
      ranked = odds[path] >= leastOdds ? rank(ranked, path) : ranked;
      path = rest;
    }
    return ranked;
  }

  int limit(int list, int most) {
    int last = list;
    for (int kept = 1; kept < most && last != END; kept++) {
      last = next[last];
    }
    if (last != END) {
      next[last] = END;
    }
    return list;
  }

  /** That both hold; {@link #END} if they cannot. A guess that both make counts once. */
  int both(int first, int second) {
    double sharedOdds = 1;
    for (long theirs = guesses[second]; theirs != 0; theirs &= theirs - 1) {
      int guess = Long.numberOfTrailingZeros(theirs);
      if ((contrary[guess] & guesses[first]) != 0) {
        return END;
      }
      for (long ours = agreeing[guess] & guesses[first]; ours != 0; ours &= ours - 1) {
        double ourOdds = odds[guessPath[Long.numberOfTrailingZeros(ours)]];
        sharedOdds = Math.min(sharedOdds, Math.max(ourOdds, odds[guessPath[guess]]));
      }
    }
    double together =
        Math.min(odds[first] * odds[second] / sharedOdds, Math.min(odds[first], odds[second]));
    int path =
        add(
            subject[second],
            guesses[first] | guesses[second],
            together,
            awaited[first] | awaited[second]);
    earlier[path] = first;
    return path;
  }

  /** Makes a guess of the value that a path leads to, and has the path rest on that too. */
  void assume(int path, Facet facet, GuessableFacets wiring, FacetValues values) {
    if (guessCount == MAX_GUESSES) {
      return;
    }
    int guess = guessCount++;
    guessPath[guess] = path;
    guessFacet[guess] = facet.id;
    contrary[guess] = 0;
    agreeing[guess] = 1L << guess;
    guesses[path] |= 1L << guess;
    for (int other = 0; other < guess; other++) {
      Facet theirs = wiring.facet(guessFacet[other]);
      if (theirs.step == facet.step) {
        switch (values.relate(facet, subject[path], theirs, guessedValue(other))) {
          case AGREEING -> relate(agreeing, guess, other);
          case CONTRARY -> relate(contrary, guess, other);
          case UNRELATED -> {}
        }
      }
    }
  }

  private static void relate(long[] relation, int guess, int other) {
    relation[guess] |= 1L << other;
    relation[other] |= 1L << guess;
  }

  int guessedFacet(int guess) {
    return guessFacet[guess];
  }

  int guessedValue(int guess) {
    return subject[guessPath[guess]];
  }
}
