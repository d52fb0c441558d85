package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.keys.WantedKey;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempt;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Invocation;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write of a step, from its claim on a shared key until it has its record. */
public final class StepWrite {
  /** Where a write stands. */
  sealed interface Standing {
    Pending RUNNING = new Pending(Phase.RUNNING);

    /** On its way, or held. */
    record Pending(Phase phase) implements Standing {}

    record Doubted(Doubt doubt) implements Standing {}

    record Settled(StepRecord record) implements Standing {}

    /** Given up, and it changed nothing. */
    record Stopped() implements Standing {}
  }

  private final TurnParts parts;
  private final TurnHost host;
  private final WritePlace place;
  private final StepRecorder recorder;
  private final Step step;
  private final WriteId id;
  private final @Nullable WantedKey sharedKey;

  private @Nullable WriteDriver driver;
  private @Nullable KeyClaim claim;
  private Reply.@Nullable Retrying retrying;

  /** {@code call} is null if only the log knows of it. */
  StepWrite(
      TurnParts parts,
      WritePlace place,
      StepRecorder recorder,
      int item,
      @Nullable Invocation call) {
    this.parts = parts;
    this.place = place;
    this.recorder = recorder;
    host = parts.host();
    step = recorder.step();
    id = host.prefix().writeId(step.id(), item);
    sharedKey = call == null ? null : WantedKey.of(parts.context(), host.prefix(), step, call);
  }

  /**
   * Makes it ready for news of its key, and asks for nothing. A grant that found no claim would be
   * given back, although the write is still to come.
   *
   * @return whether this leader or an earlier one has begun it
   */
  boolean listen() {
    if (driver != null || parts.writes().get(id) != null) {
      return true;
    }
    if (sharedKey != null && claim == null) {
      claim = new KeyClaim(parts, place, sharedKey, id, step.idempotencyWindowMillis());
    }
    return claim != null && claim.hasBegun();
  }

  /** Does whatever is due. With {@code stopping}, it begins nothing. */
  Standing poll(boolean stopping) {
    if (driver == null) {
      driver = parts.writes().get(id);
      if (driver == null && stopping) {
        return new Standing.Stopped();
      }
      if (driver != null && stopping && !driver.state().halted()) {
        // The leader that took the stop had parked this write, and another kept its workflow alive.
        driver.halt(host.progress().wasCancelledPlainly());
      }
      if (driver == null) {
        listen();
        if (claim != null && claim.awaitsVerdict()) {
          return Standing.RUNNING;
        }
        if (claim != null && !claim.isGranted()) {
          return pollClaim(claim);
        }
        Json args = place.args();
        if (args == null) {
          return Standing.RUNNING;
        }
        driver = begin(args);
      }
      Prefix prefix = host.prefix();
      driver.attach(
          step, prefix.pinnedTool(step), prefix.deadline(), this::currentTool, host::wake);
    }
    return pollDriver(driver);
  }

  private WriteDriver begin(Json args) {
    KeyId key = claim == null ? null : claim.granted().key();
    Write.Order order = host.prefix().order(step.id(), id.item(), currentTool(), args, key);
    WriteDriver begun = parts.writes().begin(order, false, place.isCleared());
    begun.prefer(place.preferredWorker());
    if (claim != null) {
      if (claim.granted().mayRepeat() != null) {
        begun.askWhetherItRepeats();
      }
      claim.onUsed();
      claim = null;
    }
    return begun;
  }

  private Standing pollClaim(KeyClaim claim) {
    KeyMessage.Shared shared = claim.shared();
    if (shared != null) {
      SharedKey.Receipt receipt = shared.receipt();
      return new Standing.Settled(
          recorder
              .of(
                  StepRecord.Result.COMPLETED,
                  receipt.args(),
                  receipt.output(),
                  receipt.error(),
                  shared.holder().workflow().id(),
                  receipt.resolved(),
                  recorder.timing())
              .withSettledBy(receipt.settledBy()));
    }
    Doubt doubt = claim.doubt();
    // A held write does not ask for the key, which it would keep from runbooks that are not held.
    if (doubt == null) {
      boolean held = claim.isHeld();
      host.wakeAt(
          recorder.context().now() + (held ? Backoff.RECHECK_MILLIS : ShardMail.REPEAT_MILLIS));
      if (held) {
        claim.onHeld();
        return held();
      }
    }
    claim.ask();
    return doubt == null ? Standing.RUNNING : doubted(doubt);
  }

