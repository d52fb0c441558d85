package dev.forkline.core.shard.writes;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.Quarantine;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteAttempts;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's writes that are not forgotten yet, and the way to each for a worker's reports. */
public final class Writes {
  private final WriteParts parts;
  private final Context context;
  private final Map<WriteId, WriteDriver> drivers = new LinkedHashMap<>();
  private final DigestWaits digestWaits = new DigestWaits();
  private final Map<WorkflowKey, List<WriteDriver>> byWorkflow = new HashMap<>();

  /**
   * Those that throw, and why. They stay as the log has them, and their workers keep their news.
   */
  private final Map<WriteId, Parked> parked = new LinkedHashMap<>();

  private record Parked(WriteId id, String cause, Write.State state) {}

  public Writes(WriteParts parts) {
    this.parts = parts;
    context = parts.context();
    context.store.writes().forEach(this::load);
  }

  private void load(Write write) {
    WriteId id = write.order().id();
    Quarantine quarantine = context.node.quarantine();
    String known = quarantine.against(id);
    if (known != null && !write.state().senders().isEmpty()) {
      quarantine.abandoning(id.workflow(), () -> keepPlaces(write), _ -> {});
    }
    Optional.ofNullable(known)
        .or(() -> quarantine.surviving(id.workflow(), () -> compileTool(write), Optional::of))
        .ifPresentOrElse(
            cause -> parked.put(id, new Parked(id, cause, write.state())), () -> add(write, true));
  }

  /**
   * Nobody hears of the end of a parked write's attempts, so they count until their time is over.
   */
  private void keepPlaces(Write write) {
    Write.Order order = write.order();
    Tool tool = Tool.of(order.tool());
    var senders = new Senders(context, parts.allowances(), order.id(), tool, () -> {});
    var target =
        new CallGate.Target(
            order.id().workflow().namespace(),
            order.runbook(),
            tool,
            Json.NULL,
            Priority.of(order.priority()),
            context.now());
    long within = WriteMachine.longestWithinMillis(write.state().attempts());
    write.state().senders().forEach(attempt -> senders.inherit(attempt, within, target));
  }

  private static Optional<String> compileTool(Write write) {
    Tool.of(write.order().tool());
    return Optional.empty();
  }

  public boolean isParked(WriteId write) {
    return parked.containsKey(write);
  }

  /** Null unless a write of one of its steps is parked, and so the workflow must be. */
  public @Nullable String whyParked(Submission workflow) {
    return parked.isEmpty() ? null : parkedOf(workflow).map(Parked::cause).findFirst().orElse(null);
  }

  /** Whether a parked write of one of its steps may be at its tool, or is in doubt. */
  public boolean hasParkedUnknown(Submission workflow) {
    return parkedOf(workflow).map(Parked::state).anyMatch(this::isUnknown);
  }

  private boolean isUnknown(Write.State state) {
    WriteAttempts tries =
        context.isCleared(state.clearedFor()) ? state.tries() : state.tries().andUnlogged();
    return !state.stage().isSettled()
        && (state.stage() instanceof Write.Stage.InDoubt || !tries.allow(Decision.FAIL));
  }

  private Stream<Parked> parkedOf(Submission workflow) {
    return parked.values().stream()
        .filter(it -> !it.id().isNotice() && it.id().nonce().equals(workflow.nonce()));
  }

  /**
   * The writes of a parked workflow's turn that are applied, and those that may be but are parked
   * too, so that nobody will ask.
   */
  public Map<WriteId, Write.State> unrecorded(Submission workflow) {
    var found = new LinkedHashMap<WriteId, Write.State>();
    of(workflow.key()).stream()
        .filter(write -> write.state().stage() instanceof Write.Stage.Applied)
        .forEach(write -> found.put(write.order().id(), write.state()));
    parkedOf(workflow)
        .filter(it -> it.state().stage() instanceof Write.Stage.Applied || isUnknown(it.state()))
        .forEach(it -> found.put(it.id(), it.state()));
    found.values().removeIf(Write.State::detached);
    return found;
  }

  /**
   * Starts a write. A notice has no step that waits for it.
   *
   * @param cleared false if the cluster of a backup may have made it
   */
  public WriteDriver begin(Write.Order order, boolean notice, boolean cleared) {
    invariant(!drivers.containsKey(order.id()), "a write begins once", order.id());
    var due =
        Write.State.at(new Write.Stage.Due(0, ""), notice, cleared ? context.restoreId() : null);
    WriteDriver driver = add(new Write(order, due), false);
    driver.log();
    return driver;
  }

