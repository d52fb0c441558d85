package dev.forkline.core.state;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.WriteAttempt.Caveat;
import dev.forkline.core.state.WriteAttempt.Result;
import dev.forkline.core.state.WriteAttempt.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A write's attempts, oldest first. Whether the write has taken effect is decided by {@link
 * #effect}, and nowhere else.
 */
@Since(Formats.SIXTH)
public record WriteAttempts(List<WriteAttempt> all) {
  public static final WriteAttempts NONE = new WriteAttempts(List.of());

  /** Past this many, those that have ended are folded, since each move logs the whole list. */
  private static final int MAX_KEPT = 4;

  /** What a write has done to the world. */
  public enum Effect {
    APPLIED,
    NOT_APPLIED,
    UNKNOWN
  }

  /** What may rest on "not applied", each with the worst caveat that it accepts. */
  public enum Decision {
    /** To send it again, whether or not its tool deduplicates. */
    RESEND(Caveat.TIMED_OUT),
    /** To drop it once it is halted, which frees its shared key. */
    WITHDRAW(Caveat.FORCED),
    /** To do so although a person has been asked about it. */
    END_DOUBT(Caveat.DOUBTED),
    /** To fail its step. A write that was ever doubted does not fail. */
    FAIL(Caveat.NONE);

    private final Caveat accepts;

    Decision(Caveat accepts) {
      this.accepts = accepts;
    }
  }

  /** It is applied if any attempt is, and not applied only if that is proved of every attempt. */
  public Effect effect(Decision decision) {
    Effect effect = Effect.NOT_APPLIED;
    for (WriteAttempt attempt : all) {
      switch (attempt.result()) {
        case APPLIED -> {
          return Effect.APPLIED;
        }
        case OPEN, UNKNOWN -> effect = Effect.UNKNOWN;
        case NOT_SENT, NOT_APPLIED -> {
          if (attempt.caveat().compareTo(decision.accepts) > 0) {
            effect = Effect.UNKNOWN;
          }
        }
      }
    }
    return effect;
  }

  /** Whether it is not applied, surely enough for this decision. */
  public boolean allow(Decision decision) {
    return effect(decision) == Effect.NOT_APPLIED;
  }

  /** With the attempt that a restored log may lack. */
  public WriteAttempts andUnlogged() {
    return plus(WriteAttempt.withoutIntent(Result.UNKNOWN, Witness.RESTORE));
  }

  /** The intents of those that are open. */
  public List<Write.Intent> senders() {
    var senders = new ArrayList<Write.Intent>(1);
    for (WriteAttempt attempt : all) {
      if (attempt.isOpen()) {
        senders.add(requireNonNull(attempt.intent()));
      }
    }
    return List.copyOf(senders);
  }

  public boolean isOpen(CallId call) {
    return any(attempt -> attempt.isOpen() && attempt.is(call));
  }

  public boolean any(Predicate<WriteAttempt> test) {
    for (int i = 0; i < all.size(); i++) { // It runs several times a move, so makes no iterator.
      if (test.test(all.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** Whether any has been doubted since a person last answered. */
  public boolean haveCaveat() {
    return any(attempt -> attempt.caveat() != Caveat.NONE);
  }

  /** Whether no byte has left, so that the write may still follow its tool's definition. */
  public boolean noneHasLeft() {
    return !any(attempt -> attempt.result() != Result.NOT_SENT);
  }

  public boolean noEarlierHasLeft() {
    return all.size() < 2 || new WriteAttempts(all.subList(0, all.size() - 1)).noneHasLeft();
  }

  public WriteAttempts plus(WriteAttempt attempt) {
    var more = new ArrayList<WriteAttempt>(all.size() + 1);
    more.addAll(all);
    more.add(attempt);
    return new WriteAttempts(more);
  }

  public WriteAttempts change(Predicate<WriteAttempt> which, UnaryOperator<WriteAttempt> how) {
    var changed = new ArrayList<>(all);
    changed.replaceAll(attempt -> which.test(attempt) ? how.apply(attempt) : attempt);
    return new WriteAttempts(changed);
  }

  /** A person's "not applied". It is about the latest attempt, and any other that is not proved. */
  public WriteAttempts writtenOff(boolean forced) {
    WriteAttempt last = all.getLast();
    var after = new ArrayList<WriteAttempt>();
    for (WriteAttempt earlier : all.subList(0, all.size() - 1)) {
      boolean proved = new WriteAttempts(List.of(earlier)).allow(Decision.FAIL);
      after.add(proved ? earlier : earlier.writtenOff(forced));
    }
    boolean released = last.intent() != null;
    after.add(
        (released ? last.ended(Result.NOT_APPLIED, Witness.PERSON) : last).writtenOff(forced));
    return new WriteAttempts(after);
  }

  /** With room for another attempt, and the same {@link #effect} for every decision. */
  public WriteAttempts folded() {
    if (all.size() < MAX_KEPT) {
      return this;
    }
    var kept = new ArrayList<WriteAttempt>();
    all.stream().filter(it -> !it.isOpen()).reduce(WriteAttempt::foldedWith).ifPresent(kept::add);
    all.stream().filter(WriteAttempt::isOpen).forEach(kept::add);
    return new WriteAttempts(kept);
  }
}
