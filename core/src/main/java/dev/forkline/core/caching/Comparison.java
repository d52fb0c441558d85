package dev.forkline.core.caching;

import dev.forkline.core.caching.Finding.Kind;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One probe's replies, beside that of the plain call. If the first differs from that, the same
 * request goes again: what differs between those two is noise, and not the buster's doing.
 */
public final class Comparison {
  /** A nearby cache answers within this time, whatever its origin takes. */
  private static final long QUICK_MILLIS = 25;

  /** A tool's own time seldom varies by more. */
  private static final int QUICKER_BY = 3;

  final String namespace;
  final String tool;
  final ReplyLeaves plain;
  final long startedAt;
  private final long buster;
  private final EchoedArgs echoes;
  private final long plainMillis;
  private @Nullable ReplyLeaves first;
  private long firstMillis;

  Comparison(
      String namespace,
      String tool,
      long buster,
      Json args,
      Json reply,
      long tookMillis,
      long now) {
    this.namespace = namespace;
    this.tool = tool;
    this.buster = buster;
    echoes = new EchoedArgs(args);
    plain = ReplyLeaves.of(reply, echoes);
    plainMillis = tookMillis;
    startedAt = now;
  }

  public long buster() {
    return buster;
  }

  /** Takes the outcome of a call with the buster. Returns null if it needs one more. */
  public @Nullable Finding after(Outcome outcome, long tookMillis, long now) {
    if (first == null) {
      firstMillis = tookMillis;
    }
    if (!(outcome instanceof Outcome.Succeeded(Json reply, _, _))) {
      Kind kind =
          outcome.equals(Outcome.metACache())
              ? Kind.CACHED
              : outcome.awaitsItsTurn() ? Kind.REFUSED : Kind.UNCLEAR;
      return finding(kind, plain, now);
    }
    ReplyLeaves leaves = ReplyLeaves.of(reply, echoes);
    if (first != null) {
      Set<Long> noise = first.differences(leaves);
      return finding(judge(plain.without(noise), first.without(noise)), plain.without(noise), now);
    }
    if (!leaves.differences(plain).isEmpty()) {
      first = leaves;
      return null;
    }
    return finding(agreement(), plain, now);
  }

  /** Noise does not show that a reply was made afresh: a gateway can add it to a cache's copy. */
  private Kind agreement() {
    return firstMillis < Math.max(QUICK_MILLIS, plainMillis / QUICKER_BY) ? Kind.QUICK : Kind.SAME;
  }

  private Kind judge(ReplyLeaves plain, ReplyLeaves busted) {
    Set<Long> differences = plain.differences(busted);
    if (differences.isEmpty()) {
      return agreement();
    }
    return differences.stream().allMatch(at -> plain.measuresAt(at) && busted.measuresAt(at))
        ? Kind.UNCLEAR
        : Kind.DIFFERENT;
  }

  private Finding finding(Kind kind, ReplyLeaves steady, long now) {
    return new Finding(
        namespace,
        tool,
        buster,
        now,
        kind,
        steady.hash(),
        plain.isBlank(),
        plainMillis,
        firstMillis);
  }
}
