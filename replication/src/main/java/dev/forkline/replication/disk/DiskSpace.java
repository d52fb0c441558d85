package dev.forkline.replication.disk;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The free space that a node's replicas share. Logs that are kept for absent replicas give way
 * first, and a snapshot is taken only when there is room for all of it.
 */
public final class DiskSpace {
  /** A replica stops below this much room, before a write fails, and starts at twice as much. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  private static final long MAX_RESERVE_BYTES = 1L << 30;

  /** More at once would end no sooner, and each keeps old files alive at both ends. */
  private static final int MAX_TRANSFERS = 3;

  /** The answer to a replica that is offered a snapshot. */
  public enum Verdict {
    TAKE,
    /** Other transfers must end first. Each frees the store that it replaces. */
    WAIT,
    /** It fits only in place of the replica's own files. */
    DROP_OWN,
    NO_ROOM
  }

  private record Claim(long bytes, boolean granted) {}

  private final LongSupplier freeBytes;
  private final long reserveBytes;
  private final long floorBytes;
  private final Map<Integer, Claim> claims = new HashMap<>();

  DiskSpace(LongSupplier freeBytes, long diskBytes) {
    this.freeBytes = freeBytes;
    floorBytes = Math.max(2 * MIN_FREE_BYTES, Math.min(MAX_RESERVE_BYTES, diskBytes / 4) / 2);
    reserveBytes = 2 * floorBytes;
  }

  public static DiskSpace of(Path dir) {
    return new DiskSpace(dir.toFile()::getUsableSpace, dir.toFile().getTotalSpace());
  }

  /** Whether replicas must stop. */
  public boolean isFull() {
    return freeBytes.getAsLong() < MIN_FREE_BYTES;
  }

  public boolean allowsAStart() {
    return freeBytes.getAsLong() >= 2 * MIN_FREE_BYTES;
  }

  /** Whether catching up, here or at a follower, must take no more room. */
  public boolean isScarce() {
    return freeBytes.getAsLong() < floorBytes;
  }

  /** Whether there is room for files that only save time, after the snapshots that are due. */
  public boolean hasSpare() {
    long free = freeBytes.getAsLong();
    synchronized (this) {
      long largestWaiting = claimed(false).max().orElse(0);
      return free - claimed(true).sum() - largestWaiting >= reserveBytes;
    }
  }

  /** The claim stands until {@link #release}, whatever the answer. */
  Verdict claim(int group, long bytes, long ownBytes) {
    long free = freeBytes.getAsLong();
    synchronized (this) {
      claims.remove(group);
      long transfers = claimed(true).count();
      long left = free - claimed(true).sum() - bytes;
      Verdict verdict;
      if (transfers > 0) {
        verdict = transfers < MAX_TRANSFERS && left >= reserveBytes ? Verdict.TAKE : Verdict.WAIT;
      } else if (left >= floorBytes) {
        verdict = Verdict.TAKE;
      } else {
        verdict = left + ownBytes >= floorBytes ? Verdict.DROP_OWN : Verdict.NO_ROOM;
      }
      claims.put(group, new Claim(bytes, verdict == Verdict.TAKE));
      return verdict;
    }
  }

  /** These bytes of a claim are on the disk now. */
  synchronized void used(int group, long bytes) {
    claims.computeIfPresent(group, (_, c) -> new Claim(Math.max(0, c.bytes() - bytes), true));
  }

  synchronized void release(int group) {
    claims.remove(group);
  }

  private LongStream claimed(boolean granted) {
    return claims.values().stream().filter(c -> c.granted() == granted).mapToLong(Claim::bytes);
  }
}
