package dev.forkline.core.room;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one stage may hold. Whoever would put more there waits in the stage before, so the
 * slowest stage sets the pace of all. Thread-safe.
 *
 * <p>A portion may grow while what its namespace and its line hold is small beside what is free. So
 * one line gets two thirds at most, busy ones tend to equal shares, and a newcomer finds room.
 *
 * <p>Portions that grow could all wait for each other. So one in each line may overdraw, until it
 * is empty. The budget never holds more than its memory's limit and one portion.
 */
public final class ByteBudget {
  /** A reply or a message of up to this size is not worth asking room for. */
  public static final int SMALL_BYTES = 32 << 10;

  static final long UNLIMITED_BYTES = 1L << 50;

  /** Portions of one namespace that wait in order, and so can hold each other up. */
  public record Line(String namespace, String name, boolean ofWrites) {
    public Line(String namespace, String name) {
      this(namespace, name, false);
    }

    public Line within(String part) {
      return new Line(namespace, name + " " + part, ofWrites);
    }

    /** A namespace's writes have a share of their own, so that its reads never hold them up. */
    private String tenant() {
      return ofWrites ? namespace + " writes" : namespace;
    }
  }

  /** What a namespace holds, and how many of its portions wait to grow. */
  public record Use(long heldBytes, int waiting) {}

  /** How badly a portion that cannot wait needs to grow. */
  public enum Need {
    /** It leaves half of its share to others, and passes nobody who waits. */
    SPARE,
    /** It leaves a quarter, so that what cannot give way always has some. */
    MODEST,
    /** It may overdraw. */
    PRESSING
  }

  private final MemoryShare memory;
  private final Runnable retry = this::retry;
  private final Map<String, Tenant> tenants = new HashMap<>();
  private final SequencedSet<Queue> queuesThatWait = new LinkedHashSet<>();
  private final SequencedSet<Reservation> overdrawing = new LinkedHashSet<>();
  private long heldBytes;

  /** Leaves out what a namespace has overdrawn, so that the others do not pay for it. */
  private long countedBytes;

  private final AtomicLong portions = new AtomicLong();

  public ByteBudget(long capacityBytes) {
    this(MemoryShare.fixed(capacityBytes, 2 * capacityBytes));
  }

  public ByteBudget(MemoryShare memory) {
    this.memory = memory;
  }

  /** One in which nothing waits. */
  public static ByteBudget unlimited() {
    return new ByteBudget(UNLIMITED_BYTES);
  }

  public long capacityBytes() {
    return memory.capacityBytes();
  }

  public synchronized long heldBytes() {
    return heldBytes;
  }

  public synchronized Use use(String namespace) {
    Tenant tenant = tenants.get(namespace);
    return tenant == null ? new Use(0, 0) : new Use(tenant.heldBytes, tenant.waiting);
  }

  /** Those with a portion that waits, in no order and with repeats. */
  public synchronized List<String> namespacesWaiting() {
    return queuesThatWait.stream().map(it -> it.waiting.getFirst().line.namespace()).toList();
  }

  /** An empty portion. In its line, it comes after those that were made before it. */
  public Reservation portion(Line line) {
    return new Reservation(line);
  }

  /** Other budgets may have freed memory, which nothing in this one would notice. */
  private void retry() {
    List<Runnable> served;
    synchronized (this) {
      served = serve();
      if (!queuesThatWait.isEmpty()) {
        memory.remind(retry);
      }
    }
    served.forEach(Runnable::run);
  }

  /** Serves each line that waits in turn, and returns whom to tell. */
  private List<Runnable> serve() {
    if (queuesThatWait.isEmpty()) {
      return List.of();
    }
    var served = new ArrayList<Runnable>(0);
    for (int refused = 0; refused < queuesThatWait.size(); ) {
      Queue queue = queuesThatWait.getFirst();
      queuesThatWait.addLast(queue);
      Reservation first = queue.waiting.getFirst();
      Reservation next =
          queue.overdrawer != null && queue.overdrawer.onGrown != null ? queue.overdrawer : first;
      if (next.takeInTurn(next.wantedBytes)) {
        served.add(requireNonNull(next.onGrown));
        next.leaveQueue();
        refused = 0;
      } else {
        refused++;
      }
    }
    return served;
  }

  private static final class Tenant {
    final Map<String, Queue> queues = new HashMap<>(4);
    long heldBytes;
    long countedBytes;
    int waiting;
  }

  /** A line, for as long as a portion in it holds or wants something. */
  private static final class Queue {
    final Tenant tenant;
    final TreeSet<Reservation> waiting = new TreeSet<>(Comparator.comparingLong(it -> it.number));
    long heldBytes;
    int members;
    @Nullable Reservation overdrawer;

    Queue(Tenant tenant) {
      this.tenant = tenant;
    }
  }

  /** What one reply, message or step holds. Sizes are its whole, and not what it adds. */
  public final class Reservation implements AutoCloseable {
    private final Line line;
    private @Nullable Queue queue;
    private volatile @Nullable Runnable onGrown;
    private final long number = portions.incrementAndGet();
    private long bytes;
    private long wantedBytes;
    private boolean closed;

    private Reservation(Line line) {
      this.line = line;
    }

    public Line line() {
      return line;
    }

