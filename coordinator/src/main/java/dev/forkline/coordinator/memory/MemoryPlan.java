package dev.forkline.coordinator.memory;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.predictor.TablePredictor;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.core.room.SharedMemory;
import dev.forkline.runbook.Limits;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Every memory budget of a coordinator. Together with the predictor's tables they take at most 70%
 * of the heap. The rest is for live workflows, whose number admission bounds, and for the garbage
 * collector. Thread-safe.
 */
public final class MemoryPlan {
  /** A process has one heap, so it has one plan. */
  public static final MemoryPlan OF_PROCESS = new MemoryPlan(Runtime.getRuntime().maxMemory());

  /** Each has the part of the heap that is always its own, and the most that it may grow to. */
  public enum Budget {
    READS(16, 4, true),
    STEP_ARGUMENTS(128, 16, true),
    WRITE_ARGUMENTS(128, 16, true),
    APPROVAL_MESSAGES(128, 4, true),
    EVALUATIONS(128, 8, false),
    LARGE_DEFINITIONS(128, 4, false),
    DOUBTS_AND_NOTICES(128, 4, false),
    CONNECTIONS(128, 3, false),
    REQUEST_BODIES(128, 16, false),
    OPEN_REQUESTS(32, 6, false),
    WAITING_REQUESTS(128, 6, false),
    UNREAD_ANSWERS(64, 8, false),
    POLLS_AT_LEADERS(128, 8, false),
    PEER_MESSAGES_IN(128, 32, true),
    PEER_MESSAGES_OUT(128, 16, true),
    POOL_LINKS(128, 2, false),
    POOL_MESSAGES_IN(128, 32, true),
    POOL_MESSAGES_OUT(64, 8, false);

    private final int ownOneIn;
    private final int mostOneIn;
    private final boolean overdrawable;

    Budget(int ownOneIn, int mostOneIn, boolean overdrawable) {
      this.ownOneIn = ownOneIn;
      this.mostOneIn = mostOneIn;
      this.overdrawable = overdrawable;
    }

    /** Its name in metrics. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Enough large replies to keep the logs busy. Any more would only stand in their queues. */
  public static final long ARRIVING_REPLY_BYTES = 8 << 20;

  private final long heapBytes;
  private final SharedMemory memory;
  private final Map<Budget, MemoryShare> shares = new EnumMap<>(Budget.class);

  /** Throws if the budgets do not fit. */
  MemoryPlan(long heapBytes) {
    this.heapBytes = heapBytes;
    memory = new SharedMemory(heapBytes / 10 * 7 - predictorBytes());
    for (Budget budget : Budget.values()) {
      long own = heapBytes / budget.ownOneIn;
      long most = heapBytes / budget.mostOneIn;
      if (budget == Budget.REQUEST_BODIES) {
        most += Limits.MAX_FILE_BYTES; // The largest body must fit beside the others.
      }
      shares.put(
          budget,
          budget.overdrawable ? memory.overdrawableShare(own, most) : memory.share(own, most));
    }
  }

  public MemoryShare share(Budget budget) {
    return requireNonNull(shares.get(budget));
  }

  public Map<Budget, MemoryShare> shares() {
    return Collections.unmodifiableMap(shares);
  }

  /** A busy namespace takes some 10 MiB, so a node that has the heap makes room for many. */
  public long predictorBytes() {
    return Math.clamp(heapBytes / 16, TablePredictor.DEFAULT_MAX_BYTES, 1 << 30);
  }

  /** The most that one body's tree may take. */
  public long mostForOneTree() {
    return heapBytes / 2;
  }

  /** The most that an expression may build in one piece, beside what the budgets hold now. */
  public long mostForOneValue() {
    long held = shares.values().stream().mapToLong(MemoryShare::usedBytes).sum();
    return Math.clamp(heapBytes / 10 * 9 - held, heapBytes / 5, heapBytes / 2);
  }

  /** What may wait to leave on one link to a peer, before its larger answers are refused. */
  public long answersOfOneLinkBytes() {
    return heapBytes / 32;
  }

  /** How many requests of one route, each of which may build a large answer, are worked on. */
  public int turnsAtOnce() {
    return (int) Math.max(4, heapBytes / (64 << 20));
  }

  /** See {@link SharedMemory#remind}. */
  public void remind() {
    memory.remind();
  }
}
