package dev.forkline.coordinator.admission;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.core.port.Admission;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Submission;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The node's one admission controller. It keeps the node's delay short, first with larger batches,
 * then by letting fewer workflows guess, and once none does, by limiting the namespaces that use
 * the most of its time.
 *
 * <p>Each namespace has a {@link TenantUsage} with a limit of its own, which follows the delay that
 * the namespace is to blame for: the wait in its own queues, or the node's delay in proportion to
 * its use. So the limits of several storms meet at equal use, and a smaller namespace has none.
 */
public final class AdmissionController implements Admission {
  /** Guessing saves seconds, so it is worth this delay. Past it, the node is overloaded. */
  static final double BEARABLE_MILLIS = 100;

  /** Longer batches add about this to a step, so they are worth it once the delay does too. */
  private static final double LINGER_ABOVE_MILLIS = 40;

  /** A strained node's rounds of replication, for each second of CPU that it gets. */
  private static final double ROUNDS_PER_CORE = 80;

  /** With fewer live workflows, a delay comes from the machine, and refusing would not help. */
  static final int FEW_WORKFLOWS = 100;

  /** How fast the node gives up what it can do without. It resumes more slowly. */
  private static final double SHED_PER_SECOND = 0.6;

  private static final double RESUMED_PER_SECOND = 0.15;

  /** A failover's backlog, or cold code, has passed by then if it is going to. */
  private static final long EXCUSED_MILLIS = 15_000;

  record Reading(
      double latestMillis,
      double lastingMillis,
      boolean guessing,
      boolean passing,
      boolean hasLasted,
      double tolerance,
      double seconds) {}

