package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the one record of a step with {@code at_once}. Each reply is at its item's index, so that a
 * failed step still shows which writes were made.
 *
 * @param reached how many items were in the batches that have had their turn
 */
record ListRecord(
    Prefix prefix, StepRecorder entry, GroupRecords records, Demand.Calls demand, int reached) {
  StepRecord make() {
    List<StepRecord> items = load();
    var args = new ArrayList<Json>();
    for (int place = 0; place < records.size(); place++) {
      Json sent = place < reached ? items.get(place).args() : null;
      Invocation call = records.callAt(place, demand);
      args.add(sent != null ? sent : call != null ? call.args() : Json.NULL);
    }
    // These are no error of the step's, so on_error does not apply: items are still owed.
    boolean cutShort =
        records.haveDiverged() || IntStream.range(0, reached).anyMatch(records::isUnsent);
    boolean failed =
        cutShort || records.areTooLarge() || items.stream().anyMatch(StepRecord::endsWorkflow);
    StepRecord.Result result =
        failed
            ? StepRecord.Result.FAILED
            : placesOf(items, StepRecord.Result.IN_DOUBT).isEmpty()
                ? StepRecord.Result.COMPLETED
                : StepRecord.Result.IN_DOUBT;
    StepRecord record =
        entry
            .of(
                result,
                Json.array(args),
                output(items),
                failed ? failure(items) : remark(items),
                first(items, StepRecord::sharedFrom),
                resolutions(items),
                timing(items))
            .withSettledBy(first(items, StepRecord::settledBy));
    if (failed && entry.step().undo() != null) {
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
    ItemRows roster = demand.roster();
    if (roster != null) {
      return roster.output(rows(items, roster));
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

  private static List<ItemRows.Row> rows(List<StepRecord> items, ItemRows roster) {
    return IntStream.range(0, items.size())
        .filter(place -> roster.items().get(place).error() == null)
        .mapToObj(place -> StepRecorder.row(items.get(place)))
        .toList();
  }

  private @Nullable String remark(List<StepRecord> items) {
    ItemRows roster = demand.roster();
    String failures = roster == null ? null : roster.failures(rows(items, roster));
    return failures != null ? failures : first(items, StepRecord::error);
  }

  private String failure(List<StepRecord> items) {
    List<Integer> failed = placesOf(items, StepRecord.Result.FAILED);
    List<Integer> doubted = placesOf(items, StepRecord.Result.IN_DOUBT);
    var causes = new ArrayList<String>();
    if (records.haveDiverged()) {
      causes.add(BegunList.DIVERGED + ", so the rest are not sent");
    }
    if (records.areTooLarge()) {
      causes.add("its writes' replies are too large together");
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
      Resolution word = items.get(place).resolved();
      if (word != null) {
        all.add(word.ofItem(place));
      }
    }
    Resolution first = first(items, StepRecord::resolved);
    return first == null ? null : first.withItems(List.copyOf(all));
  }

  private StepRecord.Timing timing(List<StepRecord> items) {
    long now = entry.context().now();
    int attempts = items.stream().mapToInt(item -> item.timing().attempts()).sum();
    var spans = new CallSpans(prefix.submission().startedAt());
    long overlap = items.stream().mapToLong(item -> spans.add(item.timing())).sum();
    long firstAt = items.stream().mapToLong(item -> item.timing().sentAt()).min().orElse(now);
    // Items that a resumed workflow inherits were sent before its start.
    StepRecord.Timing timing =
        entry.timing(
            Math.max(entry.readyAt(), firstAt),
            now,
            attempts,
            false,
            new StepRecord.Sums(spans.toolMillis(), 0));
    return entry.context().hasFormat(Formats.FIFTH) ? timing.overlapping(overlap) : timing;
  }
}
