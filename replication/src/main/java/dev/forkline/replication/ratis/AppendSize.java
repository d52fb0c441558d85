package dev.forkline.replication.ratis;

/**
 * How many bytes a sender may put in one request. It waits for each answer, so this over the round
 * trip is all that a far follower can take. But a follower hears nothing else while a request is on
 * the wire, so on a narrow line a large one would start an election.
 */
final class AppendSize {
  static final long LEAST_BYTES = EntryChunks.PART_BYTES;

  /** A full batch of facts fits. */
  static final long MOST_BYTES = 8 * LEAST_BYTES;

  /** A node that catches up is sent a request for each of its shards at once. */
  private static final long REQUESTS_IN_A_HEAP = 1024;

  private final long affordableNanos;
  private final long mostBytes;
  private long bytes = LEAST_BYTES;

  /**
   * @param affordableNanos how long one exchange may take
   * @param heapBytes this node's, which stands for its follower's
   */
  AppendSize(long affordableNanos, long heapBytes) {
    mostBytes = Math.clamp(heapBytes / REQUESTS_IN_A_HEAP, LEAST_BYTES, MOST_BYTES);
    this.affordableNanos = affordableNanos;
  }

  /** A request ends with the record that reaches this. */
  long bytes() {
    return bytes;
  }

  /** A request of less than one full record shows the round trip, but not the line's width. */
  void answered(long sentBytes, long tookNanos) {
    if (sentBytes >= LEAST_BYTES) {
      double fits = (double) sentBytes * affordableNanos / Math.max(1, tookNanos);
      bytes = Math.clamp((long) fits, LEAST_BYTES, mostBytes);
    }
  }

  /** The line may have changed. */
  void failed() {
    bytes = LEAST_BYTES;
  }
}
