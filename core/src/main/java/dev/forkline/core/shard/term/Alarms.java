package dev.forkline.core.shard.term;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's timers. Those due at the same moment ring in the order in which they were made. */
public final class Alarms {
  public static final long NEVER = Long.MAX_VALUE;

  private final TimeHeap times = new TimeHeap();

  /** By their entries among the times. */
  private final List<@Nullable Alarm> pending = new ArrayList<>();

  private long made;

  public Alarm make(Runnable action) {
    return new Alarm(made++, action);
  }

  public long nextAt() {
    return times.isEmpty() ? NEVER : times.firstTime();
  }

  /** Clears those that are due, and gives their actions. */
  public List<Runnable> takeDue(long now) {
    var due = new ArrayList<Runnable>();
    while (nextAt() <= now) {
      Alarm first = requireNonNull(pending.get(times.first()));
      due.add(first.action);
      first.clear();
    }
    return due;
  }

  /** One timer. Its action must be harmless when it finds nothing to do. */
  public final class Alarm {
    private final long order;
    private final Runnable action;
    private long at = NEVER;
    private int entry;

    private Alarm(long order, Runnable action) {
      this.order = order;
      this.action = action;
    }

    /** Makes it ring at {@code time}, unless it is set to ring sooner. */
    public void ringBy(long time) {
      if (time < at) {
        clear();
        at = time;
        entry = times.add(time, order);
        if (entry == pending.size()) {
          pending.add(null);
        }
        pending.set(entry, this);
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
        times.remove(entry);
        pending.set(entry, null);
        at = NEVER;
      }
    }
  }
}
