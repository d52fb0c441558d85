package dev.forkline.coordinator.admission;

import dev.forkline.core.state.Priority;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What one namespace has had of a node lately, and its limit.
 *
 * <p>The limit is on a count of starts that fades. That follows the workflows which are at work,
 * and unlike the number of live ones, leaves out those that wait for a person or a hung tool.
 */
final class Tab {
  private static final String DESIGN = System.getProperty("forkline.door", "live");

  /** The delay to which a limit brings the node. A step waits for it a few times. */
  private static final double AIM_MILLIS = 25;

  /** One reading this long is believed, if the count has jumped too. */
  private static final double SURGE_MILLIS = 2 * Door.BEARABLE_MILLIS;

  private static final double FADE_MILLIS = 5_000;
  private static final double START_FADE_MILLIS = 15_000;
  private static final double BLAMED_SHARE = 0.5;

  /** The limit moves by at most this share in a second. */
  private static final double GAIN = 0.018;

  /** How far the count may rise above its calm value before the node's delay is put down to it. */
  private static final double SLACK = 1.3;

  /** Each priority may go this many times as far as the next, which gets only what it leaves. */
  private static final double PRECEDENCE = 1.25;

  private static final double CALM_SECONDS_TO_LIFT = 2;

  /** Well within the 30 s after which the Java client and the command line give up. */
  private static final long LONGEST_RETRY_SECONDS = 20;

  private static final double NONE = Double.POSITIVE_INFINITY;

  private final Median ownWait = new Median();
  private double starts;
  private double usedNanos;
  private double passedOn;
  private double turnedAway;
  private long waitedMillis;
  private long moves;
  private int live;
  private int few;
  private double delay;
  private double calmCount;
  private double unneededSeconds;
  private int awaited;
  private double limit = NONE;
  private volatile double share;

  synchronized void age(long millis) {
    double kept = Math.exp(-millis / FADE_MILLIS);
    starts *= Math.exp(-millis / START_FADE_MILLIS);
    usedNanos *= kept;
    passedOn *= kept;
    turnedAway *= kept;
  }

  private double count() {
    return DESIGN.equals("starts") ? starts / 3 : Math.min(live, starts);
  }

  /**
   * Moves the limit.
   *
   * @param share its use, over that of the biggest namespace
   * @param few with fewer live workflows than this, it is not refused
   * @return whether it is limited for the node's sake, and not for its own queues
   */
  synchronized boolean steer(Door.Reading node, double share, int few) {
    this.share = share;
    this.few = few;
    double blame = share >= BLAMED_SHARE ? share : 0;
    double own = moves == 0 ? 0 : (double) waitedMillis / moves;
    waitedMillis = 0;
    moves = 0;
    double ownLasting = ownWait.with(own);
    double latest = Math.max(own, blame * node.latestMillis());
    double lasting = Math.max(ownLasting, blame * node.lastingMillis());
    delay = latest;
    if (limit != NONE) {
      follow(
          Door.error(Math.sqrt(Math.max(1, latest) * Math.max(1, lasting)), AIM_MILLIS),
          node.seconds());
    } else if (latest <= Door.BEARABLE_MILLIS || live < few || node.passing()) {
      calmCount = count();
    } else if (latest > SURGE_MILLIS && count() > SLACK * calmCount) {
      limit = Math.max(1, calmCount);
    } else if ((node.guessing() ? ownLasting : lasting) > Door.BEARABLE_MILLIS) {
      limit = SLACK * calmCount;
    }
    return limit != NONE && blame * node.lastingMillis() >= ownLasting / 2;
  }

  /** Gently near the aim, where the delay is steep in the load, and quickly far from it. */
  private void follow(double error, double seconds) {
    double count = Math.max(1, count());
    double next = limit * Math.exp(GAIN * seconds * (error + error * error * error));
    next = Math.max(next, live <= few ? count : 1);
    unneededSeconds = error < 0 ? 0 : unneededSeconds + seconds;
    limit = unneededSeconds >= CALM_SECONDS_TO_LIFT ? NONE : next;
    calmCount = count;
  }

  synchronized boolean hasRoomFor(Priority priority) {
    if (DESIGN.equals("valve")) {
      return live < few || limit == NONE || delay < AIM_MILLIS;
    }
    double reach =
        switch (priority) {
          case HIGH -> PRECEDENCE;
          case NORMAL -> 1;
          case LOW -> 1 / PRECEDENCE;
        };
    boolean room = limit == NONE || live < few || count() < limit * reach;
    unneededSeconds = room ? unneededSeconds : 0;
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

  synchronized Tab live(int change) {
    live += change;
    if (change > 0 && awaited > 0) {
      awaited--;
    } else if (change > 0) {
      // It came with a shard, which brings its part of the limit along.
      starts++;
      calmCount++;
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
    double seconds = Math.min(LONGEST_RETRY_SECONDS, 4 * turnedAway / (passedOn + 100));
    return (long) Math.ceil(seconds * ThreadLocalRandom.current().nextDouble(0.5, 1));
  }

  synchronized double use() {
    return usedNanos;
  }

  double share() {
    return share;
  }

  synchronized boolean isLimited() {
    return limit != NONE;
  }

  /** Namespaces that have stopped submitting do not shield one that goes on. */
  synchronized boolean isActive() {
    return starts > 0.1;
  }

  synchronized boolean isIdle() {
    return live == 0 && starts + passedOn + turnedAway < 0.01 && usedNanos < 1_000;
  }
}
