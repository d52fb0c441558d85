package dev.forkline.core.worker;

/** How long one call has waited for room. Waits may overlap. */
public final class Waits {
  private int open;
  private long since;
  private long endedMillis;

  public void begin(long now) {
    if (open++ == 0) {
      since = now;
    }
  }

  public void end(long now) {
    if (open > 0 && --open == 0) {
      endedMillis += now - since;
    }
  }

  /** The time since the open waits began does not count as waiting. */
  public void dropOpen() {
    open = 0;
  }

  public boolean isWaiting() {
    return open > 0;
  }

  public long millis(long now) {
    return endedMillis + (open > 0 ? now - since : 0);
  }
}
