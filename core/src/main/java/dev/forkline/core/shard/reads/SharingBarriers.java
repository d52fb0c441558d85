package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.sharing.Milestone;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What another workflow's call must have come after, for one workflow to use it. A milestone that
 * is taken late only rules out more calls, so one that is missing is taken when it is needed. That
 * is all that a new leader has to do.
 */
final class SharingBarriers {
  private final Context context;
  private final SharedReads sharedReads;
  private final Map<Integer, Milestone> barriers = new HashMap<>(0);
  private final Map<Integer, Milestone> firstLooks = new HashMap<>(0);
  private @Nullable Milestone start;
  private @Nullable Milestone lastRound;
  private @Nullable Integer lastSharedStep;

  SharingBarriers(Context context, SharedReads sharedReads) {
    this.context = context;
    this.sharedReads = sharedReads;
  }

  /** Only once the version's barrier is committed. Null if any call will do. */
  @Nullable Milestone of(Version version, Tool tool, Prefix prefix) {
    boolean polls = prefix.runbook().steps().get(version.step()).poll() != null;
    // A new leader may not know of a poll's last rounds, though they have been answered.
    boolean goesOn = polls || prefix.submission().resumedFrom() != null;
    // No call is wanted before the lock is won, so this milestone follows that.
    boolean locks = prefix.runbook().lock() != null;
    return Stream.of(
            version.after() >= 0 ? ofBarrier(version.after()) : null,
            goesOn || locks || tool.sharesOnlyFresh() ? start() : null,
            polls ? firstLook(version.step()) : null,
            polls && version.round() > 0 ? lastRound() : null)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(Milestone::number))
        .orElse(null);
  }

  /** A step has run, and its record has just gone to the journal. */
  void confirmed(Step step, Prefix prefix) {
    if (Ordering.isBarrier(prefix::tool, step) && step.index() < lastSharedStep(prefix)) {
      context.pendingFacts.eventually(
          prefix.submission().key().namespace(), () -> ofBarrier(step.index()));
    }
  }

  void roundAnswered(boolean shared) {
    lastRound = shared ? sharedReads.milestone(context.now()) : null;
  }

  private Milestone lastRound() {
    if (lastRound == null) {
      lastRound = sharedReads.milestone(context.now());
    }
    return lastRound;
  }

  private Milestone ofBarrier(int step) {
    return barriers.computeIfAbsent(step, _ -> sharedReads.milestone(context.now()));
  }

  private Milestone firstLook(int poll) {
    return firstLooks.computeIfAbsent(poll, _ -> sharedReads.milestone(context.now()));
  }

  private Milestone start() {
    if (start == null) {
      start = sharedReads.milestone(context.now());
    }
    return start;
  }

  private int lastSharedStep(Prefix prefix) {
    if (lastSharedStep == null) {
      int last = -1;
      for (Step step : prefix.runbook().steps()) {
        last = step.tool() != null && prefix.shares(prefix.tool(step)) ? step.index() : last;
      }
      lastSharedStep = last;
    }
    return lastSharedStep;
  }
}
