package dev.forkline.replication.recovery;

import java.util.Comparator;

/** A log entry's place. Of two logs, the one whose last position is greater is more complete. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position EMPTY = new Position(0, -1);

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }
}
