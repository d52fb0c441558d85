package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.json.Masks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a report from a pool's worker within what an honest worker can say. Leaders splice outputs
 * into answers unread, and add durations to times unchecked.
 */
public final class ReportBounds {
  private static final int MAX_REASON_CHARS = 8_192;
  private static final String TOO_LARGE = ReplyReader.tooLarge(Limits.MAX_OUTPUT_BYTES);

  private ReportBounds() {}

  /**
   * The report as a leader may see it.
   *
   * @throws IllegalArgumentException if it cannot be mended
   */
  public static FromWorker apply(FromWorker report) {
    return switch (report) {
      case FromWorker.WriteEnded(var call, var write, var outcome, long took, var age)
          when isTooLarge(outcome) ->
          new FromWorker.WriteEnded(
              call,
              write,
              new Outcome.Succeeded(Json.NULL, TOO_LARGE),
              millis(took),
              optionalMillis(age));
      case FromWorker.ReadEnded(var call, var outcome, long took) ->
          new FromWorker.ReadEnded(call, outcome(outcome), millis(took));
      case FromWorker.ReadDropped(var call, var outcome, long took) ->
          new FromWorker.ReadDropped(call, outcome(outcome), millis(took));
      case FromWorker.ReadOverdue(var call, var pause) ->
          new FromWorker.ReadOverdue(call, optionalMillis(pause));
      case FromWorker.ReadsDelayed _, FromWorker.Ready _, FromWorker.ReadLeft _ -> report;
      case FromWorker.WriteEnded(var call, var write, var outcome, long took, var age) ->
          new FromWorker.WriteEnded(
              call, write, outcome(outcome), millis(took), optionalMillis(age));
      case FromWorker.WriteOpen(var call, var write, var open, var why) ->
          new FromWorker.WriteOpen(
              call, write, optionalMillis(open), why == null ? null : reason(why));
      case FromWorker.Holding(int shard, long term, var held, var open, _) ->
          new FromWorker.Holding(
              shard,
              term,
              held.stream().map(ReportBounds::held).toList(),
              open.stream().map(ReportBounds::open).toList(),
              List.of()); // Its word on terms would make other shards' leaders skip theirs.
    };
  }

  private static FromWorker.HeldRead held(FromWorker.HeldRead read) {
    requireText(read.version().args());
    return new FromWorker.HeldRead(
        read.call(),
        read.version(),
        read.speculative(),
        millis(read.ageMillis()),
        read.outcome() == null ? null : outcome(read.outcome()),
        millis(read.tookMillis()));
  }

  private static FromWorker.OpenRead open(FromWorker.OpenRead read) {
    requireText(read.tool());
    return new FromWorker.OpenRead(
        read.call(), read.namespace(), read.tool(), millis(read.ageMillis()));
  }

  private static Outcome outcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Succeeded _ when isTooLarge(outcome) -> new Outcome.Rejected(TOO_LARGE, false);
      case Outcome.Succeeded(var output, var error, var cache) ->
          new Outcome.Succeeded(output(output), error == null ? null : reason(error), cache);
      case Outcome.NotApplied(var reason, long pause, boolean throttled) ->
          new Outcome.NotApplied(reason(reason), millis(pause), throttled);
      case Outcome.Rejected(var reason, boolean conflict, var status) ->
          new Outcome.Rejected(reason(reason), conflict, status);
      case Outcome.Unknown(var reason, long pause) ->
          new Outcome.Unknown(reason(reason), millis(pause));
      case Outcome.NotSent unsent -> unsent;
    };
  }

  /** An older worker checks the size before it masks secrets, and would repeat this for ever. */
  private static boolean isTooLarge(Outcome outcome) {
    return outcome instanceof Outcome.Succeeded(var output, _, _)
        && output.standIn() == null
        && output.size() > Limits.MAX_OUTPUT_BYTES;
  }

  private static Json output(Json output) {
    requireText(output);
    Masks.checkMarked(output.bytes());
    return output;
  }

  /** A stand-in would name a value in the shard's store, which may be any tenant's. */
  private static void requireText(Json value) {
    if (value.standIn() != null) {
      throw new IllegalArgumentException("a value has no text");
    }
  }

  private static String reason(String text) {
    return text.length() <= MAX_REASON_CHARS ? text : text.substring(0, MAX_REASON_CHARS);
  }

  private static long millis(long told) {
    return Math.clamp(told, 0, Limits.MAX_DURATION_MILLIS);
  }

  private static @Nullable Long optionalMillis(@Nullable Long told) {
    return told == null ? null : Long.valueOf(millis(told));
  }
}
