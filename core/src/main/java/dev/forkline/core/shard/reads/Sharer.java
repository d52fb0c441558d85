package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.sharing.Guidance;
import dev.forkline.core.sharing.Requirement;
import dev.forkline.core.sharing.SharedCall;
import dev.forkline.core.sharing.SharedQuery;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.runbook.tool.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Lets one {@link ReadCall} use another workflow's, and offers its own to others.
 *
 * <p>A call that it has joined can only cost it time. It waits for one no longer than its step's
 * {@code timeout}, and for all of them no longer than its {@code retry_for}. Then it still has an
 * attempt of its own.
 */
final class Sharer {
  /** A query that keeps failing would otherwise be tried by one workflow after another. */
  private static final int MAX_LETDOWNS = 2;

  private final ReadCall call;
  private final WorkflowReads reads;
  private final Context context;
  private final Sharers sharers;
  private final SharedReads sharedReads;
  private final Tool tool;
  private final SharedQuery query;
  private final Alarms.Alarm patience;

  private Sharers.@Nullable Search search;

  /** What to go on with once the node has decided who calls. */
  private @Nullable Runnable pending;

  /** The open call that it waits for, or the answered one that it has taken. */
  private @Nullable SharedCall other;

  private long wantedAt;
  private long joinedAt;
  private long sentFrom = Long.MIN_VALUE;
  private long joinFrom = Long.MIN_VALUE;
  private int letdowns;
  private boolean contending;
  private boolean stoodBy;
  private boolean sure;
  private boolean guessed;

  Sharer(
      ReadCall call,
      WorkflowReads reads,
      Context context,
      Sharers sharers,
      SharedReads sharedReads,
      Tool tool) {
    this.call = call;
    this.reads = reads;
    this.context = context;
    this.sharers = sharers;
    this.sharedReads = sharedReads;
    this.tool = tool;
    patience = context.alarms.make(this::hear);
    Version version = call.version();
    query =
        SharedQuery.of(
                version.workflow().namespace(), version.tool(), reads.dialect(), version.args())
            .answeredBy(call.presentHolder());
  }

  /**
   * Whether the call need not go to the gate now, since another serves it or soon may. If it does
   * go, {@link #standBy} must follow.
   *
   * @param able whether it could be sent now, as far as it knows
   * @param again asks the same again, when there is news
   */
  boolean spares(boolean able, Runnable again) {
    sure = true;
    return defers(able, again);
  }

  private boolean defers(boolean able, Runnable again) {
    Guidance guidance = look(able);
    boolean undecided = contending && guidance instanceof Guidance.StandBy;
    pending = undecided ? again : null;
    return undecided || other != null;
  }

  /** Once the gate has refused a guess, asking for leave at each plan would only cause the next. */
  boolean sparesGuess(Runnable again) {
    // A guess must not take the place of what a read that is sure has pending.
    return sure || defers(!stoodBy, again);
  }

  /** Uses a call if there is one, now or later, but causes none. */
  void watch() {
    if (search == null) {
      look(false);
    }
  }

  /** It was to call the tool. If it could not, the next read may have a place there. */
  void standBy() {
    if (search != null && contending) {
      stoodBy = true;
      look(false);
    }
  }

  private Guidance look(boolean wouldCall) {
    long now = context.now();
    if (isJoined() && now >= joinUntil()) {
      joinFrom = Math.max(joinedAt, sentAt()) + 1;
      letDown();
    }
    if (search == null) {
      wantedAt = now;
      search = sharers.begin(sharedReads, query, requirement(), this::hear);
    }
    contending = wouldCall && mayJoin();
    Guidance guidance = search.seeker().look(requirement(), contending, now);
    switch (guidance) {
      case Guidance.Take(var answered, var success) -> take(answered, success);
      case Guidance.Join(var open) -> join(open);
      case Guidance.CallTool(), Guidance.StandBy() -> letDown();
    }
    return guidance;
  }