  private WriteDriver add(Write write, boolean stored) {
    WriteId id = write.order().id();
    var driver = new WriteDriver(parts, write, stored, digestWaits, () -> onForgotten(id));
    drivers.put(id, driver);
    byWorkflow.computeIfAbsent(id.workflow(), _ -> new ArrayList<>(1)).add(driver);
    return driver;
  }

  private void onForgotten(WriteId id) {
    WriteDriver forgotten = requireNonNull(drivers.remove(id));
    digestWaits.forget(id);
    byWorkflow.computeIfPresent(
        id.workflow(), (_, its) -> its.remove(forgotten) && its.isEmpty() ? null : its);
    Postscript.Undelivered lost = Postscripts.ofNotice(forgotten);
    if (lost != null) {
      LostNotices.lose(context, id, lost);
    }
  }

  public @Nullable WriteDriver get(WriteId id) {
    return drivers.get(id);
  }

  public List<WriteDriver> of(WorkflowKey workflow) {
    return List.copyOf(byWorkflow.getOrDefault(workflow, List.of()));
  }

  /** Halts those that a workflow's stop bars. */
  public void halt(WorkflowKey workflow, Progress stopped) {
    for (WriteDriver write : of(workflow)) {
      WriteId id = write.order().id();
      if (stopped.wasCancelledPlainly()) {
        write.halt(true);
      } else if (!id.servesUndoing() && (!id.isNotice() || stopped.wasCancelled())) {
        // What is undone turns on whether a backup's cluster made a step's write, so that stays
        // open.
        write.halt(id.isNotice());
      }
    }
  }

  /** Those that the log says a step waits for. */
  public List<WriteDriver> attached() {
    return drivers.values().stream().filter(write -> !write.state().detached()).toList();
  }

  /** Those that their tools' checks are looking for. */
  public Stream<Write.Order> beingChecked() {
    return drivers.values().stream()
        .filter(write -> write.state().stage() instanceof Write.Stage.Checking)
        .map(WriteDriver::order);
  }

  public List<WriteDriver> unhaltedNotices() {
    return drivers.values().stream()
        .filter(write -> write.order().id().isNotice() && !write.state().halted())
        .toList();
  }

  /** The notices of a workflow that a restore keeps back until a person decides. */
  public List<WriteDriver> unclearedNotices(WorkflowKey workflow) {
    return context.restoreId() == null
        ? List.of()
        : of(workflow).stream().filter(WriteDriver::isNoticeKeptBack).toList();
  }

  /** Those whose doubts outlive their steps. */
  public List<WriteDriver> leftInDoubt(WorkflowKey workflow) {
    return of(workflow).stream()
        .filter(write -> write.order().id().isNotice() || write.order().sharedKey() != null)
        .filter(write -> write.doubt() != null)
        .toList();
  }

  public void onEnded(WorkerId worker, FromWorker.WriteEnded ended) {
    if (isParked(ended.write())) {
      return;
    }
    WriteDriver driver = drivers.get(ended.write());
    if (driver != null) {
      driver.onEnded(ended);
    }
    acknowledge(worker, ended);
  }

  /** Until this, the worker is the only one who knows, and a new leader will ask it. */
  public void acknowledge(WorkerId worker, FromWorker.WriteEnded ended) {
    var ack = new ToWorker.Acknowledge(ended.call(), ended.outcome() instanceof Outcome.Succeeded);
    String namespace = ended.write().workflow().namespace();
    context.pendingFacts.eventually(namespace, () -> context.send(worker, ack));
  }

  public void onOpen(FromWorker.WriteOpen open) {
    WriteDriver driver = drivers.get(open.write());
    if (driver != null) {
      driver.senders().onOpen(open.call(), open.toolMillis());
      if (open.reason() != null) {
        driver.onOutlived(open.call(), open.reason());
      }
    }
  }

  public void onDigest(WorkerId worker, Uplink.Fingerprint told) {
    WriteDriver driver = drivers.get(digestWaits.writeOf(told.original()));
    if (driver != null) {
      driver.onDigest(worker, told);
    }
  }

  public void onRecorded(WriteId holder) {
    WriteDriver driver = drivers.get(holder);
    if (driver != null) {
      driver.onRecorded();
    }
  }

  public void onNewLeader(int shard) {
    for (WriteDriver driver : drivers.values()) {
      KeyId key = driver.order().sharedKey();
      if (key != null && key.shard(context.seat.shards()) == shard) {
        driver.reportToKeyShard();
      }
    }
  }

  public void onLost(WorkerId worker) {
    drivers.values().forEach(driver -> driver.senders().onLost(worker));
  }

  public void resign() {
    drivers.values().forEach(WriteDriver::resign);
  }

  public int count() {
    return drivers.size();
  }
}
