package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.OutputCheck;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A write step. It exists only once every earlier step is confirmed, and its intents follow those
 * steps in the log, so no write can rest on a guess. The items of a {@code for_each} go one at a
 * time, and each is logged before the next.
 */
final class WriteTurn implements Turn, WriteInTurn {
  private static final String STOPPED = "it was stopped";

  private static final String TOO_LARGE = "its writes' replies are too large together";
  private static final String DIVERGED =
      "its list no longer begins with the items that it has begun, so the rest are not sent";

  private final TurnHost host;
  private final StepRecorder entry;
  private final Step step;
  private final KeptCalls calls;
  private final int items;

  /** The places in the list of the items that have no call, in order. */
  private final int[] uncalled;

  private final TurnParts parts;

  /** That of the item whose turn it is. */
  private StepWrite write;

  private boolean stopping;

  /** Set if the log and the evaluation disagree. The demand then holds only what is logged. */
  private boolean diverged;

  WriteTurn(TurnParts parts, StepRecorder entry, Demand.Calls demand, boolean evaluated) {
    this.parts = parts;
    this.entry = entry;
    host = parts.host();
    step = entry.step();
    calls = host.keep(demand, evaluated);
    items = demand.items().size();
    List<ItemRows.Item> listed = demand.roster() == null ? List.of() : demand.roster().items();
    uncalled =
        listed.isEmpty()
            ? new int[0]
            : IntStream.range(0, listed.size())
                .filter(i -> listed.get(i).error() != null)
                .toArray();
    write = nextItem(demand);
  }

  private StepWrite nextItem(Demand.Calls demand) {
    int item = done().size();
    return new StepWrite(
        parts,
        new SolePlace(host, calls, item),
        entry,
        item,
        item < items ? demand.items().get(item) : null);
  }

  /** The turn of a step that has begun, and that is now evaluated as {@code demand}. */
  static WriteTurn goingOnWith(
      BegunStep logged, TurnParts parts, StepRecorder entry, Demand demand) {
    WriteDriver open = logged.open();
    // With no stop, it was halted by a leader whose evaluation did not fit.
    boolean halted =
        open != null && open.state().halted() && parts.host().progress().stop() == null;
    if (!halted && logged.fits(demand)) {
      return new WriteTurn(parts, entry, (Demand.Calls) demand, true);
    }
    var turn = new WriteTurn(parts, entry, logged.demand(), false);
    turn.diverged = entry.step().isForEach();
    if (turn.diverged && open != null) {
      open.halt(false);
    }
    return turn;
  }

  @Override
  public List<WriteInTurn> writes() {
    return List.of(this);
  }

  @Override
  public StepWrite write() {
    return write;
  }

  @Override
  public Reply.@Nullable Retrying retrying() {
    return write.retrying();
  }

  @Override
  public @Nullable Integer items() {
    return step.isForEach() && !diverged ? Integer.valueOf(items) : null;
  }

  @Override
  public int rows() {
    return items + uncalled.length;
  }

  @Override
  public int row() {
    return rowOf(done().size());
  }

  private int rowOf(int call) {
    int row = call;
    for (int place : uncalled) {
      row += place <= row ? 1 : 0;
    }
    return row;
  }

  @Override
  public OutputCheck outputCheck() {
    List<ItemRows.Row> earlier =
        host.prefix().stored().load(done()).stream().map(StepRecorder::row).toList();
    Scope scope = host.prefix().scope();
    // A later item with the same key will get this very output.
    var twins = new HashSet<Integer>();
    if (step.isForEach()
        && step.evaluate(scope) instanceof Demand.Calls all
        && earlier.size() < all.items().size()) {
      String key = all.items().get(earlier.size()).sharedKey();
      for (int call = earlier.size(); key != null && call < all.items().size(); call++) {
        if (key.equals(all.items().get(call).sharedKey())) {
          twins.add(rowOf(call));
        }
      }
    }
    return parts.outputCheck(step, scope, new OutputCheck.Place(row(), earlier).sharedWith(twins));
  }

