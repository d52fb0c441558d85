package dev.forkline.core.shard.copies;

import dev.forkline.core.port.WorkerLosses;
import dev.forkline.core.port.Workers;
import dev.forkline.core.protocol.CopyMessage.Answer;
import dev.forkline.core.protocol.CopyMessage.Failure;
import dev.forkline.core.protocol.CopyMessage.Finding;
import dev.forkline.core.protocol.CopyMessage.Losses;
import dev.forkline.core.protocol.CopyMessage.Mark;
import dev.forkline.core.protocol.CopyMessage.Question;
import dev.forkline.core.protocol.CopyMessage.Reason;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.tool.Tool;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one shard's reads, under any leader, have had at their tools. It answers the questions. */
public final class CopyLedger {
  /** How far a group of workers is with saying what earlier leaders left with them. */
  public enum HandOver {
    AWAITED,

    /** One of them has not answered, and is no longer awaited. */
    PARTIAL,

    WHOLE
  }

  /** For so long after a question no extra call has its request. Its asker renews that. */
  static final long BAR_MILLIS = 3_000;

  private final Context context;
  private final OpenCopies open = new OpenCopies();
  private final EndedCopies ended = new EndedCopies();
  private final InheritedReads inherited;
  private final SequencedMap<Long, Long> barredUntil = new LinkedHashMap<>();

  private final Map<@Nullable PoolId, HandOver> handOvers = new HashMap<>();

  private Consumer<PoolId> poolAsker = _ -> {};

  public CopyLedger(Context context) {
    this.context = context;
    inherited = new InheritedReads(context.seatedAt());
    onHandedOver();
  }

  /** Notes an attempt that is about to leave, or that a worker has handed over. */
  public Copy open(Tool tool, Version version, Reason reason, long sentAt) {
    long request = Hashes.ofRequest(tool, version);
    return open(
        new Copy(request, Hashes.ofWorkflow(version), reason, sentAt, tool.timeoutMillis()));
  }

  /** The same for one whose arguments its worker does not tell. */
  public Copy openUnknown(String namespace, Tool tool, long sentAt) {
    long request = Hashes.ofAnyRequest(namespace, tool);
    return open(new Copy(request, 0, Reason.EXTRA, sentAt, tool.timeoutMillis()));
  }

  private Copy open(Copy copy) {
    copy.endedBefore = ended.count();
    open.add(copy);
    return copy;
  }

  public void end(Copy copy, Outcome outcome) {
    open.remove(copy);
    if (!(outcome instanceof Outcome.NotSent)) {
      ended.add(copy, outcome, context.now());
    }
  }

  /** {@code asker} has a pool's workers say what earlier leaders left with them, once. */
  public void askPoolsThrough(Consumer<PoolId> asker) {
    poolAsker = asker;
  }

  /** Notes a workflow that an earlier leader has run. */
  public void inherit(Prefix prefix) {
    inherited.add(prefix);
  }

  /** A worker hands over only what is still open, so what has ended by now may be unknown. */
  public void onHandedOver() {
    if (context.seat.term() > 1) {
      ended.lackThoseBefore(context.now());
    }
  }

  /** Of a pool's workers, or with null of the cluster's own. */
  public void note(@Nullable PoolId pool, HandOver state) {
    if (context.seat.term() > 1) {
      handOvers.put(pool, state);
    }
  }

  /** Whether a read somewhere needs this request to itself. */
  public boolean isBarred(Tool tool, Version version) {
    dropOldBars();
    return !barredUntil.isEmpty() && barredUntil.containsKey(Hashes.ofRequest(tool, version));
  }

  void bar(long request) {
    dropOldBars();
    barredUntil.putLast(request, context.now() + BAR_MILLIS);
  }

  private void dropOldBars() {
    while (!barredUntil.isEmpty() && barredUntil.firstEntry().getValue() <= context.now()) {
      barredUntil.pollFirstEntry();
    }
  }

