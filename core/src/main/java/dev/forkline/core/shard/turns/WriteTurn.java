package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.keys.WantedKey;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.OutputCheck;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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

  private static final String AWAITS_UPGRADE =
      "Its computed key waits for the end of the upgrade, since it may repeat one of release 0.1.";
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

  private final Writes writes;
  private final ShardMail mail;

  /** The {@code idempotency_key} of the item whose turn it is. */
  private @Nullable WantedKey sharedKey;

  private @Nullable WriteDriver delivery;
  private @Nullable KeyClaim claim;
  private Reply.@Nullable Retrying retrying;
  private boolean stopping;

  /** Set if the log and the evaluation disagree. The demand then holds only what is logged. */
  private boolean diverged;

  // When the item's latest attempt left, and when it was last seen to be open; 0 if not seen.
  private long sentAt;
  private long openUntil;
  private boolean open;

  WriteTurn(
      TurnHost host,
      StepRecorder entry,
      Demand.Calls demand,
      boolean evaluated,
      Writes writes,
      ShardMail mail) {
    this.host = host;
    this.entry = entry;
    this.step = entry.step();
    this.writes = writes;
    this.mail = mail;
    calls = host.keep(demand, evaluated);
    items = demand.items().size();
    List<ItemRows.Item> listed = demand.roster() == null ? List.of() : demand.roster().items();
    uncalled =
        IntStream.range(0, listed.size()).filter(i -> listed.get(i).error() != null).toArray();
    turnToNextItem(demand);
  }

  private void turnToNextItem(Demand.Calls demand) {
    sharedKey =
        done().size() < items
            ? WantedKey.of(entry.context(), host.prefix(), demand.items().get(done().size()))
            : null;
  }

  /** The turn of a step that has begun, and that is now evaluated as {@code demand}. */
  static WriteTurn goingOnWith(
      BegunStep logged,
      TurnHost host,
      StepRecorder entry,
      Demand demand,
      Writes writes,
      ShardMail mail) {
    WriteDriver open = logged.open();
    // With no stop, it was halted by a leader whose evaluation did not fit.
    boolean halted = open != null && open.state().halted() && host.progress().stop() == null;
    if (!halted && logged.fits(demand)) {
      return new WriteTurn(host, entry, (Demand.Calls) demand, true, writes, mail);
    }
    var turn = new WriteTurn(host, entry, logged.demand(), false, writes, mail);
    turn.diverged = entry.step().isForEach();
    if (turn.diverged && open != null) {
      open.halt(false);
    }
    return turn;
  }

  @Override
  public WriteInTurn write() {
    return this;
  }

  @Override
  public @Nullable KeyClaim claim() {
    return claim;
  }

  @Override
  public Reply.@Nullable Retrying retrying() {
    return retrying;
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
        host.prefix().stored().load(done()).stream().map(WriteTurn::row).toList();
    Prefix prefix = host.prefix();
    var tools = prefix.runbook().tools().stream().collect(toMap(name -> name, prefix::tool));
    return OutputCheck.of(
        step,
        prefix.scope(),
        new OutputCheck.Place(row(), earlier),
        new TrialRequests(tools, prefix.dialect()));
  }

  @Override
  public NextStep.@Nullable Sending sending() {
    if (delivery == null) {
      return null;
    }
    Write.State state = delivery.state();
    boolean mayHaveArrived = state.maybeApplied() || !state.senders().isEmpty();
    String text =
        sharedKey != null && sharedKey.id().equals(delivery.order().sharedKey())
            ? sharedKey.text()
            : null;
    return new NextStep.Sending(
        delivery.order().idempotencyKey(), text, mayHaveArrived ? state.firstAt() : 0);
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
    Verdict verdict = step.isForEach() ? pollItems() : pollItem(0);
    if (verdict instanceof Verdict.Pending) {
      calls.putDown(step.isForEach() || delivery == null);
      return verdict;
    }
    finishItem();
    return diverged ? ending(requireNonNull(calls.take()), DIVERGED) : verdict;
  }

  private Verdict pollItems() {
    while (true) {
      int index = done().size();
      // A resume inherits the replies that were too large, and must not add to them.
      boolean full = isTooLarge() && writes.get(host.prefix().writeId(step.id(), index)) == null;
      Verdict verdict = index == items || full ? null : pollItem(index);
      if (verdict instanceof Verdict.Pending
          || (verdict instanceof Verdict.Abandoned && index == 0)) {
        return verdict;
      }
      Demand.Calls demand = calls.take();
      if (demand == null) {
        return Verdict.RUNNING;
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
      finishItem();
      host.progressLog().addItem(item);
      turnToNextItem(demand);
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

  private Verdict pollItem(int item) {
    if (delivery == null) {
      Prefix prefix = host.prefix();
      WriteId id = prefix.writeId(step.id(), item);
      delivery = writes.get(id);
      if (delivery == null && stopping) {
        return new Verdict.Abandoned();
      }
      if (delivery == null) {
        if (sharedKey != null && claim == null) {
          claim =
              new KeyClaim(
                  entry.context(), mail, host, sharedKey, id, step.idempotencyWindowMillis());
        }
        if (claim != null && claim.awaitsVerdict()) {
          return Verdict.RUNNING;
        }
        if (claim != null && !claim.isGranted()) {
          return pollClaim(claim);
        }
        Demand.Calls demand = calls.take();
        if (demand == null) {
          return Verdict.RUNNING;
        }
        KeyId key = claim == null ? null : claim.granted().key();
        Json args = demand.items().get(item).args();
        Write.Order order = prefix.order(step.id(), item, currentTool(), args, key);
        delivery = writes.begin(order, false, host.isCleared());
        delivery.prefer(host.warmWorker());
        if (claim != null) {
          if (claim.granted().mayRepeat() != null) {
            delivery.askWhetherItRepeats();
          }
          claim.onUsed();
          claim = null;
        }
      }
      delivery.attach(
          step,
          host.prefix().pinnedTool(step),
          host.prefix().deadline(),
          this::currentTool,
          host::wake);
    }
    return pollDelivery(delivery);
  }

  private Verdict pollClaim(KeyClaim claim) {
    KeyMessage.Shared shared = claim.shared();
    if (shared != null) {
      SharedKey.Receipt receipt = shared.receipt();
      return new Verdict.Confirmed(
          entry.of(
              StepRecord.Result.COMPLETED,
              receipt.args(),
              receipt.output(),
              receipt.error(),
              shared.holder().workflow().id(),
              receipt.resolved(),
              entry.timing()));
    }
    Doubt doubt = claim.doubt();
    // A held write does not ask for the key, which it would keep from runbooks that are not held.
    if (doubt == null) {
      boolean held = claim.isHeld();
      host.wakeAt(
          entry.context().now() + (held ? Backoff.RECHECK_MILLIS : ShardMail.REPEAT_MILLIS));
      if (held) {
        claim.onHeld();
        return held();
      }
    }
    claim.ask();
    retrying = claim.awaitsUpgrade() ? new Reply.Retrying(step.id(), 0, AWAITS_UPGRADE) : null;
    return doubt == null
        ? Verdict.RUNNING
        : inDoubt(doubt, () -> Json.NULL, doubt.write().workflow().id(), entry.timing());
  }

  private Tool currentTool() {
    return step.limits(host.prefix().tool(step)).tool();
  }

  private Verdict pollDelivery(WriteDriver delivery) {
    Write.State state = delivery.state();
    StepRecord.Timing timing = timing(state);
    if (state.stage() instanceof Write.Stage.Due due && !due.reason().isEmpty()) {
      retrying = new Reply.Retrying(step.id(), state.attempts(), due.reason());
    }
    return switch (state.stage()) {
      case Write.Stage.Due _ when delivery.isHeld() -> held();
      case Write.Stage.Due _, Write.Stage.Released _ -> Verdict.RUNNING;
      case Write.Stage.InDoubt _
          when host.progressLog().isCancelled() && delivery.isInDoubtForItsKeyAlone() ->
          new Verdict.Abandoned();
      case Write.Stage.InDoubt _ ->
          inDoubt(requireNonNull(delivery.doubt()), delivery::args, null, timing);
      case Write.Stage.Withdrawn _ -> new Verdict.Abandoned();
      case Write.Stage.Failed(String error) ->
          new Verdict.Confirmed(
              entry.of(
                  StepRecord.Result.FAILED,
                  delivery.args(),
                  null,
                  error,
                  null,
                  state.resolved(),
                  timing));
      case Write.Stage.Applied(Json output, var error, _, _) ->
          new Verdict.Confirmed(
              entry.of(
                  StepRecord.Result.COMPLETED,
                  delivery.args(),
                  output,
                  error,
                  null,
                  state.resolved(),
                  timing));
    };
  }

  /** Only the time for which an attempt was open is the tool's: a hold or a doubt is not. */
  private StepRecord.Timing timing(Write.State state) {
    long now = entry.context().now();
    openUntil = open ? now : openUntil;
    open = state.stage() instanceof Write.Stage.Released;
    if (state.stage() instanceof Write.Stage.Released released) {
      sentAt = released.at();
    }
    if (state.stage() instanceof Write.Stage.Applied applied
        && (state.resolved() == null || !state.resolved().applied())) {
      return entry.timing(applied.sentAt(), applied.at(), state.attempts(), false, null);
    }
    return sentAt == 0
        ? entry.timing(now, now, state.attempts(), false, null)
        : entry.timing(sentAt, openUntil, state.attempts(), false, null);
  }

  private Verdict held() {
    return new Verdict.Pending(new Phase.Held(step.id(), requireNonNull(step.tool())));
  }

  private Verdict inDoubt(
      Doubt doubt, Supplier<Json> args, @Nullable String sharedFrom, StepRecord.Timing timing) {
    // on_doubt is about a tool that went quiet. To carry on here would drop a write unasked.
    boolean awaitsDecision = doubt.needsDecision();
    boolean waits = awaitsDecision || !step.continuesOnDoubt();
    // Only its logged item tells a new leader that the notice has been sent.
    if (!waits && step.isForEach() && calls.take() == null) {
      return Verdict.RUNNING;
    }
    if (doubt.restored() == null || host.isCleared()) {
      host.noticeDoubt(step.id(), doubt);
    }
    if (waits) {
      return new Verdict.Pending(host.progressLog().doubting(step.id(), doubt, args));
    }
    host.progressLog().carryOnPast(doubt);
    if (step.idempotencyWindowMillis() > 0) {
      host.progressLog().remember(step.id(), doubt);
    }
    return new Verdict.Confirmed(
        entry.of(
            StepRecord.Result.IN_DOUBT,
            args.get(),
            null,
            doubt.reason(),
            sharedFrom,
            null,
            timing));
  }

  private void finishItem() {
    if (delivery != null) {
      delivery.detach();
    }
    if (claim != null) {
      claim.withdraw();
    }
    delivery = null;
    claim = null;
    retrying = null;
    sentAt = 0;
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
    List<StepRecord> finished = host.prefix().stored().load(done());
    for (StepRecord item : finished) {
      args.set(outputs.size(), requireNonNull(item.args()));
      outputs.add(Objects.requireNonNullElse(item.output(), Json.NULL));
      sharedFrom = sharedFrom != null ? sharedFrom : item.sharedFrom();
      error = error != null ? error : item.error();
    }
    ItemRows roster = demand.roster();
    List<ItemRows.Row> rows = finished.stream().map(WriteTurn::row).toList();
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
    var timing = entry.timing(firstAt, now, attempts, false, new StepRecord.Sums(toolMillis, 0));
    return new Verdict.Confirmed(
        entry.of(result, demand.args(args), output, error, sharedFrom, resolutions(tried), timing));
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

  private static ItemRows.Row row(StepRecord item) {
    ItemRows.Status status =
        switch (item.result()) {
          case COMPLETED, SKIPPED -> ItemRows.Status.COMPLETED;
          case FAILED -> ItemRows.Status.FAILED;
          case IN_DOUBT -> ItemRows.Status.IN_DOUBT;
        };
    return new ItemRows.Row(status, item.output(), item.error());
  }
}
