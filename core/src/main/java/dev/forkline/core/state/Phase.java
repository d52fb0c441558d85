package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a workflow is doing at the step whose turn it is. */
public sealed interface Phase {
  Running RUNNING = new Running();

  /** Calling tools. */
  record Running() implements Phase {}

  /**
   * In a {@code wait} step.
   *
   * @param deadline the workflow's, if that comes first. It is only shown.
   */
  record Sleeping(
      String step, long since, long until, @Since(Formats.FOURTH) @Nullable Long deadline)
      implements Phase {
    public Sleeping(String step, long since, long until) {
      this(step, since, until, null);
    }
  }

  /**
   * Waiting for a person. {@code until} is {@code Long.MAX_VALUE} without a time-out.
   *
   * @param deadline as for {@link Sleeping}
   * @param deciders null if anyone with the role may decide
   */
  record Approving(
      String step,
      String message,
      long since,
      long until,
      @Since(Formats.FOURTH) @Nullable Long deadline,
      @Since(Formats.SIXTH) @Nullable Deciders deciders)
      implements Phase {
    public Approving(String step, String message, long since, long until) {
      this(step, message, since, until, null, null);
    }
  }

  /** An operator holds the write that comes next. */
  record Held(String step, String tool) implements Phase {}

  /**
   * Nobody knows whether the step's write was applied.
   *
   * @param ofGroup all the doubts of writes that went side by side, this first one too. None of
   *     them has its arguments.
   */
  record Doubting(
      String step, Doubt doubt, @Since(Formats.FOURTH) @Nullable List<ShownDoubt> ofGroup)
      implements Phase {
    public Doubting(String step, Doubt doubt) {
      this(step, doubt, null);
    }

    /** As a person names them. Only {@link Progress#doubts} knows the offset of a sole one. */
    public List<ShownDoubt> all() {
      return ofGroup != null ? ofGroup : List.of(new ShownDoubt(step, null, doubt, 0));
    }

    public static Doubting of(List<ShownDoubt> group) {
      return new Doubting(group.getFirst().step(), group.getFirst().doubt(), List.copyOf(group));
    }
  }

  /**
   * Over. A dry run that reached a write is cancelled, with that write as its output.
   *
   * @param discarded the calls that no committed step used, as far as the last leader knew
   * @param committedAt when each step became durable; 0 where the last leader did not see it
   * @param savedByGuessing how many milliseconds longer it would have taken in parallel mode
   * @param unrecorded of one that failed, whether it may have made writes that a resume would
   *     repeat
   * @param setAside true if no step records its {@link Progress#items}, which have all the writes
   *     of its last turn
   * @param stopped set if a cancel or its deadline ended it before its last step
   */
  record Ended(
      Status status,
      @Nullable Json output,
      @Nullable String error,
      long at,
      List<Discarded> discarded,
      List<Long> committedAt,
      @Since(Formats.SECOND) @Nullable Long savedByGuessing,
      @Since(Formats.FOURTH) @Nullable Boolean unrecorded,
      @Since(Formats.FIFTH) @Nullable Boolean setAside,
      @Since(Formats.SIXTH) @Nullable Stopped stopped)
      implements Phase {
    public Ended(
        Status status,
        @Nullable Json output,
        @Nullable String error,
        long at,
        List<Discarded> discarded,
        List<Long> committedAt,
        @Nullable Long savedByGuessing) {
      this(status, output, error, at, discarded, committedAt, savedByGuessing, null, null, null);
    }

    /** Whether a resume could repeat a write. */
    public boolean hidesWrites() {
      return unrecorded != null ? unrecorded : Migrations.saysUnrecorded(error);
    }

    public Ended withOutput(@Nullable Json result) {
      return new Ended(
          status,
          result,
          error,
          at,
          discarded,
          committedAt,
          savedByGuessing,
          unrecorded,
          setAside,
          stopped);
    }
  }

  /** Another workflow holds its lock. */
  @Since(Formats.SIXTH)
  record Locking(String key) implements Phase {}

  /** Waiting for a signal. The times are as for {@link Approving}. */
  @Since(Formats.SIXTH)
  record Listening(String step, long since, long until, @Nullable Long deadline) implements Phase {}

  /**
   * The step whose turn it was, and which so has no record.
   *
   * @param waited whether it waited for a time or a person, and not for a tool
   */
  @Since(Formats.SIXTH)
  record Stopped(String step, boolean waited) {}

  /**
   * A wasted call, without its guessed arguments.
   *
   * @param repliedAt 0 if it was still open
   * @param refutedBy the first step whose result differed from a guess under it
   */
  record Discarded(
      int step,
      long sentAt,
      long repliedAt,
      @Since(Formats.SECOND) @Nullable Integer refutedBy,
      @Since(Formats.SIXTH) @Nullable Glimpse glimpse) {}
}
