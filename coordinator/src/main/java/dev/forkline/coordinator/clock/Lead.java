package dev.forkline.coordinator.clock;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * How far the cluster's time is past the time of day, because most wall clocks have gone back.
 *
 * @param since when they did, on the cluster's clock
 * @param millis whole seconds
 */
@Since(Formats.FOURTH)
public record Lead(long since, long millis) {
  static final Lead NONE = new Lead(0, 0);

  /** For a time on the cluster's clock. */
  public long timeOfDay(long at) {
    return at < since ? at : at - millis;
  }

  public long clusterTime(long timeOfDay) {
    return timeOfDay + millis < since ? timeOfDay : timeOfDay + millis;
  }
}
