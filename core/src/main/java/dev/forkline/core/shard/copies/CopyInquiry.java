package dev.forkline.core.shard.copies;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.CopyMessage.Answer;
import dev.forkline.core.protocol.CopyMessage.Failure;
import dev.forkline.core.protocol.CopyMessage.Finding;
import dev.forkline.core.protocol.CopyMessage.Losses;
import dev.forkline.core.protocol.CopyMessage.Mark;
import dev.forkline.core.protocol.CopyMessage.Question;
import dev.forkline.core.protocol.CopyMessage.Reason;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.PoolId;
import dev.forkline.runbook.tool.CallLimits;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Judges one read's failures, from the first that would end it until it has its result. */
public final class CopyInquiry {
  /** What is to become of the latest failure. */
  public sealed interface Verdict {
    /** A shard has yet to answer, or a copy to end. */
    record Wait() implements Verdict {}

    /** No copy can have caused it. */
    record Stands() implements Verdict {}

    /** The read is to be sent again. It may back off, but not past this time. */
    record SendAgain(long by) implements Verdict {}
  }

  /** One shard's part in it. */
  private static final class Witness {
    @Nullable Mark before;
    @Nullable Mark after;

    /** Its last word on the latest failure. */
    @Nullable Answer answer;

    long heardAt;

    /** Whether it has been silent for a whole time-out since the latest failure. */
    boolean givenUp;

    boolean isAwaited() {
      return answer == null && !givenUp;
    }
  }

  private final Context context;
  private final CopyLedger ledger;
  private final CopyMail mail;
  private final Runnable onNews;
  private final long beganAt;
  private final Witness own = new Witness();

  /** By shard, with {@link #own} in its place. Before the sixth format, that alone. */
  private final List<Witness> all = new ArrayList<>();

  private @Nullable Failure failure;
  private long number = -1;
  private boolean excused;
  private long excusedAt;
  private boolean hasSeenOneOpen;

  /** When its mail is next due. */
  long dueAt;

  long barredAt;

  CopyInquiry(Context context, CopyLedger ledger, CopyMail mail, int shards, Runnable onNews) {
    this.context = context;
    this.ledger = ledger;
    this.mail = mail;
    this.onNews = onNews;
    beganAt = context.now();
    for (int shard = 0; shard < shards; shard++) {
      all.add(shard == context.seat.shard() ? own : new Witness());
    }
    if (all.isEmpty()) {
      all.add(own);
    }
  }

  /**
   * Asks about an attempt.
   *
   * @param copy null if it had ended before this leader came
   * @param freshFrom an extra call from before this may have been asked of another world
   */
  public void ask(
      @Nullable Copy copy,
      long sentAt,
      Outcome outcome,
      Version version,
      CallLimits limits,
      long freshFrom) {
    ask(copy, sentAt, outcome, version, limits, freshFrom, false);
  }

  /**
   * The same for an attempt and all that follow it until the verdict. Only extra and lost copies
   * count, since other calls in their turns would cost the serial run its retries too.
   */
  public void askFrom(
      @Nullable Copy copy,
      long sentAt,
      Outcome outcome,
      Version version,
      CallLimits limits,
      long freshFrom) {
    ask(copy, sentAt, outcome, version, limits, freshFrom, true);
  }

  private void ask(
      @Nullable Copy copy,
      long sentAt,
      Outcome outcome,
      Version version,
      CallLimits limits,
      long freshFrom,
      boolean extraOnly) {
    long now = context.now();
    Tool tool = limits.tool();
    boolean follows = excused && sentAt >= excusedAt;
    for (Witness witness : all) {
      witness.before = follows && witness.answer != null ? witness.answer.mark() : null;
      witness.after = null;
      witness.answer = null;
      witness.heardAt = now;
      witness.givenUp = false;
    }
    own.before = copy == null ? null : ledger.markBefore(copy);
    hasSeenOneOpen = false;
    failure =
        new Failure(
            Hashes.ofRequest(tool, version),
            PoolId.of(version.workflow().namespace(), tool),
            Hashes.ofWorkflow(version),
            sentAt,
            tool.timeoutMillis(),
            Hashes.ofStatus(outcome),
            Hashes.ofWords(outcome),
            freshFrom,
            extraOnly ? Reason.EXTRA : least(copy, sentAt, limits),
            follows,
            extraOnly);
    long earlier = number;
    number = context.nextTicket();
    mail.asks(this, earlier, number);
  }