  @Override
  public Verdict stop() {
    stopping = true;
    return poll();
  }

  @Override
  public Nature nature() {
    return Nature.WRITES;
  }

  @Override
  public Verdict poll() {
    Verdict verdict = step.isForEach() ? pollItems() : pollItem();
    if (verdict instanceof Verdict.Pending) {
      calls.putDown(step.isForEach() || !write.isLogged());
      return verdict;
    }
    write.finish();
    return diverged ? ending(requireNonNull(calls.take()), DIVERGED) : verdict;
  }

  private Verdict pollItems() {
    while (true) {
      int index = done().size();
      // A resume inherits the replies that were too large, and must not add to them.
      boolean full =
          isTooLarge() && parts.writes().get(host.prefix().writeId(step.id(), index)) == null;
      Verdict verdict = index == items || full ? null : pollItem();
      if (verdict instanceof Verdict.Pending
          || (verdict instanceof Verdict.Abandoned && index == 0)) {
        return verdict;
      }
      Demand.Calls demand = calls.take();
      if (demand == null) {
        return Verdict.RUNNING;
      }
      if (verdict == null && host.progress().owedNotice() != null) {
        return Verdict.RUNNING; // That notice must not see this step's rows.
      }
      if (verdict == null) {
        return index == items ? whole(demand) : all(demand, StepRecord.Result.FAILED, TOO_LARGE);
      }
      if (!(verdict instanceof Verdict.Confirmed(StepRecord item, _))) {
        return ending(demand, STOPPED);
      }
      if (item.result() == StepRecord.Result.FAILED && !step.continuesPerItem()) {
        return all(demand, StepRecord.Result.FAILED, item.error(), item);
      }
      write.finish();
      host.progressLog().addItem(item);
      write = nextItem(demand);
      if (isTooLarge()) {
        return all(demand, StepRecord.Result.FAILED, TOO_LARGE);
      }
    }
  }

  private Verdict whole(Demand.Calls demand) {
    boolean doubt = done().stream().anyMatch(item -> item.result() == StepRecord.Result.IN_DOUBT);
    return all(demand, doubt ? StepRecord.Result.IN_DOUBT : StepRecord.Result.COMPLETED, null);
  }

  /** It is no error of the step's, so {@code on_error} does not apply: items are still owed. */
  private Verdict ending(Demand.Calls demand, String reason) {
    return new Verdict.Confirmed(all(demand, StepRecord.Result.FAILED, reason).record().ending());
  }

  /** Its own arguments are within their bound, but an item can hold those of a key's holder. */
  private boolean isTooLarge() {
    long args = done().stream().mapToLong(item -> requireNonNull(item.args()).size()).sum();
    long outputs = done().stream().mapToLong(StepRecord::bytes).sum() - args;
    return Math.max(args, outputs) > Limits.MAX_FOR_EACH_BYTES;
  }

  private List<StepRecord> done() {
    return host.progress().items();
  }

  private Verdict pollItem() {
    // A failure's notice would have no place to wait in.
    boolean owes = host.progress().owedNotice() != null;
    return switch (write.poll(stopping)) {
      case StepWrite.Standing.Pending(Phase phase) -> new Verdict.Pending(phase);
      case StepWrite.Standing.Doubted(Doubt doubt) -> inDoubt(doubt);
      case StepWrite.Standing.Settled(StepRecord record) ->
          owes && record.result() == StepRecord.Result.FAILED
              ? Verdict.RUNNING
              : new Verdict.Confirmed(record);
      case StepWrite.Standing.Stopped() -> owes ? Verdict.RUNNING : new Verdict.Abandoned();
    };
  }

