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
   */
  record Approving(
      String step,
      String message,
      long since,
      long until,
      @Since(Formats.FOURTH) @Nullable Long deadline)
      implements Phase {
    public Approving(String step, String message, long since, long until) {
      this(step, message, since, until, null);
    }
  }

  /** An operator holds the write that comes next. */
  record Held(String step, String tool) implements Phase {}

  /** Nobody knows whether the step's write was applied. */
  record Doubting(String step, Doubt doubt) implements Phase {}

  /**
   * Over. A dry run that reached a write is cancelled, with that write as its output.
   *
   * @param discarded the calls that no committed step used, as far as the last leader knew
   * @param committedAt when each step became durable; 0 where the last leader did not see it
   * @param savedByGuessing how many milliseconds longer it would have taken in parallel mode
   */
  record Ended(
      Status status,
      @Nullable Json output,
      @Nullable String error,
      long at,
      List<Discarded> discarded,
      List<Long> committedAt,
      @Since(Formats.SECOND) @Nullable Long savedByGuessing)
      implements Phase {
    public Ended withOutput(@Nullable Json result) {
      return new Ended(status, result, error, at, discarded, committedAt, savedByGuessing);
    }
  }

  /**
   * A wasted call, without its guessed arguments.
   *
   * @param repliedAt 0 if it was still open
   * @param refutedBy the first step whose result differed from a guess under it
   */
  record Discarded(
      int step, long sentAt, long repliedAt, @Since(Formats.SECOND) @Nullable Integer refutedBy) {}
}
