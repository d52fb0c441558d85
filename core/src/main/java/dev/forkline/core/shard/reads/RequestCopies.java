package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one workflow that have the same request open at a tool, which may reject all but
 * one. To the tool they are alike under any step, round or guess, and whether or not they are
 * wanted.
 */
final class RequestCopies {
  private record Request(String nonce, String tool, Json args) {
    static Request of(ReadCall call) {
      var version = call.version();
      return new Request(version.nonce(), RequestDigest.underAnyName(call.tool()), version.args());
    }
  }

  /** Lasts for as long as any attempt at one request is open. */
  private static final class Overlap {
    private final Request request;
    private final List<ReadAttempt> open = new ArrayList<>(1);

    /** How many have ended that the tool may have worked on. */
    private int taken;

    /** How many it has rejected, other than with a 409. */
    private int rejected;

    Overlap(Request request) {
      this.request = request;
    }
  }

  /** One attempt's part in an overlap. */
  static final class Visit {
    private final Overlap overlap;
    private final int takenBefore;
    private final int rejectedBefore;

    private Visit(Overlap overlap) {
      this.overlap = overlap;
      takenBefore = overlap.taken;
      rejectedBefore = overlap.rejected;
    }

    /** Copies that were rejected alike excuse nothing, so a bad request is not sent again. */
    boolean isExcused(boolean conflict) {
      return overlap.taken > takenBefore || (conflict && overlap.rejected > rejectedBefore);
    }
  }

  private final Map<Request, Overlap> overlaps = new HashMap<>();

  void add(ReadAttempt attempt) {
    Overlap overlap = overlaps.computeIfAbsent(Request.of(attempt.call), Overlap::new);
    overlap.open.add(attempt);
    attempt.visit = new Visit(overlap);
  }

  void remove(ReadAttempt ended, Outcome outcome) {
    Overlap overlap = requireNonNull(ended.visit).overlap;
    overlap.open.remove(ended);
    if (outcome instanceof Outcome.Rejected(_, boolean conflict)) {
      overlap.rejected += conflict ? 0 : 1;
    } else if (!ended.lost) {
      overlap.taken++;
    }
    if (overlap.open.isEmpty()) {
      overlaps.remove(overlap.request);
    }
  }

  /** The latest attempt that has this call's request open, at a worker that is in touch. */
  @Nullable ReadAttempt latestOf(ReadCall call) {
    Overlap overlap = overlaps.get(Request.of(call));
    return overlap == null
        ? null
        : overlap.open.reversed().stream().filter(it -> !it.lost).findFirst().orElse(null);
  }
}