    /** Whether it could still grow without overdrawing. */
    public boolean isWithinShare() {
      synchronized (ByteBudget.this) {
        if (closed || !tenants.containsKey(line.tenant())) {
          return closed || countedBytes < capacityBytes();
        }
        join();
        boolean within = fits(bytes, 4);
        leaveIfIdle();
        return within;
      }
    }

    /**
     * Returns false if it must wait. It then grows in its turn, and {@code onGrown} runs, on any
     * thread. Asking again replaces the wish.
     */
    public boolean growTo(long wanted, Runnable onGrown) {
      synchronized (ByteBudget.this) {
        if (closed || wanted <= bytes) {
          return true;
        }
        Queue own = join();
        boolean mayGoFirst = equals(own.overdrawer) || !hasElderWaiting();
        if (!mayGoFirst || !takeInTurn(wanted)) {
          wantedBytes = wanted;
          this.onGrown = onGrown;
          if (own.waiting.add(this)) {
            own.tenant.waiting++;
            queuesThatWait.add(own);
            memory.remind(retry);
          }
          return false;
        }
        if (this.onGrown == null) {
          return true;
        }
      }
      stopWaiting();
      return true;
    }

    /** Grows now, or not at all. */
    public boolean tryGrowTo(long wanted, Need need) {
      synchronized (ByteBudget.this) {
        if (closed || wanted <= bytes) {
          return true;
        }
        Queue own = join();
        boolean granted =
            switch (need) {
              case SPARE -> own.waiting.isEmpty() && fits(wanted, 1);
              case MODEST -> fits(wanted, 2);
              case PRESSING -> fits(wanted, 4) || hasCredit() || equals(own.overdrawer);
            };
        if (granted) {
          hold(wanted);
        }
        leaveIfIdle();
        return granted;
      }
    }

    /** Says what it really holds, which may be more than it was granted. */
    public void resize(long real) {
      change(
          () -> {
            if (!closed && real != bytes) {
              join();
              hold(real);
            }
          });
    }

    public void stopWaiting() {
      // Most never wait, and need not take the lock that the whole node shares.
      if (onGrown != null) {
        change(this::leaveQueue);
      }
    }

    /** Gives all back. It takes nothing afterwards, and never waits. */
    @Override
    public void close() {
      change(
          () -> {
            closed = true;
            if (queue != null) {
              leaveQueue();
              hold(0);
            }
          });
    }

    private void change(Runnable change) {
      List<Runnable> served;
      synchronized (ByteBudget.this) {
        change.run();
        leaveIfIdle();
        served = serve();
      }
      served.forEach(Runnable::run);
    }

    private boolean hasElderWaiting() {
      TreeSet<Reservation> waiting = requireNonNull(queue).waiting;
      return !waiting.isEmpty() && waiting.getFirst().number < number;
    }

    private boolean takeInTurn(long wanted) {
      Queue own = requireNonNull(queue);
      if (wanted > bytes && !fits(wanted, 4)) {
        if ((own.overdrawer != null && !equals(own.overdrawer)) || !mayOverdraw()) {
          return false;
        }
        own.overdrawer = this;
        overdrawing.add(this);
      }
      hold(Math.max(bytes, wanted));
      return true;
    }

    private boolean fits(long wanted, int timesWhatIsFree) {
      Queue own = requireNonNull(queue);
      long more = wanted - bytes;
      long free = capacityBytes() - countedBytes - more;
      return own.tenant.heldBytes + own.heldBytes + 2 * more <= timesWhatIsFree * free;
    }

    private boolean hasCredit() {
      return requireNonNull(queue).tenant.heldBytes < capacityBytes()
          && heldBytes < memory.limitBytes();
    }

    /** The first to overdraw always goes on, and so does each namespace's while the bound holds. */
    private boolean mayOverdraw() {
      if (hasCredit()) {
        return true;
      }
      for (Reservation elder : overdrawing) {
        if (heldBytes >= memory.limitBytes() || elder.line.tenant().equals(line.tenant())) {
          return equals(elder);
        }
      }
      return true;
    }

    private void hold(long next) {
      Queue own = requireNonNull(queue);
      long capacity = capacityBytes();
      long more = next - bytes;
      memory.add(more);
      countedBytes -= own.tenant.countedBytes;
      own.tenant.heldBytes += more;
      own.tenant.countedBytes = Math.min(own.tenant.heldBytes, capacity - capacity / 5);
      countedBytes += own.tenant.countedBytes;
      own.heldBytes += more;
      heldBytes += more;
      bytes = next;
      if (next == 0 && equals(own.overdrawer)) {
        own.overdrawer = null;
        overdrawing.remove(this);
      }
    }

    private Queue join() {
      if (queue == null) {
        Tenant tenant = tenants.computeIfAbsent(line.tenant(), _ -> new Tenant());
        queue = tenant.queues.computeIfAbsent(line.name(), _ -> new Queue(tenant));
        queue.members++;
      }
      return queue;
    }

    private void leaveQueue() {
      onGrown = null;
      if (queue != null && queue.waiting.remove(this)) {
        queue.tenant.waiting--;
        if (queue.waiting.isEmpty()) {
          queuesThatWait.remove(queue);
        }
      }
    }

    private void leaveIfIdle() {
      if (queue != null && bytes == 0 && onGrown == null) {
        if (--queue.members == 0) {
          queue.tenant.queues.remove(line.name());
          if (queue.tenant.queues.isEmpty()) {
            tenants.remove(line.tenant());
          }
        }
        queue = null;
      }
    }
  }
}