  public final LeftWrites leftWrites =
      new LeftWrites(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.DOUBTS_AND_NOTICES));

  private final LongSupplier clock;
  private final QuotaKeeper quotas;
  private final Map<String, TenantUsage> tabs = new ConcurrentHashMap<>();
  private final Median delay = new Median();
  private long readAt;

  /** When it stopped all guessing, unless that has wholly resumed since. */
  private long overloadedAt = Long.MAX_VALUE;

  private volatile double tolerance = 1;
  private volatile Load load = Load.NONE;
  private volatile ToLongFunction<String> bulkQueuedMillis = _ -> 0;
  private volatile double guessing = 1;
  private volatile double lingering;
  private volatile boolean overloaded;
  private volatile int fairLive = FEW_WORKFLOWS;
  private volatile @Nullable String unsafe;

  public AdmissionController(LongSupplier clock, QuotaKeeper quotas) {
    this.clock = clock;
    this.quotas = quotas;
    readAt = clock.getAsLong();
  }

  /**
   * Takes the next reading. One thread calls it.
   *
   * @param passing whether the delay is about to be cured otherwise, so that nobody need be refused
   */
  public void read(Load next, boolean passing) {
    long now = clock.getAsLong();
    // The one reading after a pause does not stand for the whole pause.
    double seconds = Math.min(now - readAt, 4 * Gauges.EVERY_MILLIS) / 1000.0;
    load = next;
    double delayMillis = delay.with(next.pressureMillis());
    double most = Double.MIN_VALUE;
    int active = 0;
    for (TenantUsage usage : tabs.values()) {
      usage.age(now - readAt);
      most = Math.max(most, usage.use());
      active += usage.isActive() ? 1 : 0;
    }
    readAt = now;
    fairLive = next.liveWorkflows() / (active + 1);
    var reading =
        new Reading(
            next.pressureMillis(),
            delayMillis,
            guessing > 0,
            passing,
            hasLasted(),
            tolerance,
            seconds);
    int few = FEW_WORKFLOWS / (next.isLight() ? 1 : Math.max(1, active));
    boolean holding = false;
    for (Map.Entry<String, TenantUsage> each : tabs.entrySet()) {
      TenantUsage usage = each.getValue();
      usage.steer(reading, usage.use() / most, few);
      holding |= usage.burdensNode();
      quotas.tell(each.getKey(), usage.live(), now);
      tabs.computeIfPresent(each.getKey(), (_, still) -> still.isIdle() ? null : still);
    }
    quotas.tend(now);
    overloaded = holding;
    guessing =
        holding || next.lacksRoomForTheBiggest()
            ? 0
            : ease(guessing, error(delayMillis, BEARABLE_MILLIS), seconds);
    if (guessing == 0) {
      overloadedAt = Math.min(overloadedAt, now);
    } else if (guessing == 1) {
      overloadedAt = Long.MAX_VALUE;
    }
    double lingerAbove = next.isLight() ? BEARABLE_MILLIS : LINGER_ABOVE_MILLIS;
    lingering = holding ? 1 : 1 - ease(1 - lingering, error(delayMillis, lingerAbove), seconds);
  }

  /** Whether an overload has outlasted every excuse. For the thread that reads. */
  public boolean hasLasted() {
    return readAt - EXCUSED_MILLIS > overloadedAt;
  }

  /** Sets the {@link DelayTolerance} of the next readings. The thread that reads calls it. */
  public void bear(double timesTheUsualDelay) {
    tolerance = timesTheUsualDelay;
  }

  /** Moves the share that is allowed of something that the node can do without. */
  private static double ease(double share, double error, double seconds) {
    return Math.clamp(
        share + seconds * error * (error < 0 ? SHED_PER_SECOND : RESUMED_PER_SECOND), 0, 1);
  }

  /** From -2 to 2, and positive if there is room. A queue's delay grows by factors. */
  static double error(double delayMillis, double aimMillis) {
    return Math.clamp(Math.log(aimMillis / Math.max(1, delayMillis)), -2, 2);
  }

  @Override
  public @Nullable String refusal(String namespace, Priority priority) {
    String closed = unsafe;
    if (closed != null) {
      return closed;
    }
    TenantUsage usage = usageOf(namespace);
    Load last = load;
    if (last.lacksRoomForAny() || (last.lacksRoomForTheBiggest() && usage.live() > fairLive)) {
      return last.shortage();
    }
    if (bulkQueuedMillis.applyAsLong(namespace) > bearableQueueMillis(priority)) {
      return "This namespace has more reads waiting than the cluster has room or time for.";
    }
    String cluttered = leftWrites.refusal(namespace);
    if (cluttered != null) {
      return cluttered;
    }
    if (!usage.hasRoomFor(priority)) {
      if (usage.burdensNode()) {
        guessing = 0;
      }
      return "The coordinator is overloaded, and this namespace has had its share.";
    }
    String overQuota = quotas.take(namespace, usage.live(), clock.getAsLong());
    if (overQuota == null) {
      usage.start();
    }
    return overQuota;
  }

  /**
   * Bulk work is paced so that it causes no delay. Only a queue that stands shows too much of it.
   */
  private static long bearableQueueMillis(Priority priority) {
    return switch (priority) {
      case LOW -> 15_000;
      case NORMAL -> 30_000;
      case HIGH -> 60_000;
    };
  }

  /** Says for how long each namespace's bulk work has queued without a break. */
  public void watchBulkWork(ToLongFunction<String> queuedMillis) {
    bulkQueuedMillis = queuedMillis;
  }

  /** The biggest namespace loses its guesses first, and within it the lowest priority. */
  @Override
  public Luxury luxury(Submission workflow) {
    TenantUsage usage = usageOf(workflow.key().namespace());
    double all = guessing;
    if (all == 0 || usage.isRefusing()) {
      return Luxury.NONE;
    }
    return all == 1 || lot(workflow) < Math.pow(all, usage.share())
        ? Luxury.GUESSES
        : Luxury.HEDGES;
  }

  /** From 0 to 1, and the same throughout a workflow's life. */
  private static double lot(Submission workflow) {
    double draw = Integer.toUnsignedLong(workflow.nonce().hashCode() * 0x9E3779B9) / 0x1p32;
    return switch (Priority.of(workflow.priority())) {
      case HIGH -> draw / 4;
      case NORMAL -> draw;
      case LOW -> 1 - draw / 4;
    };
  }

  /** A namespace has had so much of the node's time, after waiting so long in its own queue. */
  public void used(String namespace, long nanos, long waitedMillis) {
    usageOf(namespace).used(nanos, waitedMillis);
  }

  /** The same, for work that has no queue of its own. */
  public void used(String namespace, long nanos) {
    usageOf(namespace).used(nanos);
  }

  /** A step of a namespace has been committed, whose call took so long. */
  public void called(String namespace, long millis) {
    usageOf(namespace).called(millis);
  }

  /** A namespace's oldest work still waits for a side thread or a log, and has for so long. */
  public void standing(String namespace, long waitedMillis) {
    usageOf(namespace).standing(waitedMillis);
  }

  /** Where a term's leader counts its workflows, before it tells {@link #live} of each. */
  public LiveCounts.Seat seat(int shard, long term) {
    return quotas.counts.seat(shard, term);
  }

  /** The node leads more live workflows of a namespace, or fewer. */
  public void live(String namespace, int change) {
    TenantUsage usage =
        tabs.compute(
            namespace, (_, known) -> (known == null ? new TenantUsage() : known).live(change));
    quotas.changed(namespace, usage.live(), clock.getAsLong());
  }

  /** This node has been asked for a new workflow, and the leader has taken it. */
  public void passedOn(String namespace) {
    usageOf(namespace).passedOn();
  }

  /** Counts a client that this node turns away, and says when it should ask again. */
  public long retryAfterSeconds(String namespace) {
    return usageOf(namespace).turnAway();
  }

  private TenantUsage usageOf(String namespace) {
    TenantUsage usage = tabs.get(namespace);
    return usage != null ? usage : tabs.computeIfAbsent(namespace, _ -> new TenantUsage());
  }

  /** Refuses all workflows for this reason, until it is given null. */
  public void closeFor(@Nullable String reason) {
    unsafe = reason;
  }

  public @Nullable String closedFor() {
    return unsafe;
  }

  /** The mean time to leave between the node's rounds of replication; 0 if it is not strained. */
  public double roundGapMillis() {
    return lingering * 1000 / (ROUNDS_PER_CORE * Math.max(0.1, load.cores()));
  }

  /** Whether the node is short of something, and so saves where it can. */
  public boolean isStrained() {
    return guessing < 1;
  }

  /** Whether work that can wait should give way, while workflows meet this delay. */
  public boolean isPressedBy(long delayMillis) {
    return isStrained() || delayMillis >= tolerance * BEARABLE_MILLIS / 4;
  }

  /** Why the node refuses some new workflows for want of room, or null. */
  public @Nullable String refusing() {
    Load last = load;
    if (last.lacksRoomForTheBiggest()) {
      return last.shortage();
    }
    return overloaded ? "The coordinator is overloaded." : null;
  }
}
