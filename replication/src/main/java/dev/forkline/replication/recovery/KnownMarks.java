package dev.forkline.replication.recovery;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one incarnation of a replica knows of the others' marks. Thread-safe.
 *
 * <p>A mark is stale once a start without it has been trusted: one on another machine, or of an
 * older release. Every way back to trust asks a majority. So a replica confirms a mark only if each
 * start that has asked it anything has shown that mark, and a mark needs a majority's confirmation.
 */
public final class KnownMarks {
  private record Ticket(long incarnation, long number) {}

  /**
   * @param holder the incarnation that showed the mark last
   * @param stranger one that has asked a question since, and has not shown it
   */
  private record Known(MarkStamp stamp, long heardAt, long holder, @Nullable Long stranger) {
    Known heldBy(long incarnation, @Nullable Long asker) {
      return new Known(stamp, heardAt, incarnation, asker);
    }

    boolean hasMissedAStartBefore(long incarnation) {
      return stranger != null && stranger != incarnation;
    }
  }

  private final Map<String, Ticket> tickets = new HashMap<>();
  private final Map<String, Known> marks = new HashMap<>();

  /** The number must be one that has never been used. */
  public synchronized void giveTicket(Standing to, long number) {
    tickets.put(to.id(), new Ticket(to.incarnation(), number));
  }

  /** Returns false without a valid ticket: the network may have held it up past a later start. */
  public synchronized boolean checkIn(Standing from, long ticket, MarkStamp stamp, long nanos) {
    if (!new Ticket(from.incarnation(), ticket).equals(tickets.get(from.id()))) {
      return false;
    }
    Known last = marks.get(from.id());
    if (last == null || last.holder != from.incarnation() || last.stamp.serial() < stamp.serial()) {
      marks.put(from.id(), new Known(stamp, nanos, from.incarnation(), null));
    }
    return true;
  }

  /** Call this for every question of a poll that is answered. */
  public synchronized void askedBy(Standing asker) {
    long asking = asker.incarnation();
    tickets.computeIfPresent(asker.id(), (_, own) -> own.incarnation == asking ? own : null);
    Known known = marks.get(asker.id());
    if (known == null || known.holder == asking) {
      return;
    }
    if (known.hasMissedAStartBefore(asking)) {
      marks.remove(asker.id());
    } else {
      marks.put(asker.id(), known.heldBy(known.holder, asking));
    }
  }

  /** Whether, for all that this replica has seen, the mark is current. */
  public synchronized boolean confirm(Standing shower, MarkStamp stamp, long nanos) {
    Known known = marks.get(shower.id());
    if (known != null && known.hasMissedAStartBefore(shower.incarnation())) {
      marks.remove(shower.id());
      return false;
    }
    if (known == null || !stamp.continues(known.stamp, nanos - known.heardAt)) {
      return false;
    }
    marks.put(shower.id(), known.heldBy(shower.incarnation(), null));
    return true;
  }

  /** Whether a stamp that was not confirmed may only have been slow on its way. */
  public synchronized boolean isOnlyLate(Standing shower, MarkStamp stamp) {
    Known known = marks.get(shower.id());
    return known != null && stamp.continues(known.stamp, 0);
  }

  /** The members may change, and a poll then need not ask this replica. */
  public synchronized void forgetAll() {
    tickets.clear();
    marks.clear();
  }
}
