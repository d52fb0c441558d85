package dev.forkline.coordinator.admission;

import dev.forkline.core.state.Priority;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What one namespace has had of a node lately, and its limit.
 *
 * <p>The limit is on its live workflows, so that each one which ends makes room for the next. Those
 * that have long waited for a person or a hung tool cost nothing, so the count is never more than
 * its recent starts.
 */
final class TenantUsage {
  /**
   * A limit brings the delay to this share of the time that the namespace's calls take. A step
   * meets the delay two or three times, and should not take over a sixth longer than its call.
   */
  private static final double AIM_PER_CALL = 0.06;

  /** A healthy node has about this delay, and no limit would shorten it. */
  private static final double LEAST_AIM_MILLIS = 12;

  /** The node's other namespaces wait too, and their calls may be quick. */
  private static final double MOST_AIM_MILLIS = 60;

  /**
   * Two bad readings are believed if the count is this many times what it was when all was calm.
   */
  private static final double SURGE = 1.6;

  /** A workflow with slower calls than this makes fewer of them, so more such are still few. */
  private static final double QUICK_CALL_MILLIS = 300;

  private static final double MOST_TIMES_FEW = 5;
  private static final double DELAYS_IN_A_CALL = 3;

  /** Without a surge, a limit begins above the count, so that a passing stall refuses nobody. */
  private static final double SLACK = 1.25;

  /**
   * A failover brings a backlog and stalls, which pass. No limit begins until the workflows that it
   * brought have faded to this share of the count.
   */
  private static final double SETTLED_SHARE = 0.02;

  private static final double FADE_MILLIS = 5_000;

  /** Longer than most workflows are at work. */
  private static final double START_FADE_MILLIS = 15_000;

  /** A namespace that uses less than this share of what the biggest does is never blamed. */
  private static final double BLAMED_SHARE = 0.5;

  /** The limit moves by this share in a second, for each factor of e between delay and aim. */
  private static final double GAIN = 0.08;

  /** Each priority may go this many times as far as the next, which gets only what it leaves. */
  private static final double PRECEDENCE = 1.25;

  private static final double QUIET_SECONDS_TO_LIFT = 2;

  /** Well within the 30 s after which the Java client and the command line give up. */
  private static final long LONGEST_RETRY_SECONDS = 20;

  private static final double NONE = Double.POSITIVE_INFINITY;

  private final Median ownWait = new Median();
  private double starts;
  private double usedNanos;
  private double calls;
  private double callMillis;
  private double delayMillis;
  private double delayOfCallsMillis;
  private double passedOn;
  private double inherited;
  private double turnedAway;
  private long waitedMillis;
  private long moves;
  private long standingMillis;
  private int live;
  private double few;
  private double previous;
  private double calmCount;
  private double quietSeconds = Double.POSITIVE_INFINITY;
  private boolean refusing;
  private boolean nodesSake;

  /** Starts that a leader has yet to count as live. */
  private int awaited;

  private double limit = NONE;
  private volatile double share;

  synchronized void age(long millis) {
    double kept = Math.exp(-millis / FADE_MILLIS);
    starts *= Math.exp(-millis / START_FADE_MILLIS);
    usedNanos *= kept;
    calls *= kept;
    callMillis *= kept;
    delayOfCallsMillis *= kept;
    passedOn *= kept;
    inherited *= kept;
    turnedAway *= kept;
  }

  private double count() {
    return Math.min(live, starts);
  }

  /**
   * Moves the limit.
   *
   * @param share its use, over that of the biggest namespace
   * @param few with fewer live workflows than this, it is not refused
   */
  synchronized void steer(AdmissionController.Reading node, double share, int few) {
    this.share = share;
    this.few = few * Math.clamp(meanCallMillis() / QUICK_CALL_MILLIS, 1, MOST_TIMES_FEW);
    double blame = share >= BLAMED_SHARE ? share : 0;
    double own = Math.max((double) standingMillis, (double) waitedMillis / Math.max(1, moves));
    standingMillis = 0;
    waitedMillis = 0;
    moves = 0;
    // Beside quick calls, a longer delay would be most of what a workflow waits.
    delayMillis = Math.max(own, node.latestMillis());
    double slowness = Math.clamp(meanToolMillis() / QUICK_CALL_MILLIS - 1, 0, 1);
    double tolerance = Math.pow(node.tolerance(), slowness);
    double ownLasting = ownWait.with(own);
    double latest = Math.max(own, blame * node.latestMillis()) / tolerance;
    double lasting = Math.max(ownLasting, blame * node.lastingMillis()) / tolerance;
    nodesSake = blame * node.lastingMillis() >= ownLasting / 2;
    double count = Math.max(1, count());
    quietSeconds += node.seconds();
    if (limit != NONE) {
      follow(count, Math.sqrt(Math.max(1, latest) * Math.max(1, lasting)), node.seconds());
    } else if (!isSmall()
        && (node.hasLasted() || (!node.passing() && inherited < SETTLED_SHARE * count))) {
      if (Math.min(latest, previous) > surgeMillis() && count > SURGE * calmCount) {
        limit = Math.sqrt(Math.max(1, calmCount) * count);
      } else if ((node.guessing() ? ownLasting / tolerance : lasting)
          > AdmissionController.BEARABLE_MILLIS) {
        limit = SLACK * count;
      }
    }
    previous = latest;
    calmCount +=
        (count - calmCount)
            * (Math.max(latest, lasting) < aimMillis() ? 1 : node.seconds() * 1000 / FADE_MILLIS);
    refusing &= quietSeconds < QUIET_SECONDS_TO_LIFT;
  }

