package dev.forkline.core.guard;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Admits calls to tools. One serves all the shards of a node, from their several threads.
 *
 * <p>A call is {@link #confirmed} if its step's turn has come and it cannot do without it. Any
 * other is {@link #extra}.
 */
public interface CallGate {
  /**
   * Asks for a confirmed call, which is never refused. If the permit is not granted at once, it
   * queues, by priority and then by age, and {@code onGrant} runs later, on any thread.
   */
  Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now);

  /**
   * Asks for a call that the serial run would not make now. It is granted at once or not at all,
   * and never from the reserve, or from what a confirmed call waits for.
   */
  @Nullable Permit extra(Target target, Bid bid, long now);

  /** A call was needed whose hint this tool gives. That pays for hints, of which none is needed. */
  default void creditHint(Target target, long now) {}

  /**
   * Whether the last extra call was refused only because idle nodes hold the room, for a moment.
   */
  default boolean expectsRoom(Target target) {
    return false;
  }

  /**
   * Whether a read that has timed out may be sent again now. If not, it asks again later.
   *
   * @param rested whether it has paused for long enough to try a tool that may still be swamped
   */
  default boolean takesRetry(Target target, boolean rested, long now) {
    return true;
  }

  /** The same, of any tool that shares a declared limit with this one. */
  default boolean sharedItsLimitWithExtraCalls(Target target, long since) {
    return false;
  }

  /**
   * How busy this tool's server is with the calls of all nodes, from 0 to 1. It is 1 if the server
   * has been seen full, or nothing is known of it.
   */
  default double busyness(String namespace, Tool tool, long now) {
    return 1;
  }

  /** Whether a declared limit counts this tool's open calls: its own, or its server's. */
  default boolean countsExactly(Tool tool) {
    return tool.maxConcurrency() > 0;
  }

  /** Counts a call that an earlier leader started, and that is still open. */
  default Permit adopted(Target target, long now) {
    return adopted(
        new ToolId(target.namespace(), target.tool().name()), Quota.of(target.tool()), now);
  }

  /** The same, by the tool's name. {@code quota} counts only if the tool has been deleted. */
  Permit adopted(ToolId tool, Quota quota, long now);

  /** This node has begun to lead a shard. */
  default void seated(int shard, long term, SeatLog log, long now) {}

  /**
   * Every call that the shard's earlier leaders can have open is now {@link #adopted}. What those
   * leaders held of any limit can be given to others.
   */
  default void tookOver(int shard, long now) {}

  /** Some node has led a shard in this term. This one may be deposed there, and not know it yet. */
  default void heardOf(int shard, long term) {}

  /** This node no longer leads a shard, and has ended all the permits of that shard. */
  default void resigned(int shard, long now) {}

  /** Why a new workflow that calls these tools must be refused for now, or null. */
  default @Nullable String refusal(
      String namespace, Set<String> tools, Priority priority, long now) {
    return null;
  }

  /**
   * The call that is asked for.
   *
   * @param patientUntil for a write, until when it may wait for guesses to leave its server
   * @param read which read it is, if it is one. The simulator judges the gate by it.
   * @param timeoutMillis how long it may stay at its tool, which its step can have raised
   */
  record Target(
      String namespace,
      String runbook,
      Tool tool,
      Json args,
      Priority priority,
      long patientUntil,
      @Nullable Version read,
      long timeoutMillis) {
    public Target(
        String namespace,
        String runbook,
        Tool tool,
        Json args,
        Priority priority,
        long patientUntil) {
      this(namespace, runbook, tool, args, priority, patientUntil, null, tool.timeoutMillis());
    }

    public Target(String namespace, String runbook, Tool tool, Json args, Priority priority) {
      this(namespace, runbook, tool, args, priority, Long.MAX_VALUE);
    }

    public Target(String namespace, String runbook, Tool tool, Json args) {
      this(namespace, runbook, tool, args, Priority.NORMAL);
    }
  }

  /** Why an extra call is made. */
  enum Purpose {
    /**
     * A read that needs no guess, before its turn. It wastes nothing, so neither the budget nor the
     * switch for guessing applies, and its permit is not settled.
     */
    EARLY,

    /** Any call whose reply may prove to be of no use. */
    GUESS,

    HEDGE,

    /** Its workflow has yet to be submitted, so any other bid outranks it. */
    PREPARATION
  }

  /**
   * What an extra call is worth.
   *
   * @param odds that its result will be committed
   * @param savedMillis the wait that it is expected to save, with the odds counted in
   */
  record Bid(double odds, double savedMillis, Purpose purpose) {
    /** It outranks every guess. */
    public static final Bid EARLY = new Bid(1, Double.MAX_VALUE, Purpose.EARLY);

    public static Bid ofPreparation(double odds) {
      return new Bid(odds, 0, Purpose.PREPARATION);
    }

    public Bid(double odds, double savedMillis, boolean hedge) {
      this(odds, savedMillis, hedge ? Purpose.HEDGE : Purpose.GUESS);
    }

    public boolean early() {
      return purpose == Purpose.EARLY;
    }

    public boolean hedge() {
      return purpose == Purpose.HEDGE;
    }

    public boolean prepared() {
      return purpose == Purpose.PREPARATION;
    }

    /** For a needed call that {@linkplain Permit#lostAt seems lost}. It outranks all others. */
    public static Bid rescue() {
      return new Bid(1, Double.POSITIVE_INFINITY, true);
    }

    public boolean isRescue() {
      return savedMillis == Double.POSITIVE_INFINITY;
    }

    /**
     * Ranks the bids for one tool. A guess that is needed only moves a call earlier, so it is the
     * rest that cost anything. Savings are rough: each supposes that all the other bids win.
     */
    public double worth() {
      return Math.cbrt(savedMillis) / (hedge() ? 1 : 1.01 - odds);
    }
  }

  /** One attempt's share of a tool. */
  interface Permit {
    boolean isGranted();

    /** Its call has been handed to a worker. Until then its token takes up room in the bucket. */
    default void dispatched() {}

    /** Whether it is queued, and no rate holds it back. */
    default boolean lacksOnlyAPlace() {
      return false;
    }

    /** From when to suppose that a server which guesses have crowded has dropped the call. */
    default long lostAt() {
      return Long.MAX_VALUE;
    }

    /** How long a granted write was kept waiting for guesses, once its limits had let it go. */
    default long guessWaitMillis() {
      return 0;
    }

    /** Whether it has failed at a server that would have had room for it, but for guesses. */
    default boolean wasCrowdedOut() {
      return false;
    }

    /** Whether news of other nodes' calls may yet show that it {@link #wasCrowdedOut}. */
    default boolean isUnjudged() {
      return false;
    }

    /** It was crowded out, and has no time to outlast that. Its server gets a rest from guesses. */
    default void blameGuesses(long now) {}

    /** A speculative call turned out to be needed, or not. Called once, before or after the end. */
    void settle(boolean needed, long now);

    /**
     * The call has left the tool, or the queue. Called once. {@link Outcome.NotSent} says that it
     * never reached the tool; null, that this leader has stopped and the call may still be open.
     */
    void end(@Nullable Outcome outcome, long tookMillis, long now);
  }
}