  private Standing doubted(Doubt doubt) {
    String question =
        RestoreQuestion.about(parts.context(), host, doubt.restored() != null ? step : null);
    return new Standing.Doubted(question == null ? doubt : doubt.adding(question));
  }

  private Tool currentTool() {
    return step.limits(host.prefix().tool(step)).tool();
  }

  private Standing pollDriver(WriteDriver driver) {
    Write.State state = driver.state();
    if (state.stage() instanceof Write.Stage.Due due && !due.reason().isEmpty()) {
      retrying = new Reply.Retrying(step.id(), state.attempts(), due.reason());
    }
    if (state.stage() instanceof Write.Stage.Checking(String reason)) {
      retrying = new Reply.Retrying(id.step(), state.attempts(), reason, driver.checkName());
    } else if (retrying != null && retrying.checkingWith() != null) {
      retrying = null;
    }
    return switch (state.stage()) {
      case Write.Stage.Due _ when driver.isHeld() -> held();
      case Write.Stage.Due _, Write.Stage.Released _, Write.Stage.Checking _ -> Standing.RUNNING;
      case Write.Stage.InDoubt _
          when host.progress().wasCancelledPlainly() && driver.isInDoubtForItsKeyAlone() ->
          new Standing.Stopped();
      case Write.Stage.InDoubt _ -> doubted(requireNonNull(driver.doubt()));
      case Write.Stage.Withdrawn _ -> new Standing.Stopped();
      case Write.Stage.Failed(String error) ->
          new Standing.Settled(
              recorder.of(
                  StepRecord.Result.FAILED,
                  driver.args(),
                  null,
                  error,
                  null,
                  state.resolved(),
                  timing(state)));
      case Write.Stage.Applied(Json output, var error, _, _, _, var settledBy) ->
          new Standing.Settled(
              recorder
                  .of(
                      StepRecord.Result.COMPLETED,
                      driver.args(),
                      output,
                      error,
                      null,
                      state.resolved(),
                      timing(state))
                  .withSettledBy(settledBy));
    };
  }

  /** Only the time for which an attempt was open is the tool's: a hold or a doubt is not. */
  private StepRecord.Timing timing(Write.State state) {
    List<WriteAttempt> tries = state.tries().all();
    long inVain = 0;
    for (WriteAttempt attempt : tries) {
      inVain += attempt.awaitedMillis();
    }
    boolean shown = recorder.context().hasFormat(Formats.SIXTH);
    if (state.stage() instanceof Write.Stage.Applied applied
        && applied.settledBy() == null
        && (state.resolved() == null || !state.resolved().applied())) {
      return recorder
          .timing(applied.sentAt(), applied.at(), state.attempts(), false, null)
          .afterFailuresOf(shown ? inVain : 0);
    }
    WriteAttempt last =
        tries.stream().filter(it -> it.intent() != null).reduce(null, (_, it) -> it);
    long now = recorder.context().now();
    Long sentAt = state.lastSentAt();
    return !shown || last == null || sentAt == null
        ? recorder.timing(now, now, state.attempts(), false, null)
        : recorder
            .timing(sentAt, sentAt + last.awaitedMillis(), state.attempts(), false, null)
            .afterFailuresOf(inVain - last.awaitedMillis());
  }

  private StepRecord.Timing timing() {
    return driver == null ? recorder.timing() : timing(driver.state());
  }

  private Standing held() {
    return new Standing.Pending(new Phase.Held(step.id(), requireNonNull(step.tool())));
  }

  /**
   * {@code on_doubt} is about a tool that went quiet. Past any other doubt, it would drop a write.
   */
  boolean waitsFor(Doubt doubt) {
    return doubt.needsDecision() || !step.continuesOnDoubt();
  }