  private Requirement requirement() {
    return new Requirement(
        reads.precedent(call.version(), tool),
        Math.max(Math.max(sentFrom, call.freshFrom()), wantedAt - tool.freshForMillis()),
        wantedAt - tool.shareForMillis(),
        mayJoin() ? joinFrom : Long.MAX_VALUE);
  }

  private boolean mayJoin() {
    return letdowns < MAX_LETDOWNS
        && call.ownOpen() == 0
        && call.joinsUntil(context.now()) > context.now();
  }

  private long joinUntil() {
    return call.joinsUntil(joinedAt);
  }

  private void take(SharedCall answered, SharedCall.Success success) {
    if (!isJoined()) {
      beginWaiting();
    }
    other = answered;
    close();
    call.borrow(
        new ReadResult(
            success.output(),
            null,
            null,
            answered.sentAt(),
            joinedAt,
            context.now(),
            success.tookMillis(),
            guessed,
            true));
  }

  private void join(SharedCall open) {
    contending = false;
    if (other == null || !other.id().equals(open.id())) {
      letDown();
      beginWaiting();
      call.leaveQueue(); // It needs no place at the tool to wait for another call.
      if (sure && Integer.bitCount(crowd(search)) == 1) {
        reads.wake(); // Each time that the crowd has doubled, its planner weighs a hedge.
      }
    }
    other = open;
    patience.ringBy(joinUntil());
  }

  private void beginWaiting() {
    joinedAt = context.now();
    guessed = !sure;
    stoodBy = false;
  }

  private void letDown() {
    if (isJoined()) {
      other = null;
      letdowns++;
      call.onLetDown(joinedAt);
      reads.wake();
    }
  }

  private void hear() {
    reads.guarded(this::onNews);
  }

  private void onNews() {
    Runnable again = pending;
    pending = null;
    if (again != null) {
      again.run();
    }
    if (again != null && call.ownOpen() > 0) {
      reads.wake(); // The planner may want to hedge it.
    }
    if (search != null && pending == null) {
      look(false);
    }
  }

  /** Called before the attempt's order leaves. For a hedge, {@code first} is the one beside it. */
  void onSending(ReadAttempt attempt, ReadAttempt first) {
    if (first.offering != null) {
      first.offering.add(attempt);
    } else if (search != null) {
      long keepMillis = Math.min(tool.shareForMillis(), tool.freshForMillis());
      if (search.seeker().offer(attempt.id, keepMillis, context.now())) {
        var _ =
            new SharedAttempt(
                context, sharers, sharedReads, query, attempt, tool.endpoint().job() != null);
      }
      // One that has run out of patience may still get the older call's reply first.
      if (contending && letdowns == 0) {
        close();
      } else {
        look(false);
      }
    }
  }

  /** A reply that comes after its step's time-out is void, by this way too. */
  void onFailed(ReadAttempt own) {
    sentFrom = Math.max(sentFrom, own.sentAt + 1);
  }

  /** Ends the search. A reply that it has taken stays. */
  void close() {
    if (search != null) {
      sharers.end(search);
    }
    patience.clear();
    search = null;
    pending = null;
    contending = false;
    stoodBy = false;
    other = isJoined() ? null : other;
  }

  /** Drops a reply that has grown too old. Returns whether it did. */
  boolean dropIfSentBefore(long freshFrom) {
    boolean stale = hasTaken() && sentAt() < freshFrom;
    other = stale ? null : other;
    return stale;
  }

  /** Such a read asks for no leave again: meanwhile it would lose the room that it waited for. */
  boolean hasStoodBy() {
    return stoodBy;
  }

  boolean isJoined() {
    return other != null && other.success() == null;
  }

  /** For how many workflows a hedge of the call that it has joined would work. */
  int crowd() {
    return isJoined() ? crowd(search) : 0;
  }

  private static int crowd(Sharers.@Nullable Search search) {
    return search == null ? 0 : search.seeker().crowd();
  }

  boolean hasTaken() {
    return other != null && other.success() != null;
  }

  /** Of the other workflow's call. */
  long sentAt() {
    return other == null ? context.now() : other.sentAt();
  }
}
