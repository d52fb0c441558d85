package dev.forkline.worker.pool;

/** Whether leaders have had their chance to ask a draining worker of a pool about their writes. */
public final class GatewayContact {
  /**
   * A leader hears a pool's worker before it lets each write leave, and takes the write back if it
   * does not. So that worker need only outlast an election, for an intent whose leader has just
   * died, or a leader's next question, for an order that a gateway has lost.
   */
  private static final long IN_TOUCH_MILLIS = 3_000;

  /** As long as leaders wait for a worker whose gateway has failed. */
  private static final long REDIAL_MILLIS = 15_000;

  private long linkedAt;
  private long heardAt = -REDIAL_MILLIS;

  public void linked(long now) {
    linkedAt = now;
    heardAt = now;
  }

  public void heard(long now) {
    heardAt = now;
  }

  public boolean mayLeave(long drainBeganAt, long now) {
    return heardAt - Math.max(drainBeganAt, linkedAt) >= IN_TOUCH_MILLIS
        || now - heardAt >= REDIAL_MILLIS
        || now - drainBeganAt >= 2 * REDIAL_MILLIS;
  }
}