  /** Workflows that wait for a person do not burden the node, but those in its own queue count. */
  private boolean isSmall() {
    return (nodesSake ? count() : live) < few;
  }

  /** Until one has ended, they may be slow. */
  private double meanCallMillis() {
    return calls == 0 ? Double.MAX_VALUE : callMillis / calls;
  }

  /** Without this node's own queues, or a delay would make calls look slow and so excuse itself. */
  private double meanToolMillis() {
    return meanCallMillis() - (calls == 0 ? 0 : delayOfCallsMillis / calls);
  }

  private double aimMillis() {
    return Math.clamp(AIM_PER_CALL * meanCallMillis(), LEAST_AIM_MILLIS, MOST_AIM_MILLIS);
  }

  /**
   * A workflow's cost comes after its start, so in a surge the delay is about to get much worse.
   */
  private double surgeMillis() {
    return Math.clamp(
        2 * aimMillis(),
        AdmissionController.BEARABLE_MILLIS / 2,
        AdmissionController.BEARABLE_MILLIS);
  }

  private void follow(double count, double blamedMillis, double seconds) {
    double error = AdmissionController.error(blamedMillis, aimMillis());
    // Far below the aim the delay hardly follows the load, so larger steps are safe.
    double factor = Math.exp(GAIN * seconds * error * Math.max(1, error));
    // A calm far below the limit says nothing of a higher one.
    limit *= refusing || 2 * count > limit ? factor : Math.min(1, factor);
    // Those who were refused may all come back at once.
    if (error > 0 && quietSeconds >= QUIET_SECONDS_TO_LIFT + LONGEST_RETRY_SECONDS) {
      limit = NONE;
    } else if (isSmall() || error > 1) {
      limit = Math.max(limit, count);
    }
  }

  synchronized boolean hasRoomFor(Priority priority) {
    double reach =
        switch (priority) {
          case HIGH -> PRECEDENCE;
          case NORMAL -> 1;
          case LOW -> 1 / PRECEDENCE;
        };
    boolean room = limit == NONE || isSmall() || count() < limit * reach;
    if (!room) {
      refusing = true;
      quietSeconds = 0;
    }
    return room;
  }

  synchronized void start() {
    starts++;
    awaited++;
  }

  synchronized void used(long nanos, long waited) {
    usedNanos += nanos;
    waitedMillis += waited;
    moves++;
  }

  synchronized void used(long nanos) {
    usedNanos += nanos;
  }

  synchronized void called(long millis) {
    calls++;
    callMillis += millis;
    delayOfCallsMillis += DELAYS_IN_A_CALL * delayMillis;
  }

  synchronized void standing(long millis) {
    standingMillis = Math.max(standingMillis, millis);
  }

  synchronized TenantUsage live(int change) {
    live += change;
    if (change > 0 && awaited > 0) {
      awaited--;
    } else if (change > 0) {
      // It came with a shard, which brings its part of the limit along.
      starts++;
      calmCount++;
      inherited++;
      limit++;
    }
    return this;
  }

  synchronized int live() {
    return live;
  }

  synchronized void passedOn() {
    passedOn++;
  }

  /**
   * If all came back each second, a long overload would gather so many clients that refusing them
   * took the whole node. So the more are refused for each that is taken, the longer they wait.
   */
  synchronized long turnAway() {
    turnedAway++;
    double seconds = Math.min(LONGEST_RETRY_SECONDS, 2 * turnedAway / (passedOn + 100));
    return (long) Math.ceil(seconds * ThreadLocalRandom.current().nextDouble(0.5, 1));
  }

  synchronized double use() {
    return usedNanos;
  }

  double share() {
    return share;
  }

  /** Whether it is being refused for the node's sake, and not just for its own queues. */
  synchronized boolean burdensNode() {
    return refusing && nodesSake;
  }

  synchronized boolean isRefusing() {
    return refusing;
  }

  /** Namespaces that have stopped submitting do not shield one that goes on. */
  synchronized boolean isActive() {
    return starts > 0.1;
  }

  synchronized boolean isIdle() {
    return live == 0 && starts + passedOn + turnedAway < 0.01 && usedNanos < 1_000;
  }
}
