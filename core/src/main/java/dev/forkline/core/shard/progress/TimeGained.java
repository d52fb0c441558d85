package dev.forkline.core.shard.progress;

import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Works out from a workflow's records what it gained. It goes by when each result was in, and not
 * by when a leader confirmed it, or a change of leader would look like calls that were made early.
 */
public final class TimeGained {
  /** A confirmed step, and when its result was in. */
  private record Lap(Step step, StepRecord.Timing timing, boolean skipped, long endedAt) {}

  /** A moment of this workflow, and when it would have come with no guesses. */
  private record Moment(long real, long unguessed) {
    Moment orLater(Moment other) {
      return new Moment(Math.max(real, other.real), Math.max(unguessed, other.unguessed));
    }
  }

  private long startedAt;
  private final List<Lap> laps = new ArrayList<>();
  private long readyAt;

  TimeGained(long startedAt) {
    this.startedAt = startedAt;
    readyAt = startedAt;
  }

  void beginAt(long time) {
    startedAt = time;
    readyAt = Math.max(readyAt, time);
  }

  void add(Step step, StepRecord record, boolean isRead) {
    StepRecord.Timing timing = record.timing();
    boolean skipped = record.result() == StepRecord.Result.SKIPPED;
    long endedAt =
        isRead && (timing.attempts() > 0 || timing.isShared())
            ? timing.repliedAt()
            : timing.confirmedAt();
    laps.add(new Lap(step, timing, skipped, endedAt));
    readyAt = skipped ? readyAt : Math.max(readyAt, endedAt);
  }

  /** When the results of all the steps so far were in. */
  public long readyAt() {
    return readyAt;
  }

  /** How much later those results would have been in with no guesses, and the same tool times. */
  public long savedByGuessing(Function<Step, Tool> tools) {
    if (laps.stream().noneMatch(lap -> lap.timing().guessed())) {
      return 0;
    }
    var ends = new ArrayList<Moment>();
    var confirmed = new ArrayList<Moment>();
    var barriers = new ArrayList<Step>();
    var start = new Moment(startedAt, startedAt);
    Moment turn = start;
    Moment pastGuards = start;
    for (Lap lap : laps) {
      Step step = lap.step();
      Moment free = turn;
      if (Ordering.mayStartEarly(tools, step) && step.poll() == null) {
        int last = barriers.size() - 1;
        while (last >= 0 && !Ordering.holdsBack(tools, barriers.get(last), step)) {
          last--;
        }
        free = last < 0 ? start : confirmed.get(barriers.get(last).index());
        for (int input : step.dependencies()) {
          free = free.orLater(ends.get(input));
        }
        free = free.orLater(pastGuards);
      }
      // A poll's first round may have been over long before the rest could follow.
      long leftAt =
          step.poll() == null || lap.timing().repliedAt() < free.real()
              ? lap.timing().sentAt()
              : lap.timing().dueAt() - lap.timing().earlyMillis();
      long sentAt = lap.timing().guessed() ? Math.min(leftAt, free.real()) : free.real();
      Moment end =
          lap.skipped()
              ? free
              : new Moment(lap.endedAt(), lap.endedAt() + free.unguessed() - sentAt);
      for (int input : step.isEnd() ? step.conditionDependencies() : new int[0]) {
        pastGuards = pastGuards.orLater(ends.get(input));
      }
      turn = turn.orLater(end);
      ends.add(end);
      confirmed.add(turn);
      if (!lap.skipped() && Ordering.isBarrier(tools, step)) {
        barriers.add(step);
      }
    }
    return turn.unguessed() - turn.real();
  }
}
