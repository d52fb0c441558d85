package dev.forkline.core.shard.term;

import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/** A tool's {@code Retry-After}, and the failure that it came with. */
public record Pause(String reason, long millis) {
  /** Longer than any {@code retry_for}, and short enough to add to a time. */
  private static final long LONGEST_MILLIS = Long.MAX_VALUE / 4;

  public static @Nullable Pause in(Outcome outcome) {
    return switch (outcome) {
      case Outcome.NotApplied(String reason, long millis, _) when millis > 0 ->
          new Pause(reason, millis);
      case Outcome.Unknown(String reason, long millis) when millis > 0 -> new Pause(reason, millis);
      default -> null;
    };
  }

  public long endsAt(long repliedAt) {
    return repliedAt + Math.min(millis, LONGEST_MILLIS);
  }
}
