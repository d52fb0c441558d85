package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.core.state.RequestPause;
import dev.forkline.core.state.RequestPause.Origin;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Every pause that tools have asked of one workflow's reads, early or not. Its {@code Run} logs
 * them. To its tool a request is the same under any barrier, round, limits or leader.
 */
public final class ReadPauses {
  /** A full list's, and as many again for guesses. Past this the one that ends first goes. */
  private static final int MAX_REQUESTS = 2 * Limits.MAX_FOR_EACH_ITEMS;

  /** No version has this barrier, so a pause under it fails no step. */
  private static final int UNKNOWN_BARRIER = Integer.MIN_VALUE;

  /**
   * What the pauses mean for one request's next attempt.
   *
   * @param until it must not leave before this
   * @param failure set if its step cannot wait that long
   */
  record Hold(long until, @Nullable String failure) {
    static final Hold NONE = new Hold(0, null);

    /** One that is too long is not waited out: it fails the step, or a copy excuses it. */
    long awaitedUntil() {
      return failure == null ? until : 0;
    }
  }

  private record Request(int step, String digest) {}

  /** For each request, the longest of each origin and barrier. */
  private final Map<Request, List<RequestPause>> byRequest = new LinkedHashMap<>(0);

  /** Each definition's {@link RequestDigest}, by its own digest. */
  private final Map<String, String> digests = new HashMap<>(0);

  private boolean changed;

  /**
   * Takes over what an earlier leader logged, by a clock that may be this far off. Nobody can now
   * tell whether a copy caused a pause whose failure had not stood.
   */
  public void inherit(List<RequestPause> logged, long skewMillis) {
    logged.forEach(pause -> add(excused(pause.widenedBy(skewMillis))));
    changed = false;
  }

  /** Takes over a pause that the third format logged, which says only when it ends. */
  void inheritEnd(Version version, Tool tool, long endsAt) {
    String digest = request(version, tool).digest();
    add(
        new RequestPause(
            version.step(), digest, UNKNOWN_BARRIER, Origin.UNSURE, endsAt, endsAt, ""));
  }

  /** Its tool replied between these two times. */
  void note(Version version, Tool tool, Pause pause, Origin origin, long from, long by) {
    add(
        new RequestPause(
            version.step(),
            request(version, tool).digest(),
            version.after(),
            origin,
            pause.endsAt(from),
            pause.endsAt(by),
            origin == Origin.EXTRA ? "" : pause.reason()));
  }

  /** The request has met a copy, so the pauses that it has had can no longer fail its step. */
  void excuse(Version version, Tool tool) {
    List<RequestPause> known =
        byRequest.isEmpty() ? null : byRequest.remove(request(version, tool));
    for (RequestPause pause : known == null ? List.<RequestPause>of() : known) {
      add(excused(pause));
    }
  }

  private static RequestPause excused(RequestPause pause) {
    return pause.origin() == Origin.UNSURE ? pause.following(UNKNOWN_BARRIER) : pause;
  }

  private void add(RequestPause pause) {
    List<RequestPause> known =
        byRequest.computeIfAbsent(
            new Request(pause.step(), pause.request()), _ -> new ArrayList<>(1));
    known.removeIf(other -> isAlike(other, pause) && other.endsBy() < pause.endsBy());
    if (known.stream().noneMatch(other -> isAlike(other, pause))) {
      known.add(pause);
      changed = true;
    }
    if (byRequest.size() > MAX_REQUESTS) {
      byRequest.keySet().stream()
          .min(Comparator.comparingLong(this::endOf))
          .ifPresent(byRequest::remove);
    }
  }

  private static boolean isAlike(RequestPause one, RequestPause other) {
    return one.origin() == other.origin() && one.after() == other.after();
  }

  /** For an attempt that its step can do without, which so waits for every pause. */
  Hold ofOptional(Version version, Tool tool) {
    return byRequest.isEmpty() ? Hold.NONE : new Hold(endOf(request(version, tool)), null);
  }

  /**
   * For an attempt in its step's turn. Only a refusal that the serial run may have met fails the
   * step. Any other is waited out if that is bearable, and else passed over.
   *
   * @param allowed when the step's retries end
   * @param pressed whether any wait could change the workflow's result
   * @param spareMillis how much longer it may wait for a pause that guesses may have caused
   */
  Hold ofNeeded(
      Version version, Tool tool, long allowed, boolean pressed, long spareMillis, long now) {
    if (byRequest.isEmpty()) {
      return Hold.NONE;
    }
    long until = 0;
    for (RequestPause pause : byRequest.getOrDefault(request(version, tool), List.of())) {
      boolean extra = pause.origin() == Origin.EXTRA;
      boolean mayFail = !extra && pause.after() == version.after();
      long grace = mayFail && pause.origin() == Origin.SERIAL ? 0 : spareMillis;
      if (pause.endsBy() <= now || (extra && pressed)) {
        continue;
      }
      if (pause.endsFrom() - grace <= allowed) {
        until = Math.max(until, pause.endsBy());
      } else if (mayFail) {
        return new Hold(pause.endsBy(), pause.reason());
      }
    }
    return new Hold(until, null);
  }

  private long endOf(Request request) {
    return byRequest.getOrDefault(request, List.of()).stream()
        .mapToLong(RequestPause::endsBy)
        .max()
        .orElse(0);
  }

  void forgetBefore(int step) {
    changed |= byRequest.keySet().removeIf(request -> request.step() < step);
  }

  /** The pauses that still run, or null if the log need hear nothing new. */
  @Nullable List<RequestPause> takeChanges(long now) {
    if (!changed) {
      return null;
    }
    changed = false;
    byRequest.values().forEach(pauses -> pauses.removeIf(pause -> pause.endsBy() <= now));
    byRequest.values().removeIf(List::isEmpty);
    return byRequest.values().stream().flatMap(List::stream).toList();
  }

  private Request request(Version version, Tool tool) {
    String sent = digests.computeIfAbsent(tool.digest(), _ -> RequestDigest.of(tool));
    return new Request(version.step(), Digests.of(sent, version.args().digest()));
  }
}
