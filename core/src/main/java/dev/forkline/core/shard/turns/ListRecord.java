package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.ItemRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the one record of a write step with a {@code for_each}. Each reply is at its item's index,
 * so that a failed step still shows which writes were made.
 *
 * @param reached how many items were in the batches that have had their turn
 */
record ListRecord(
    Prefix prefix, StepRecorder recorder, WriteRecords records, Demand.Calls demand, int reached) {
  static final String DIVERGED = "its list no longer has the items that it has begun";
  private static final String TOO_LARGE = "its writes' replies are too large together";

  StepRecord make() {
    List<StepRecord> items = load();
    var args = new ArrayList<Json>();
    for (int place = 0; place < records.size(); place++) {
      Json sent = place < reached ? items.get(place).args() : null;
      Invocation call = records.callAt(place, demand);
      args.add(sent != null ? sent : call != null ? call.args() : Json.NULL);
    }
    boolean inOrder = !records.areSideBySide();
    StepRecord last = records.haveDiverged() ? null : records.unlogged();
    // These are no error of the step's, so on_error does not apply: items are still owed.
    boolean cutShort =
        records.haveDiverged()
            || (last != null && last.wasStopped())
            || IntStream.range(0, reached).anyMatch(records::isUnsent);
    boolean failed =
        cutShort
            || (inOrder
                ? records.haveJustEnded() || reached < records.size()
                : records.areTooLarge() || items.stream().anyMatch(StepRecord::endsWorkflow));
    List<StepRecord> tried =
        Stream.concat(items.stream(), Stream.ofNullable(cutShort ? null : last)).toList();
    StepRecord.Result result =
        failed
            ? StepRecord.Result.FAILED
            : placesOf(items, StepRecord.Result.IN_DOUBT).isEmpty()
                ? StepRecord.Result.COMPLETED
                : StepRecord.Result.IN_DOUBT;
    StepRecord record =
        recorder
            .of(
                result,
                Json.array(args),
                output(items),
                !failed ? remark(items) : inOrder ? failureInOrder(items, last) : failure(items),
                first(items, StepRecord::sharedFrom),
                resolutions(tried),
                timing(tried))
            .withSettledBy(first(items, StepRecord::settledBy));
    if (failed && !inOrder && recorder.step().undo() != null) {
      record = record.withGaps(placesOf(items, StepRecord.Result.FAILED));
    }
    return cutShort ? record.ending() : record;
  }

  /** A batch's replies cannot be refused, so those that come after the bound are left out. */
  private List<StepRecord> load() {
    var items = new ArrayList<StepRecord>();
    long args = 0;
    long outputs = 0;
    for (int place = 0; place < reached; place++) {
      StepRecord item = records.at(place);
      items.add(
          item.withValues(
              args > Limits.MAX_FOR_EACH_BYTES ? Json.NULL : item.args(),
              outputs > Limits.MAX_FOR_EACH_BYTES ? null : item.output()));
      args += item.args() == null ? 0 : item.args().size();
      outputs += item.output() == null ? 0 : item.output().size();
    }
    return prefix.stored().load(items);
  }

  private Json output(List<StepRecord> items) {
    ItemRows table = demand.roster();
    if (table != null) {
      return table.output(rows(items, table));
    }
    int shown = items.size();
    while (shown > 0 && items.get(shown - 1).result() == StepRecord.Result.FAILED) {
      shown--;
    }
    return Json.array(
        items.stream()
            .limit(shown)
            .map(item -> requireNonNullElse(item.output(), Json.NULL))
            .toList());
  }

  private static List<ItemRows.Row> rows(List<StepRecord> items, ItemRows table) {
    return IntStream.range(0, items.size())
        .filter(place -> table.items().get(place).error() == null)
        .mapToObj(place -> StepRecorder.row(items.get(place)))
        .toList();
  }

  private @Nullable String remark(List<StepRecord> items) {
    ItemRows table = demand.roster();
    String failures = table == null ? null : table.failures(rows(items, table));
    return failures != null ? failures : first(items, StepRecord::error);
  }

  private String failureInOrder(List<StepRecord> items, @Nullable StepRecord last) {
    String cause =
        records.haveDiverged()
            ? "its list no longer begins with the items that it has begun, so the rest are not sent"
            : last == null ? TOO_LARGE : last.wasStopped() ? "it was stopped" : last.error();
    long made = items.stream().filter(item -> item.args() != null).count();
    String total = records.haveDiverged() ? "its" : Integer.toString(demand.items().size());
    String error = "after %d of %s items: %s".formatted(made, total, cause);
    // A failed step's status no longer says that items are in doubt, and nor do their outputs.
    List<Integer> doubted = placesOf(items, StepRecord.Result.IN_DOUBT);
    return doubted.isEmpty() || demand.roster() != null
        ? error
        : "%s; items %s are in doubt, the first because: %s"
            .formatted(error, doubted, items.get(doubted.getFirst()).error());
  }

  private String failure(List<StepRecord> items) {
    List<Integer> failed = placesOf(items, StepRecord.Result.FAILED);
    List<Integer> doubted = placesOf(items, StepRecord.Result.IN_DOUBT);
    var causes = new ArrayList<String>();
    if (records.haveDiverged()) {
      causes.add(DIVERGED + ", so the rest are not sent");
    }
    if (records.areTooLarge()) {
      causes.add(TOO_LARGE);
    }
    describe(
        items,
        failed.stream().filter(place -> !records.isUnsent(place)).toList(),
        "failed",
        causes);
    describe(items, failed.stream().filter(records::isUnsent).toList(), "stopped", causes);
    describe(items, doubted, "in doubt", causes);
    return "after %d of %d items: %s"
        .formatted(reached - failed.size(), records.size(), String.join("; ", causes));
  }

  private static void describe(
      List<StepRecord> items, List<Integer> places, String fate, List<String> causes) {
    if (!places.isEmpty()) {
      String which =
          places.size() == 1
              ? "item " + places.getFirst() + " " + fate
              : "items " + places + " " + fate + ", the first because";
      causes.add(which + ": " + items.get(places.getFirst()).error());
    }
  }

  private static List<Integer> placesOf(List<StepRecord> items, StepRecord.Result result) {
    return IntStream.range(0, items.size())
        .filter(place -> items.get(place).result() == result)
        .boxed()
        .toList();
  }

  private static <T> @Nullable T first(
      List<StepRecord> items, Function<StepRecord, @Nullable T> part) {
    return items.stream().map(part).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** The first, which lists them all. */
  private static @Nullable Resolution resolutions(List<StepRecord> items) {
    var all = new ArrayList<Resolution.Item>();
    for (int place = 0; place < items.size(); place++) {
      Resolution answer = items.get(place).resolved();
      if (answer != null) {
        all.add(answer.ofItem(place));
      }
    }
    Resolution first = first(items, StepRecord::resolved);
    return first == null ? null : first.withItems(List.copyOf(all));
  }

  private StepRecord.Timing timing(List<StepRecord> items) {
    long now = recorder.context().now();
    int attempts = items.stream().mapToInt(item -> item.timing().attempts()).sum();
    List<StepRecord.Timing> calls =
        items.stream()
            .filter(item -> records.areSideBySide() || item.args() != null)
            .map(StepRecord::timing)
            .toList();
    LongStream sent = calls.stream().mapToLong(StepRecord.Timing::sentAt);
    long firstAt = (records.areSideBySide() ? sent.min() : sent.findFirst()).orElse(now);
    // Items that a resumed workflow inherits were sent before its start.
    long sentAt =
        calls.isEmpty() && !records.areSideBySide() ? now : Math.max(recorder.readyAt(), firstAt);
    if (!records.areSideBySide()) {
      long toolMillis = calls.stream().mapToLong(StepRecord.Timing::toolMillis).sum();
      return recorder
          .timing(sentAt, now, attempts, false, new StepRecord.Sums(toolMillis, 0))
          .afterFailuresOf(calls.stream().mapToLong(StepRecord.Timing::failedMillisOrZero).sum());
    }
    var spans = new CallSpans(prefix.submission().startedAt());
    long overlap = calls.stream().mapToLong(spans::add).sum();
    return recorder
        .timing(sentAt, now, attempts, false, new StepRecord.Sums(spans.toolMillis(), 0))
        .overlapping(overlap);
  }
}
