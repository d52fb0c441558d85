package dev.forkline.core.speculation;

import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the reads that start before their turn. It only advises: whatever it asks for, a step
 * commits only on the real result of the version that the confirmed steps lead to.
 */
public interface Planner {
  /** Starts planning for one workflow, in any mode. Called from every shard's thread. */
  Lookahead open(Outlook outlook);

  /** What the node has learned of caches. Leaders go by it, whatever a plan asks for. */
  default CacheEvidence cacheEvidence() {
    return new CacheEvidence();
  }

  /** It has thrown for this workflow, which goes on without it. */
  default void onFailed(Submission workflow, Throwable bug) {}

  /** The plans for one workflow, used on its shard's thread only. */
  interface Lookahead {
    /** Called after every change. A call that is left out keeps running, in case it is wanted. */
    Plan plan(long now);

    /** A step is confirmed, and the outlook has moved past it. {@code calls} gave its output. */
    void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now);

    /** The turn is a timer's, and ends then. */
    default void sleepsUntil(long time) {}

    /** For the timeline: the first step whose result differed from a guess under this call. */
    default @Nullable Integer refuterOf(Version version) {
      return null;
    }

    /** The workflow has ended, or its leader has. */
    void close(long now);
  }

  /**
   * The reads to start now, best first.
   *
   * @param againAt when to ask again if nothing else happens; {@code Long.MAX_VALUE} for never
   */
  record Plan(List<Want> wants, long againAt) {
    public static final Plan NOTHING = new Plan(List.of(), Long.MAX_VALUE);
  }

  /**
   * A read to start, unless it is already open or finished.
   *
   * @param sure whether its arguments and condition rest on real results alone. A sure read queues
   *     and is retried, so it must be in every plan until it ends; any other starts now or not at
   *     all
   * @param bid null for a sure read, and for one that is wanted only if it can use another
   *     workflow's call; a hedge starts a second attempt beside an open one
   * @param watcher hears how a hedge went
   */
  record Want(
      Version version, boolean sure, CallGate.@Nullable Bid bid, @Nullable HedgeWatcher watcher) {
    public Want(Version version, boolean sure, CallGate.@Nullable Bid bid) {
      this(version, sure, bid, null);
    }
  }

  /** Follows a hedge that the gate let through, even past the end of its workflow. */
  interface HedgeWatcher {
    void started();

    /** Both attempts have left the tool. Not called if either never reached it. */
    void ended(long firstMillis, long hedgeMillis, boolean hedgeAnswered);
  }
}
