package dev.forkline.replication.recovery;

/**
 * How far a replica may take part in its group.
 *
 * <pre>
 * start --> Suspect --(a poll suffices)--> Bound --(its disk reaches the bound)--> Whole
 * </pre>
 */
public sealed interface Trust {

  /** Nothing is known of what it has forgotten. It takes no part at all. */
  record Suspect() implements Trust {}

  /** It voted in no term above {@code term}, and acknowledged nothing needed after {@code owed}. */
  record Bound(long term, Position owed) implements Trust {}

  /** Its log holds all that it owed. It may still have forgotten votes up to {@code term}. */
  record Whole(long term) implements Trust {}

  /** What a replica starts with, whatever its disk holds. */
  static Trust atStart() {
    return new Suspect();
  }

  /** The highest term in which it may have voted without remembering. */
  default long floor() {
    return switch (this) {
      case Suspect _ -> 0;
      case Bound bound -> bound.term();
      case Whole whole -> whole.term();
    };
  }

  /** Whether it may take entries from, and so count towards the commits of, a leader of a term. */
  default boolean follows(long leaderTerm) {
    return !(this instanceof Suspect) && leaderTerm >= floor();
  }

  /** Whether it may vote in a term for a candidate, itself included, whose log ends there. */
  default boolean votes(long term, Position candidateLast) {
    return switch (this) {
      case Suspect _ -> false;
      case Bound bound -> term > bound.term() && candidateLast.reaches(bound.owed());
      case Whole whole -> term > whole.term();
    };
  }

  /**
   * Each sufficient poll is right by itself, so the lower bound wins. The higher may name an entry
   * that never committed and is gone, or keep running away from a replica that is catching up.
   */
  default Trust polled(Bound found) {
    return switch (this) {
      case Suspect _ -> found;
      case Bound bound ->
          found.owed().reaches(bound.owed())
              ? bound
              : new Bound(Math.max(bound.term(), found.term()), found.owed());
      case Whole _ -> this;
    };
  }

  /** After a vote that Raft's own state does not show. */
  default Trust votedIn(long term) {
    return switch (this) {
      case Suspect _ -> this;
      case Bound bound -> new Bound(Math.max(term, bound.term()), bound.owed());
      case Whole whole -> new Whole(Math.max(term, whole.term()));
    };
  }

  /** Once it has deleted its own log, which ended there, it must still vote as if it held it. */
  default Trust owing(Position last) {
    return switch (this) {
      case Suspect _ -> this;
      case Bound bound when bound.owed().reaches(last) -> bound;
      case Bound _, Whole _ -> new Bound(floor(), last);
    };
  }

  /** The term must be on the disk too, or the next restart would forget it a second time. */
  default Trust holding(long term, Position last) {
    return this instanceof Bound bound && term >= bound.term() && last.reaches(bound.owed())
        ? new Whole(bound.term())
        : this;
  }
}