  /**
   * An attempt that the serial run would not have made then can also be turned away for another
   * workflow's call in its turn. Those may never cease, so that excuse has an end.
   */
  private Reason least(@Nullable Copy copy, long sentAt, CallLimits limits) {
    if (sentAt - beganAt > limits.tool().timeoutMillis() + limits.retryForMillis()) {
      return Reason.EXTRA;
    }
    return copy != null && copy.reason == Reason.IN_TURN ? Reason.RESEND : Reason.IN_TURN;
  }

  /** Whether it has had the read sent again. */
  public boolean hasExcused() {
    return excused;
  }

  public Verdict judge() {
    Failure failed = requireNonNull(failure);
    if (!isSettled()) {
      return new Verdict.Wait();
    }
    long lostUntil = lostUntil();
    // A shard that cannot be heard may go on guessing.
    boolean met =
        all.stream().anyMatch(it -> it.answer == null || it.answer.finding() == Finding.MET);
    if (!met && lostUntil <= failed.sentAt()) {
      return new Verdict.Stands();
    }
    if (ledger.hasOwnOpen(failed)) {
      return new Verdict.Wait(); // So equal items go one at a time.
    }
    long by = lostUntil > failed.sentAt() ? lostUntil : excused ? Long.MAX_VALUE : 0;
    noteResend();
    return new Verdict.SendAgain(by);
  }

  /** The read goes on after the latest verdict, so extra calls with its request stay barred. */
  public void noteResend() {
    excused = true;
    excusedAt = context.now();
  }

  /** Whether some shard has had a copy open since the latest question. */
  public boolean hasSeenOneOpen() {
    return hasSeenOneOpen;
  }

  /** Whether a copy that nobody can follow may still be running. */
  public boolean mayHaveOneRunning() {
    return lostUntil() > context.now();
  }

  private boolean isSettled() {
    if (own.answer == null) {
      take(own, ledger.answer(questionFor(own), 0));
    }
    boolean settled = own.answer != null;
    long silentSince = context.now() - requireNonNull(failure).timeoutMillis();
    for (Witness witness : all) {
      if (witness.isAwaited() && witness.heardAt < silentSince) {
        witness.givenUp = true;
      }
      settled &= !witness.isAwaited();
    }
    return settled;
  }

  private List<Answer> answers() {
    return all.stream().filter(it -> it.answer != null).map(it -> it.answer).toList();
  }

  /**
   * A node that has just started may miss a worker without knowing it, unless an older one hears
   * the same workers and misses none. Any node may never have had a link to one that another lost.
   */
  private long lostUntil() {
    List<Answer> answers = answers();
    Set<Integer> whole =
        answers.stream()
            .filter(it -> it.losses() == Losses.NONE)
            .map(Answer::workers)
            .collect(Collectors.toSet());
    boolean anyLost = answers.stream().anyMatch(it -> it.losses() == Losses.SOME);
    return answers.stream()
        .mapToLong(
            it ->
                Math.max(
                    it.lostUntil(),
                    anyLost || !whole.contains(it.workers()) ? it.inheritedUntil() : 0))
        .reduce(unaskedUntil(), Math::max);
  }

  /** Shards that cannot be asked yet may each have had a copy open at the first failure. */
  private long unaskedUntil() {
    return all.size() < context.seat.shards()
        ? beganAt + requireNonNull(failure).timeoutMillis()
        : 0;
  }

  /** Other shards' extra calls stop at the first failure, so no later change of leader adds one. */
  private Question questionFor(Witness witness) {
    long barredFrom = witness.equals(own) ? Long.MAX_VALUE : beganAt + context.seat.skewMillis();
    return new Question(number, requireNonNull(failure), barredFrom, witness.before, witness.after);
  }

  /** Null if that shard has had its say, or is not asked. */
  @Nullable Question questionFor(int shard) {
    return shard < all.size() && all.get(shard).answer == null && !all.get(shard).equals(own)
        ? questionFor(all.get(shard))
        : null;
  }

  long request() {
    return requireNonNull(failure).request();
  }

  void onAnswer(int shard, Answer answer) {
    Witness witness = all.get(shard);
    if (witness.answer == null) {
      take(witness, answer);
      if (all.stream().noneMatch(other -> other.isAwaited() && !other.equals(own))) {
        onNews.run();
      }
    }
  }

  private void take(Witness witness, Answer answer) {
    witness.heardAt = context.now();
    witness.givenUp = false;
    if (witness.after == null || witness.after.term() < answer.mark().term()) {
      witness.after = answer.mark();
    }
    hasSeenOneOpen |= answer.finding() == Finding.OPEN;
    witness.answer = answer.finding() == Finding.OPEN ? null : answer;
  }

  /** The read has its result, or is no longer wanted. */
  public void close() {
    mail.forget(number);
  }
}
