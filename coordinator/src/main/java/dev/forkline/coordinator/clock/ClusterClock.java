package dev.forkline.coordinator.clock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Epoch milliseconds that do not follow this machine's wall clock. The wall clock is read once, at
 * the start; from then on time is monotonic, and is drawn towards the peers' median.
 *
 * <p>A node that starts takes the time of the running cluster. When all start together, they take
 * the median of their wall clocks. Either way, one wrong clock among three changes nothing.
 */
public final class ClusterClock {
  /**
   * Clocks this close agree. It is above a message's delay, which would else drag all backwards.
   */
  private static final long TOLERANCE_MILLIS = 200;

  /** Two clocks that agree with the median can differ by this much. */
  public static final long MAX_SKEW_MILLIS = 2 * TOLERANCE_MILLIS;

  /** How long a start waits for a majority that agrees, before it settles for those it has. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** Readings kept of each peer. A delayed one looks slow, so the fastest of them counts. */
  private static final int READINGS = 16;

  /** A clock that is ahead loses one millisecond in this many. */
  private static final int SLEW = 100;

  /** One coordinator's clock, as it tells the others. */
  public record Reading(long millis, boolean agreed) {}

  private record Offsets(Deque<Long> recent, boolean agreed) {}

  private final LongSupplier monotonicMillis;
  private final long startedAt;
  private final Map<String, Offsets> peers = new HashMap<>();
  private volatile long offset;
  private volatile boolean agreed;
  private long slewedAt;

  public ClusterClock(long wallMillis, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    startedAt = monotonicMillis.getAsLong();
    slewedAt = startedAt;
    offset = wallMillis - startedAt;
  }

  /** This machine's monotonic clock, for time-outs and leases. */
  public static long monotonicMillis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** Once the time is agreed, it never goes back by more than a millisecond. */
  public long now() {
    return monotonicMillis.getAsLong() + offset;
  }

  /** Until it is, nothing may be decided by this clock. */
  public boolean isAgreed() {
    return agreed;
  }

  public synchronized Reading read() {
    return new Reading(now(), agreed);
  }

  public synchronized void heard(String peer, Reading reading) {
    Offsets offsets = peers.get(peer);
    if (offsets == null || offsets.agreed() != reading.agreed()) {
      offsets = new Offsets(new ArrayDeque<>(), reading.agreed());
      peers.put(peer, offsets);
    }
    if (offsets.recent().size() == READINGS) {
      offsets.recent().removeFirst();
    }
    offsets.recent().add(reading.millis() - monotonicMillis.getAsLong());
  }

  public synchronized void forget(String peer) {
    peers.remove(peer);
  }

  /** Called several times a second, with the number of coordinators in the cluster. */
  public synchronized void align(int coordinators) {
    List<Long> running = offsets(true);
    if (agreed) {
      running.add(offset);
      follow(running);
    } else if (running.isEmpty()) {
      startTogether(coordinators);
    } else {
      agreeOn(sorted(running).get((running.size() - 1) / 2));
    }
  }

  private void startTogether(int coordinators) {
    List<Long> all = offsets(false);
    all.add(offset);
    long median = sorted(all).get((all.size() - 1) / 2);
    long near = all.stream().filter(other -> Math.abs(other - median) <= TOLERANCE_MILLIS).count();
    boolean waited = monotonicMillis.getAsLong() - startedAt >= PATIENCE_MILLIS;
    if (near > coordinators / 2
        || all.size() >= coordinators
        || (waited && all.size() > coordinators / 2)) {
      agreeOn(median);
    }
  }

  private void agreeOn(long theirs) {
    if (Math.abs(theirs - offset) > TOLERANCE_MILLIS) {
      offset = theirs;
    }
    agreed = true;
  }

  private void follow(List<Long> offsets) {
    List<Long> all = sorted(offsets);
    long own = offset;
    // Of an even number, take the middle one nearer to us: one peer alone cannot move this clock.
    long median = Math.clamp(own, all.get((all.size() - 1) / 2), all.get(all.size() / 2));
    long at = monotonicMillis.getAsLong();
    if (median - own > TOLERANCE_MILLIS) {
      offset = median; // This machine was suspended, and that time has really passed.
    } else if (own - median > TOLERANCE_MILLIS && at - slewedAt >= SLEW) {
      offset = own - 1;
      slewedAt = at;
    }
  }

  private List<Long> offsets(boolean ofAgreed) {
    return peers.values().stream()
        .filter(peer -> peer.agreed() == ofAgreed)
        .map(peer -> Collections.max(peer.recent()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Long> sorted(List<Long> values) {
    return values.stream().sorted().toList();
  }
}
