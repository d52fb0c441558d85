package dev.forkline.core.predictor;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A way to cut a piece out of a clue's {@link Words}: some of its fields, and some words of those.
 * The piece is a clue too. Its name spells the cut, so a pattern that holds it needs nothing else.
 */
record Piece(String whole, Span fields, Span words) {
  /** Stands between the whole's name and the cut. Unicode reserves it for a program's own use. */
  private static final char MARK = '\uFDD1';

  /** In a name, each index is this letter, moved by so much. */
  private static final char ZERO = 'a';

  private static final int CUT_CHARS = 5;

  /** From one index through another. Below 0 they count from the end, so -1 is the last. */
  record Span(int first, int last) {
    static final Span ALL = new Span(0, -1);

    /**
     * The ways to count these out of so many. The first lets the span stretch, as a service's name
     * does inside its pod's.
     */
    static List<Span> all(int first, int last, int count) {
      var stretching = new Span(first, last - count);
      return stretching.equals(ALL)
          ? List.of(ALL)
          : List.of(stretching, new Span(first, last), new Span(first - count, last - count));
    }

    int firstOf(int count) {
      return first < 0 ? count + first : first;
    }

    int lastOf(int count) {
      return last < 0 ? count + last : last;
    }

    boolean fits(int count) {
      return 0 <= firstOf(count) && firstOf(count) <= lastOf(count) && lastOf(count) < count;
    }
  }

  /** The cuts that leave a name's stem, which outlasts a roll-out or a new port. */
  static List<Piece> stemsOf(String whole) {
    return List.of(
        new Piece(whole, Span.ALL, new Span(0, -2)), new Piece(whole, Span.ALL, new Span(0, -3)));
  }

  /** The cuts that give these words of a clue. */
  static List<Piece> giving(String whole, Words name, int first, int last) {
    int before = name.before(name.fieldOf(first));
    int within = name.before(name.fieldOf(last) + 1) - before;
    var pieces = new ArrayList<Piece>();
    for (Span fields : Span.all(name.fieldOf(first), name.fieldOf(last), name.fieldCount())) {
      for (Span words : Span.all(first - before, last - before, within)) {
        pieces.add(new Piece(whole, fields, words));
      }
    }
    return pieces;
  }

  /** Null if that is the name of a whole clue. */
  static @Nullable Piece named(String name) {
    int at = name.length() - CUT_CHARS;
    return at < 0 || name.charAt(at) != MARK
        ? null
        : new Piece(name.substring(0, at), spanAt(name, at + 1), spanAt(name, at + 3));
  }

  private static Span spanAt(String name, int at) {
    return new Span(name.charAt(at) - ZERO, name.charAt(at + 1) - ZERO);
  }

  String name() {
    return whole + MARK + spell(fields) + spell(words);
  }

  private static String spell(Span span) {
    return Character.toString(ZERO + span.first()) + Character.toString(ZERO + span.last());
  }

  /** Null if the name is too short for it. */
  @Nullable String of(Words name) {
    if (!fields.fits(name.fieldCount())) {
      return null;
    }
    int before = name.before(fields.firstOf(name.fieldCount()));
    int within = name.before(fields.lastOf(name.fieldCount()) + 1) - before;
    return words.fits(within)
        ? name.text(before + words.firstOf(within), before + words.lastOf(within))
        : null;
  }

  /** Null unless the question has the whole, and that has such a piece. */
  @Nullable String in(Question question) {
    Clue clue = question.clue(whole);
    return clue == null || !clue.value().isTextual() ? null : of(new Words(clue.value().asText()));
  }
}
