package dev.forkline.core.shard.reads;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Carries the retries and the round of the read whose turn it is from one leader to the next. */
public final class RetryLog {
  private final ProgressLog progressLog;
  private final long skewMillis;

  /** By item, until that has a call under this leader. */
  private final Map<Integer, Progress.Retry> inherited = new TreeMap<>();

  public RetryLog(Context context, ProgressLog progressLog, long turnCameAt) {
    this.progressLog = progressLog;
    skewMillis = context.skewAt(turnCameAt);
    requireNonNullElse(progressLog.progress().retries(), List.<Progress.Retry>of())
        .forEach(retry -> inherited.put(retry.item(), retry));
  }

  /** The round that an earlier leader had reached, by this one's clock. */
  public Progress.@Nullable Round round() {
    Progress.Round logged = progressLog.progress().round();
    return logged == null
        ? null
        : new Progress.Round(logged.number(), logged.dueAt() + skewMillis, logged.crowdedMillis());
  }

  public boolean inherits() {
    return !inherited.isEmpty();
  }

  public void passOn(int item, ReadCall call) {
    Progress.Retry retry = inherited.remove(item);
    if (retry != null && retry.tool().equals(call.version().tool())) {
      call.inherit(retry, skewMillis);
    }
  }

  /**
   * Logs where the calls of the first items stand, and how far a poll's end has moved, if that is
   * news.
   */
  public void note(List<ReadCall> calls, long crowdedMillis) {
    var retries = new ArrayList<Progress.Retry>(0);
    for (int item = 0; item < calls.size(); item++) {
      Progress.Retry retry = calls.get(item).retryToLog(item);
      if (retry != null) {
        retries.add(retry);
      }
    }
    if (inherits()) {
      retries.addAll(inherited.values());
    }
    Progress.Round round = progressLog.progress().round();
    if (crowdedMillis > 0) {
      round =
          round == null
              ? new Progress.Round(0, 0, crowdedMillis)
              : new Progress.Round(round.number(), round.dueAt(), crowdedMillis);
    }
    progressLog.noteReads(retries.isEmpty() ? null : List.copyOf(retries), round);
  }

  public void noteRound(int number, long dueAt, long crowdedMillis) {
    progressLog.noteReads(
        null, new Progress.Round(number, dueAt, crowdedMillis == 0 ? null : crowdedMillis));
  }
}
