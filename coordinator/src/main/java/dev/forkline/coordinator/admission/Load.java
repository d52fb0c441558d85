package dev.forkline.coordinator.admission;

/**
 * One reading of how full the node is.
 *
 * @param heap the share of the heap that collections could not free
 * @param lagMillis how long leaders wait for a turn
 * @param apiMillis how long requests wait for the API
 * @param commitMillis how much longer commits take than the disks and the network need
 * @param workerMillis how long work waits on the workers, which is no fault of this node
 * @param liveWorkflows in the shards that the node leads
 * @param cores that the process uses, which on a full machine is all that it can get
 */
public record Load(
    double heap,
    long diskFreeBytes,
    long lagMillis,
    long apiMillis,
    long commitMillis,
    long workerMillis,
    int liveWorkflows,
    double cores) {
  public static final Load NONE = new Load(0, Long.MAX_VALUE, 0, 0, 0, 0, 0, 1);

  static final double FULL_HEAP = 0.85;

  private static final long DISK_RESERVE_BYTES = 256L << 20;

  /** Disks are uneven even when idle, and only some steps wait for a commit. */
  private static final double COMMIT_WEIGHT = 0.3;

  /** With so little work, a delay comes from the machine, and refusing would not shorten it. */
  public boolean isLight() {
    return liveWorkflows < AdmissionController.FEW_WORKFLOWS;
  }

  /** The longest wait inside this node. */
  public long delayMillis() {
    return isLight() ? lagMillis : Math.max(lagMillis, Math.max(apiMillis, commitMillis));
  }

  /** About what queues add to a step. An event that comes during a leader's lag sees half of it. */
  double pressureMillis() {
    double leader = lagMillis / 2.0;
    return isLight()
        ? Math.max(leader, (double) workerMillis)
        : leader + workerMillis + Math.max((double) apiMillis, COMMIT_WEIGHT * commitMillis);
  }

  public boolean lacksRoomForTheBiggest() {
    return heap > 0.75 || lacksRoomForAny();
  }

  boolean lacksRoomForAny() {
    return heap > FULL_HEAP || lacksDisk();
  }

  public boolean lacksDisk() {
    return diskFreeBytes < DISK_RESERVE_BYTES;
  }

  String shortage() {
    return "The coordinator's " + (lacksDisk() ? "disk" : "memory") + " is nearly full.";
  }
}
