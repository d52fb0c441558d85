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

  /** Of an attempt that was sent then, after that barrier. */
  private record Rejection(long sentAt, int after) {
    /** Whether the tool's answer may have changed since, for all that this call may assume. */
    boolean isTooOldFor(ReadCall call) {
      return after < call.version().after() || sentAt < call.freshFrom();
    }
  }

  /** Lasts for as long as any attempt at one request is open. */
  private static final class Overlap {
    private final Request request;
    private final List<ReadAttempt> open = new ArrayList<>(1);

    /** How many have ended that the tool may have worked on. */
    private int taken;

    /** Those that it has rejected, other than with a 409. */
    private final List<Rejection> rejected = new ArrayList<>(0);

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
      rejectedBefore = overlap.rejected.size();
    }

    /**
     * A rejected copy whose answer holds for this call excuses only a 409, so a bad request is not
     * sent again.
     */
    boolean isExcused(ReadCall call, boolean conflict) {
      return overlap.taken > takenBefore
          || overlap.rejected.subList(rejectedBefore, overlap.rejected.size()).stream()
              .anyMatch(copy -> conflict || copy.isTooOldFor(call));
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
      if (!conflict) {
        overlap.rejected.add(new Rejection(ended.sentAt, ended.call.version().after()));
      }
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
