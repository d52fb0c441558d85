package dev.forkline.core.shard.term;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** A leader's timers. Those due at the same moment ring in the order in which they were made. */
public final class Alarms {
  public static final long NEVER = Long.MAX_VALUE;

  private final TreeSet<Alarm> pending = new TreeSet<>();
  private long made;

  public Alarm make(Runnable action) {
    return new Alarm(made++, action);
  }

  public long nextAt() {
    return pending.isEmpty() ? NEVER : pending.first().at;
  }

  /** Clears those that are due, and gives their actions. */
  public List<Runnable> takeDue(long now) {
    var due = new ArrayList<Runnable>();
    while (nextAt() <= now) {
      due.add(pending.first().action);
      pending.first().clear();
    }
    return due;
  }

  /** One timer. Its action must be harmless when it finds nothing to do. */
  public final class Alarm implements Comparable<Alarm> {
    private final long order;
    private final Runnable action;
    private long at = NEVER;

    private Alarm(long order, Runnable action) {
      this.order = order;
      this.action = action;
    }

    /** Makes it ring at {@code time}, unless it is set to ring sooner. */
    public void ringBy(long time) {
      if (time < at) {
        clear();
        at = time;
        pending.add(this);
      }
    }

    /** Puts it off, if it is set to ring sooner. */
    public void ringNoSoonerThan(long time) {
      if (at < time) {
        clear();
        ringBy(time);
      }
    }

    public void clear() {
      if (at != NEVER) {
        pending.remove(this);
        at = NEVER;
      }
    }

    @Override
    public int compareTo(Alarm other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }
}
