package dev.forkline.coordinator.admission;

/**
 * One reading of how full the node is.
 *
 * @param heap the share of the heap that collections could not free
 * @param lagMillis how long events are waiting for leaders, or calls for workers
 * @param queuedMillis how much longer commits take than the disks and the network need, or how long
 *     requests wait for the API
 * @param liveWorkflows in the shards that the node leads
 */
public record Load(
    double heap, long diskFreeBytes, long lagMillis, long queuedMillis, int liveWorkflows) {
  public static final Load NONE = new Load(0, Long.MAX_VALUE, 0, 0, 0);

  private static final long DISK_RESERVE_BYTES = 256L << 20;
  private static final int LIGHT_WORKFLOWS = 250;

  /** With so little work, a delay comes from the machine, and refusing would not shorten it. */
  public boolean isLight() {
    return liveWorkflows < LIGHT_WORKFLOWS;
  }

  public long delayMillis() {
    return isLight() ? lagMillis : Math.max(lagMillis, queuedMillis);
  }

  boolean lacksRoomToGuess() {
    return heap > 0.7 || lacksRoomForAny();
  }

  public boolean lacksRoomForTheBiggest() {
    return heap > 0.75 || lacksRoomForAny();
  }

  boolean lacksRoomForAny() {
    return heap > 0.85 || lacksDisk();
  }

  public boolean lacksDisk() {
    return diskFreeBytes < DISK_RESERVE_BYTES;
  }

  public Load withDelays(long lag, long queued) {
    return new Load(heap, diskFreeBytes, lag, queued, liveWorkflows);
  }

  String cause() {
    if (lacksDisk()) {
      return "The coordinator's disk is nearly full.";
    }
    return lacksRoomForTheBiggest()
        ? "The coordinator's memory is nearly full."
        : "The coordinator is overloaded.";
  }
}