  /** As {@link TurnHost#noticeDoubt}. */
  boolean notice(Doubt doubt) {
    return (doubt.restored() != null && !place.isCleared()) || host.noticeDoubt(step.id(), doubt);
  }

  StepRecord carryOn(Doubt doubt) {
    if (step.idempotencyWindowMillis() > 0) {
      host.progressLog().remember(id, doubt);
    }
    String sharedFrom = driver == null ? doubt.write().workflow().id() : null;
    return recorder.of(
        StepRecord.Result.IN_DOUBT, sentArgs(), null, doubt.reason(), sharedFrom, null, timing());
  }

  /** Of one that takes the reply which another member of its group has got. */
  StepRecord sharing(StepRecord twin) {
    return recorder
        .of(
            StepRecord.Result.COMPLETED,
            twin.args(),
            twin.output(),
            twin.error(),
            requireNonNullElse(twin.sharedFrom(), id.workflow().id()),
            twin.resolved(),
            recorder.timing())
        .withSettledBy(twin.settledBy());
  }

  /** Of one that has been stopped. It alone of a write's records has no arguments. */
  StepRecord unsent(String why) {
    Resolution answer = driver == null ? null : driver.state().resolved();
    String how =
        (answer != null || retrying != null)
            ? "it was not sent again"
            : place.isCleared() ? "it was not sent" : GroupMember.UNASKED;
    return recorder
        .of(StepRecord.Result.FAILED, null, null, how + ", since " + why, null, answer, timing())
        .ending();
  }

  /** Its step waits for it no longer. */
  void finish() {
    if (driver != null) {
      driver.detach();
    }
    if (claim != null) {
      claim.withdraw();
    }
    driver = null;
    claim = null;
    retrying = null;
  }

  boolean isLogged() {
    return driver != null;
  }

  Reply.@Nullable Retrying retrying() {
    return retrying;
  }

  /** Null while an attempt is open, or nothing is known to keep it back. */
  public Reply.@Nullable MemberWait whyItWaits() {
    Reply.Awaited awaited = awaited();
    return awaited == null
        ? null
        : new Reply.MemberWait(
            step.id(), id.item(), awaited, retrying == null ? null : retrying.reason());
  }

  private Reply.@Nullable Awaited awaited() {
    if (driver == null) {
      return claim == null ? null : claim.isHeld() ? Reply.Awaited.HOLD : Reply.Awaited.SHARED_KEY;
    }
    if (!(driver.state().stage() instanceof Write.Stage.Due)) {
      return null;
    }
    if (driver.isHeld()) {
      return Reply.Awaited.HOLD;
    }
    if (!recorder
        .context()
        .node
        .workers()
        .groupFor(id.workflow().namespace(), currentTool())
        .hasTaker()) {
      return Reply.Awaited.WORKER;
    }
    return retrying == null ? null : Reply.Awaited.RETRY;
  }

  public Step step() {
    return step;
  }

  public WriteId id() {
    return id;
  }

  /** The claim that it waits on, until that is granted. */
  public @Nullable KeyClaim claim() {
    return claim;
  }

  /** Whether it is that write, or is to get its reply. */
  public boolean awaits(WriteId write) {
    Doubt doubt = claim == null ? null : claim.doubt();
    return id.equals(write) || (doubt != null && doubt.write().equals(write));
  }

  /** JSON's null unless the write is its own. */
  public Json sentArgs() {
    return driver == null ? Json.NULL : driver.args();
  }

  public int sentBytes() {
    return driver == null ? 0 : driver.order().args().size();
  }

  /** Null until it is logged. */
  public NextStep.@Nullable Sending sending() {
    if (driver == null) {
      return null;
    }
    Write.State state = driver.state();
    boolean mayHaveArrived = !state.tries().allow(Decision.RESEND);
    String text =
        sharedKey != null && sharedKey.id().equals(driver.order().sharedKey())
            ? sharedKey.text()
            : null;
    return new NextStep.Sending(
        driver.order().idempotencyKey(), text, mayHaveArrived ? state.firstAt() : 0);
  }
}