  /** The mark from just before one of this leader's attempts. */
  Mark markBefore(Copy copy) {
    return new Mark(context.seat.term(), copy.openedBefore, copy.endedBefore);
  }

  /** Whether the failed attempt's own workflow has the request at its tool, and will hear. */
  boolean hasOwnOpen(Failure failure) {
    return open.beside(failure).stream()
        .anyMatch(copy -> copy.workflow == failure.workflow() && copy.lostUntil == 0);
  }

  /** The asker's clock may be {@code skewMillis} from this leader's. */
  Answer answer(Question question, long skewMillis) {
    Failure failure = question.failure();
    bar(failure.request());
    askItsPool(failure, skewMillis);
    Mark after = ofThisTerm(question.after());
    List<Copy> beside =
        open.beside(failure).stream()
            .filter(it -> after == null || it.openedBefore < after.opened())
            .toList();
    PoolId pool = failure.pool();
    Finding finding;
    if (beside.stream().anyMatch(copy -> copy.lostUntil == 0)
        || handOvers.get(pool) == HandOver.AWAITED) {
      finding = Finding.OPEN;
    } else {
      finding = hasEndedCause(question, skewMillis) ? Finding.MET : Finding.NONE;
    }

    long lostUntil = beside.stream().mapToLong(copy -> copy.lostUntil).max().orElse(0);
    long sentAt = Math.min(inherited.lastSentAt(failure.request()), question.barredAt());
    long timeout = Math.max(failure.timeoutMillis(), inherited.timeoutMillis(failure.request()));
    long inheritedUntil = sentAt == 0 ? 0 : sentAt + timeout + skewMillis;
    Workers workers = context.node.workers();
    WorkerLosses losses = workers.losses();
    losses.stoodStill(workers.deafMillis()); // This thread may be the first to wake.
    // A copy that was running then had left at most a time-out before, and its worker after that.
    long reach = context.now() + timeout + skewMillis;
    boolean hasLost = hasLostAWorker(pool, reach - failure.sentAt());
    boolean wouldKnow = losses.reachesBack(reach - failure.sentAt());

    return new Answer(
        question.number(),
        finding,
        new Mark(context.seat.term(), open.opened(), ended.count()),
        lostUntil,
        inheritedUntil,
        hashOf((pool == null ? workers : workers.pool(pool)).all()),
        hasLost ? Losses.SOME : wouldKnow ? Losses.NONE : Losses.UNKNOWN);
  }

  /** A workflow that has ended, or sleeps, may have left a guess in a pool that no other uses. */
  private void askItsPool(Failure failure, long skewMillis) {
    if (failure.pool() != null
        && context.seat.term() > 1
        && failure.sentAt() < context.seatedAt() + failure.timeoutMillis() + 2 * skewMillis) {
      poolAsker.accept(failure.pool());
    }
  }

  private boolean hasLostAWorker(@Nullable PoolId pool, long withinMillis) {
    return context.node.workers().losses().hasOneWithin(withinMillis, pool)
        || handOvers.get(pool) == HandOver.PARTIAL;
  }

  /** An attempt that follows a mark follows its bar too, so it has nothing forgotten to fear. */
  private boolean hasEndedCause(Question question, long skewMillis) {
    Failure failure = question.failure();
    Mark before = ofThisTerm(question.before());
    long since = failure.sentAt() - skewMillis;
    boolean followsABar = before != null && failure.resent();
    return ended.hasCause(failure, before == null ? 0 : before.ended(), since, skewMillis)
        || !(followsABar || ended.isWholeSince(since));
  }

  private @Nullable Mark ofThisTerm(@Nullable Mark mark) {
    return mark != null && mark.term() == context.seat.term() ? mark : null;
  }

  private static int hashOf(List<WorkerId> workers) {
    return workers.stream().mapToInt(worker -> worker.incarnation().hashCode()).sum();
  }
}