  private Verdict inDoubt(Doubt doubt) {
    boolean waits = write.waitsFor(doubt);
    // Only its logged item tells a new leader that the notice has been sent.
    if (!waits && step.isForEach() && calls.take() == null) {
      return Verdict.RUNNING;
    }
    if (!write.notice(doubt)) {
      return Verdict.RUNNING;
    }
    if (waits) {
      return new Verdict.Pending(host.progressLog().doubting(step.id(), doubt, write::sentArgs));
    }
    host.progressLog().carryOnPast(doubt);
    return new Verdict.Confirmed(write.carryOn(doubt));
  }

  private Verdict.Confirmed all(
      Demand.Calls demand, StepRecord.Result result, @Nullable String error) {
    return all(demand, result, error, null);
  }

  /**
   * A {@code for_each} step's record. Its output shows the writes made, even if it failed.
   *
   * @param failed the item that fails it, which is not logged, so that a resume sends it again
   */
  private Verdict.Confirmed all(
      Demand.Calls demand,
      StepRecord.Result result,
      @Nullable String error,
      @Nullable StepRecord failed) {
    var args = new ArrayList<>(demand.items().stream().map(Invocation::args).toList());
    var outputs = new ArrayList<Json>();
    String sharedFrom = null;
    String settledBy = null;
    List<StepRecord> finished = host.prefix().stored().load(done());
    for (StepRecord item : finished) {
      args.set(outputs.size(), requireNonNull(item.args()));
      outputs.add(Objects.requireNonNullElse(item.output(), Json.NULL));
      sharedFrom = sharedFrom != null ? sharedFrom : item.sharedFrom();
      settledBy = settledBy != null ? settledBy : item.settledBy();
      error = error != null ? error : item.error();
    }
    ItemRows roster = demand.roster();
    List<ItemRows.Row> rows = finished.stream().map(StepRecorder::row).toList();
    if (result == StepRecord.Result.FAILED) {
      String total = diverged ? "its" : Integer.toString(args.size());
      error = "after %d of %s items: %s".formatted(outputs.size(), total, error);
      error += roster == null ? doubts(finished) : "";
    } else if (roster != null && roster.failures(rows) != null) {
      error = roster.failures(rows);
    }
    Json output = roster == null ? Json.array(outputs) : roster.output(rows);
    long now = entry.context().now();
    List<StepRecord> tried = Stream.concat(finished.stream(), Stream.ofNullable(failed)).toList();
    int attempts = tried.stream().mapToInt(item -> item.timing().attempts()).sum();
    long toolMillis = tried.stream().mapToLong(item -> item.timing().toolMillis()).sum();
    // Items that a resumed workflow inherits were sent before its start.
    long firstAt =
        tried.isEmpty() ? now : Math.max(entry.readyAt(), tried.getFirst().timing().sentAt());
    var timing =
        entry
            .timing(firstAt, now, attempts, false, new StepRecord.Sums(toolMillis, 0))
            .afterFailuresOf(
                tried.stream().mapToLong(item -> item.timing().failedMillisOrZero()).sum());
    return new Verdict.Confirmed(
        entry
            .of(result, demand.args(args), output, error, sharedFrom, resolutions(tried), timing)
            .withSettledBy(settledBy));
  }

  /** The first, which lists them all. */
  private @Nullable Resolution resolutions(List<StepRecord> tried) {
    Resolution first = null;
    var all = new ArrayList<Resolution.Item>();
    for (int call = 0; call < tried.size(); call++) {
      Resolution word = tried.get(call).resolved();
      if (word != null) {
        first = first != null ? first : word;
        all.add(word.ofItem(rowOf(call)));
      }
    }
    return first == null ? null : first.withItems(List.copyOf(all));
  }

  /** A failed step's status no longer says that items are in doubt, and nor do their outputs. */
  private static String doubts(List<StepRecord> items) {
    List<Integer> doubted =
        IntStream.range(0, items.size())
            .filter(item -> items.get(item).result() == StepRecord.Result.IN_DOUBT)
            .boxed()
            .toList();
    return doubted.isEmpty()
        ? ""
        : "; items %s are in doubt, the first because: %s"
            .formatted(doubted, items.get(doubted.getFirst()).error());
  }
}
