package dev.forkline.api.workflows;

import dev.forkline.api.observe.Timings;
import dev.forkline.core.explain.LateReads;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.Usage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a workflow's time went, beside where it would have gone one step at a time. */
record Timeline(
    String id,
    String runbook,
    Mode mode,
    Status status,
    Instant startedAt,
    @Nullable Instant preparedAt,
    long waitMs,
    long serialMs,
    @Nullable Long parallelMs,
    List<Row> steps,
    @Nullable StoppedRow stopped,
    @Nullable List<Waste> discarded,
    @Nullable LateReads notEarly) {

  /** The step at which a cancel or the deadline ended it. */
  record StoppedRow(String id, long turnAtMs, @Nullable Long idleMs) {}

  record Row(
      String id,
      StepRecord.Result status,
      long turnAtMs,
      long sentAtMs,
      long repliedAtMs,
      long confirmedAtMs,
      long queueMs,
      long toolMs,
      long failedMs,
      long idleMs,
      @Nullable Long commitMs,
      long serialStartAtMs,
      long serialEndAtMs,
      @Nullable Integer items,
      int attempts,
      boolean shared,
      boolean prepared,
      boolean guessed,
      int guessedCalls) {}

  record Waste(
      int index,
      @Nullable String step,
      long sentAtMs,
      @Nullable Long repliedAtMs,
      boolean prepared,
      @Nullable String refutedBy,
      @Nullable Glimpse kind) {}

  /** {@code load} gives the text of a stand-in, and {@code late} is of its runbook as it is now. */
  static Timeline of(Reply.Found found, UnaryOperator<Json> load, @Nullable LateReads late) {
    Submission submission = found.submission();
    long start = submission.startedAt();
    Phase.Ended ended = found.progress().phase() instanceof Phase.Ended end ? end : null;
    var rows = new ArrayList<Row>();
    long saved = 0;
    for (int i = 0; i < found.steps().size(); i++) {
      StepRecord step = found.steps().get(i);
      // A resumed workflow's inherited steps took none of its time.
      if (submission.resumedFrom() == null || !wasOverBy(step.timing(), start)) {
        Json args = step.args() == null ? null : load.apply(step.args());
        long serialBefore = rows.isEmpty() ? 0 : rows.getLast().serialEndAtMs();
        rows.add(
            row(
                step.withValues(args, null),
                submission,
                saved,
                serialBefore,
                committedAt(found, i)));
        saved += Timings.savedMillis(step.timing());
      }
    }
    long last = rows.isEmpty() ? 0 : rows.getLast().confirmedAtMs();
    long wait = ended == null ? last : ended.at() - start;
    Phase.Stopped stopped = ended == null ? null : ended.stopped();
    var ids =
        Stream.concat(
                found.steps().stream().map(StepRecord::id),
                Stream.ofNullable(stopped).map(Phase.Stopped::step))
            .toList();
    return new Timeline(
        submission.key().id(),
        submission.runbook(),
        submission.mode(),
        found.progress().status(),
        Instant.ofEpochMilli(start),
        submission.preparedAt() == null ? null : Instant.ofEpochMilli(submission.preparedAt()),
        wait,
        wait + saved,
        ended == null || ended.savedByGuessing() == null
            ? null
            : Long.valueOf(wait + Math.min(saved, ended.savedByGuessing())),
        rows,
        stopped == null
            ? null
            : new StoppedRow(
                stopped.step(), last, stopped.waited() ? Long.valueOf(wait - last) : null),
        ended == null
            ? null
            : ended.discarded().stream().map(call -> waste(call, ids, submission)).toList(),
        submission.mode() == Mode.SERIAL ? null : late);
  }

  /** An inherited member of a group is confirmed again, with those that are sent again. */
  private static boolean wasOverBy(StepRecord.Timing timing, long start) {
    return Math.max(timing.turnAt(), timing.repliedAt()) < start;
  }

  /** 0 if it is not known. The steps that an end does not list were committed along with it. */
  private static long committedAt(Reply.Found found, int step) {
    if (!(found.progress().phase() instanceof Phase.Ended ended)) {
      return 0;
    }
    List<Long> times = ended.committedAt();
    return step < times.size() ? times.get(step) : found.remarks().endCommittedAt();
  }

  private static Row row(
      StepRecord step, Submission workflow, long savedBefore, long serialBefore, long committedAt) {
    long start = workflow.startedAt();
    StepRecord.Timing timing = step.timing();
    long serialStart = timing.dueAt() - start + savedBefore;
    long serialEnd = timing.confirmedAt() - start + savedBefore + Timings.savedMillis(timing);
    if (timing.overlapMillis() != null && timing.sums() == null) {
      // The members of a group have one turn, and are confirmed together.
      serialStart = Math.max(serialStart, serialBefore);
      serialEnd = serialStart + timing.toolMillis() + Timings.failedMillis(timing);
    }
    return new Row(
        step.id(),
        step.result(),
        timing.dueAt() - start,
        timing.sentAt() - start,
        timing.repliedAt() - start,
        timing.confirmedAt() - start,
        Timings.queueMillis(timing),
        Timings.openMillis(timing),
        Timings.failedMillis(timing),
        // A skipped member of a group is confirmed with the others, but waits for nothing.
        step.result() == StepRecord.Result.SKIPPED ? 0 : Timings.idleMillis(timing),
        committedAt == 0 ? null : committedAt - timing.confirmedAt(),
        serialStart,
        serialEnd,
        items(step.args()),
        timing.attempts(),
        timing.isShared(),
        workflow.isPrepared(timing.sentAt()),
        timing.guessed(),
        timing.guessedCalls());
  }

  /** The arguments of a {@code for_each} step, and of no other, are a list. */
  private static @Nullable Integer items(@Nullable Json args) {
    return args != null && args.bytes()[0] == '['
        ? Integer.valueOf(Usage.size().read(args.bytes()).size())
        : null;
  }

  private static Waste waste(Phase.Discarded call, List<String> steps, Submission workflow) {
    long start = workflow.startedAt();
    return new Waste(
        call.step(),
        idOf(call.step(), steps),
        call.sentAt() - start,
        call.repliedAt() == 0 ? null : call.repliedAt() - start,
        workflow.isPrepared(call.sentAt()),
        idOf(call.refutedBy(), steps),
        call.glimpse());
  }

  private static @Nullable String idOf(@Nullable Integer step, List<String> reached) {
    return step != null && step < reached.size() ? reached.get(step) : null;
  }
}
