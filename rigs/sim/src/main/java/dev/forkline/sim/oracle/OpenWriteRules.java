package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.sim.script.Groups;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What must be true of a write for as long as the log holds it, and of the key that it holds. */
final class OpenWriteRules {
  private final History history;
  private final Map<WriteId, Write.State> open = new LinkedHashMap<>();
  private final Map<WriteId, Write.State> last = new HashMap<>();
  private final Map<KeyId, WriteId> holders = new HashMap<>();

  OpenWriteRules(History history) {
    this.history = history;
  }

  /** The other rules have taken the batch in. */
  void committed(Batch batch) {
    for (Fact fact : batch.facts()) {
      switch (fact) {
        case Fact.WriteChanged(Write(var order, var state)) -> {
          open.put(order.id(), state);
          last.put(order.id(), state);
        }
        case Fact.WriteForgotten(var id) -> open.remove(id);
        case Fact.StepCommitted(var key, _, var step)
            when step.result() == StepRecord.Result.SKIPPED ->
            require(
                history.dossier(key).writes.stream()
                    .noneMatch(deed -> deed.order.id().step().equals(step.id())),
                "a step that has begun a write is not skipped",
                key);
        case Fact.KeyChanged(var key) when key.receipt() == null ->
            checkFreed(holders.put(key.id(), key.holder()), key.holder());
        case Fact.KeyChanged(var key) -> holders.remove(key.id());
        case Fact.KeyFreed(var key) -> checkFreed(holders.remove(key), null);
        default -> {}
      }
    }
    open.forEach(this::checkAwaited);
  }

  private void checkAwaited(WriteId write, Write.State state) {
    Course course = history.course(write.workflow());
    if (!state.detached() && !UndoRules.isUndo(write)) {
      Progress progress = course.states.getLast();
      require(
          (!course.isEnded() || course.admitsToHiding(write) || course.showsItsItems())
              && course.isInTurn(write)
              && isInBatch(course, progress, write),
          "a write that a step waits for is the current item of a live workflow",
          write);
      checkLeftTogether(course, progress);
    }
  }

  private static boolean isInBatch(Course course, Progress progress, WriteId write) {
    Groups groups = course.script.groups();
    if (!groups.has(progress.committed())) {
      return progress.items().size() == write.item() + (course.showsAsItem(write) ? 1 : 0);
    }
    int first = write.item() - write.item() % Math.max(1, groups.atOnce(progress.committed()));
    return progress.items().stream()
            .filter(item -> requireNonNull(item.item()) < first && !item.endsWorkflow())
            .count()
        == first;
  }

  /** Only one with a shared key must ask first. */
  private static void checkLeftTogether(Course course, Progress progress) {
    if (course.submission.mode() == Mode.SERIAL
        || !course.script.groups().isMember(progress.committed())) {
      return;
    }
    for (int step = progress.committed();
        step < course.script.groups().end(progress.committed());
        step++) {
      String id = course.script.idOf(step);
      require(
          course.asks(step).stream().allMatch(ask -> ask.sharedKey() != null)
              || progress.items().stream().anyMatch(item -> item.id().equals(id))
              || course.dossier.writes.stream().anyMatch(deed -> deed.order.id().step().equals(id)),
          "one commit carries the intents of all of a group's members",
          course);
    }
  }

  /** A receipt and the next grant can share a batch, in which the grant replaces it. */
  private void checkFreed(@Nullable WriteId holder, @Nullable WriteId next) {
    Deed deed = holder == null || holder.equals(next) ? null : history.deeds.get(holder);
    // A deposed leader's claim can come late, and be granted for a write that is long over.
    if (deed != null
        && !deed.resolved
        && deed.recordedAt == Long.MAX_VALUE
        && !(next != null && deed.tookEffect())) {
      require(
          deed.sent.stream().allMatch(Exchange::isKnownHarmless) && !deed.restored,
          "only a refusal or a resolve frees a key",
          deed);
    }
  }

  /** A request leaves a worker. */
  void checkSent(Exchange write) {
    Deed deed = requireNonNull(history.deedsByAttempt.get(write.call.id()));
    Write.State state = requireNonNull(last.get(deed.order.id()));
    require(
        deed.isWrittenOff(write)
            || state.senders().stream().anyMatch(sender -> sender.call().equals(write.call.id())),
        "nothing leaves a sender that counts as stopped",
        write);
  }
}
