package dev.forkline.core.room;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the reads of a node's leaders may hold, from their orders until their steps are committed.
 * An open read counts for the reply that it is expected to bring. Thread-safe.
 */
public final class ReadRoom {
  /** Past this, the step that has had no large reply for longest is taken for a small one. */
  private static final int MAX_STEPS_KNOWN = 10_000;

  /** One step of one runbook. Its replies are more alike than those of its tool. */
  public record StepName(String namespace, String runbook, String step) {}

  private final ByteBudget room;
  private final BulkPace pace = new BulkPace();
  private final int smallBytes;
  private final int unpacedCalls;
  private final SequencedMap<StepName, Integer> largeReplies = new LinkedHashMap<>();
  private volatile boolean knowsAny;

  /**
   * @param smallBytes the least that an open read counts for
   * @param unpacedCalls how many calls a step may make before it is bulk work
   */
  public ReadRoom(ByteBudget room, int smallBytes, int unpacedCalls) {
    this.unpacedCalls = unpacedCalls;
    this.room = room;
    this.smallBytes = smallBytes;
  }

  public ReadRoom(long capacityBytes, int smallBytes, int unpacedCalls) {
    this(new ByteBudget(capacityBytes), smallBytes, unpacedCalls);
  }

  /** One in which no read waits. */
  public static ReadRoom unlimited() {
    return new ReadRoom(ByteBudget.UNLIMITED_BYTES, ByteBudget.SMALL_BYTES, Integer.MAX_VALUE);
  }

  public long capacityBytes() {
    return room.capacityBytes();
  }

  public long heldBytes() {
    return room.heldBytes();
  }

  /** Whoever makes the room must advance this. */
  public BulkPace pace() {
    return pace;
  }

  public int unpacedCalls() {
    return unpacedCalls;
  }

  public int smallBytes() {
    return smallBytes;
  }

  /** Those with work that waits for room or for the pace. */
  public Set<String> namespacesWaiting() {
    var all = new TreeSet<>(room.namespacesWaiting());
    all.addAll(pace.namespacesWaiting());
    return all;
  }

  public ByteBudget.Reservation portion(ByteBudget.Line line) {
    return room.portion(line);
  }

  /** The size of a step's recent replies, or 0 if they were small or it has had none. */
  public int expectedBytes(StepName step) {
    if (!knowsAny) {
      return 0;
    }
    synchronized (this) {
      return largeReplies.getOrDefault(step, 0);
    }
  }

  /** Takes the size of a real reply. */
  public void learn(StepName step, int bytes) {
    if (!knowsAny && bytes <= smallBytes) {
      return;
    }
    synchronized (this) {
      Integer known = largeReplies.remove(step);
      int expected = known == null ? bytes : known + (bytes - known) / 4;
      if (expected > smallBytes) {
        largeReplies.put(step, expected);
      }
      if (largeReplies.size() > MAX_STEPS_KNOWN) {
        largeReplies.pollFirstEntry();
      }
      knowsAny = !largeReplies.isEmpty();
    }
  }
}
