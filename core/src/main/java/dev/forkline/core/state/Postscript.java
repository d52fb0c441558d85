package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** News of a write that no step waits for. It can come after its workflow has ended. */
public sealed interface Postscript {
  /** A history keeps the latest so many. */
  int MAX_KEPT = 100;

  static List<Postscript> join(List<Postscript> earlier, List<Postscript> later) {
    int surplus = Math.max(0, earlier.size() + later.size() - MAX_KEPT);
    return Stream.concat(earlier.stream(), later.stream()).skip(surplus).toList();
  }

  /** A person's word on a doubt that its step had carried on past. */
  @Since(Formats.FOURTH)
  record LateWord(String step, int item, Resolution word) implements Postscript {}

  /**
   * A notice that is not known to have reached its tool.
   *
   * @param tool null if its runbook could not be read
   */
  @Since(Formats.FOURTH)
  record Undelivered(@Nullable String tool, Fate status, String error) implements Postscript {}

  /** Where such a notice stands. The first is never stored. */
  enum Fate {
    SENDING,
    IN_DOUBT,
    FAILED
  }
}
