package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.Violation;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Rules 2 and 5, the table of outcomes, and cancels, from a write's intent to its effect. */
final class WriteRules {
  private record Change(Deed deed, Exchange exchange, long at) {}

  private final World world;
  private final History history;
  private final List<Change> changes = new ArrayList<>();
  private final Set<String> held = new HashSet<>();

  WriteRules(World world, History history) {
    this.world = world;
    this.history = history;
  }

  void held(String tool, boolean everywhere) {
    if (everywhere) {
      held.add(tool);
    } else {
      held.remove(tool);
    }
  }

  void logged(Write write) {
    Deed deed = history.deeds.computeIfAbsent(write.order().id(), _ -> begin(write.order()));
    Json tool = write.order().tool();
    require(
        Tool.of(tool).name().equals(Tool.of(deed.order.tool()).name()),
        "a write keeps its tool",
        deed);
    String key = write.order().idempotencyKey();
    require(
        deed.order.withTool(tool, key).withCheck(write.order().check()).equals(write.order()),
        "every attempt has the same bytes",
        deed);
    checkKey(deed, write);
    deed.latest = write.order();
    for (Write.Intent intent : write.state().senders()) {
      // An intent that is first logged beside the write's success permits nothing.
      if (deed.numberOf(intent.call()) == 0
          && !(write.state().stage() instanceof Write.Stage.Applied)) {
        release(deed, intent);
        deed.orders.put(intent.call(), write.order());
      }
    }
    if (write.state().stage() instanceof Write.Stage.Released(var attempt, long at)) {
      deed.releasedAt.put(attempt.call(), at);
    }
    new SettleRules(world, history).logged(deed, write.state());
    if (write.state().stage() instanceof Write.Stage.InDoubt) {
      deed.restored |= world.mix().has(Fault.RESTORE) && deed.intents.isEmpty();
      doubted(deed.course, ScriptStep.indexOf(deed.order.id().step()));
    }
  }

  private void checkKey(Deed deed, Write write) {
    Resolution word = write.state().resolved();
    boolean renewed = word != null && word.newKey() != null && !word.equals(deed.word);
    deed.word = word;
    deed.calledApplied = word != null && word.applied();
    String key = write.order().idempotencyKey();
    boolean changed = !key.equals(deed.latest.idempotencyKey());
    if (renewed) {
      require(changed, "a write gets the new key that a person asks for", deed);
      require(!requireNonNull(word).forced(), "a new key waits until every sender stops", deed);
      deed.renewals.add(deed.intents.size());
    } else if (changed) {
      require(
          !write.order().tool().equals(deed.latest.tool()) || wasRedefinedAndBack(deed),
          "a write's key changes only with its tool",
          deed);
    }
    if (changed) {
      requireUnused(key);
    }
  }

  /** A write that has not left follows each definition, and one batch shows only the last. */
  private boolean wasRedefinedAndBack(Deed deed) {
    Tool tool = Tool.of(deed.latest.tool());
    return deed.sent.isEmpty()
        && history.redefinitions.stream()
            .filter(it -> it.knownBy() >= deed.course.startedAt)
            .map(History.Redefinition::tool)
            .filter(it -> it.name().equals(tool.name()))
            .dropWhile(it -> it.source().equals(tool.source()))
            .anyMatch(it -> it.source().equals(tool.source()));
  }

  void doubted(Course course, int step) {
    boolean impatient =
        step >= 0
            && course.script.steps().get(step).action() instanceof ScriptStep.Use use
            && use.timeoutMillis() > 0
            && history.deeds.values().stream()
                .filter(deed -> deed.course.root() == course.root())
                .flatMap(deed -> deed.sent.stream())
                .anyMatch(
                    sent ->
                        sent.step == step
                            && Math.min(sent.answeredAt, world.now()) - sent.sentAt
                                >= use.timeoutMillis() - 50);
    require(
        impatient || !world.mix().harmsOnlyCoordinators(),
        "losing coordinators puts no write in doubt",
        course);
  }

  private void requireUnused(String key) {
    for (Deed other : history.deeds.values()) {
      require(
          !other.order.idempotencyKey().equals(key) && !other.latest.idempotencyKey().equals(key),
          "each write has an idempotency key of its own",
          other);
    }
  }

  private Deed begin(Write.Order order) {
    Course course = history.course(order.id().workflow());
    require(!course.submission.dryRun(), "a dry run writes nothing", course);
    requireUnused(order.idempotencyKey());
    int step = ScriptStep.indexOf(order.id().step());
    Deed deed = step < 0 ? new Deed(order, course, null, 0) : beginStep(order, course, step);
    course.dossier.writes.add(deed);
    return deed;
  }

  private static Deed beginStep(Write.Order order, Course course, int step) {
    require(
        course.steps.size() >= course.script.groups().first(step),
        "rule 2: a write follows the earlier commits",
        course);
    List<ScriptStep.Ask> asks = course.asks(step);
    var use = (ScriptStep.Use) course.script.steps().get(step).action();
    int item = order.id().item();
    require(
        item < asks.size()
            && asks.get(item).args().equals(order.args())
            && Tool.of(order.tool()).name().equals(use.tool()),
        "rule 2: a write is the serial run's",
        course);
    String text = asks.get(item).sharedKey();
    String namespace = course.submission.key().namespace();
    Deed.Key key = text == null ? null : new Deed.Key(namespace, use.tool(), text);
    return new Deed(order, course, key, use.windowMillis());
  }

  private void release(Deed deed, Write.Intent intent) {
    Course course = deed.course;
    require(
        deed.order.id().step().equals(WriteId.END_NOTICE)
            || !(UndoRules.isAskedFor(deed)
                ? course.dossier.cancelledPlainly
                : course.dossier.cancelled),
        "no write is released once a cancel is answered",
        deed);
    if (!deed.isNotice()) {
      require(
          course.isInTurn(deed.order.id()) && !course.isEnded(),
          "rule 2: a write is released only in its step's turn",
          deed);
    }
    deed.intents.add(intent);
    history.deedsByAttempt.put(intent.call(), deed);
  }

  /** Returns the write that this call is an attempt at. */
  Deed checkDispatch(ToolCall call, WorkerId worker) {
    Deed deed = history.deedsByAttempt.get(call.id());
    if (deed == null) {
      throw new Violation("rule 2: a write leaves only once its intent is replicated", call);
    }
    Write.Order order = requireNonNull(deed.orders.get(call.id()));
    require(
        deed.intents.get(deed.numberOf(call.id()) - 1).worker().equals(worker)
            && call.tool().equals(order.tool())
            && call.args().equals(deed.order.args())
            && order.idempotencyKey().equals(call.idempotencyKey())
            && !call.speculative(),
        "rule 2: a write leaves just as its intent says",
        deed);
    return deed;
  }

  void checkNotHeld(ToolCall write) {
    require(!held.contains(Tool.of(write.tool()).name()), "a held write is not released", write);
  }

  void checkSent(Exchange write) {
    Deed deed = checkDispatch(write.call, write.worker);
    require(
        deed.sent.stream().noneMatch(earlier -> earlier.call.id().equals(write.call.id())),
        "rule 5: an attempt is sent once",
        write);
    require(
        write.tool.deduplicatesMillis() > 0
            || deed.isWrittenOff(write)
            || deed.standing().allMatch(Exchange::isKnownHarmless),
        "rule 5: a write that may be applied is not sent again",
        write);
    require(
        deed.sent.stream()
            .allMatch(
                earlier ->
                    earlier.call.tool().equals(write.call.tool())
                        && Objects.equals(
                                earlier.call.idempotencyKey(), write.call.idempotencyKey())
                            == (deed.renewalsBefore(earlier) == deed.renewalsBefore(write))),
        "every attempt that leaves has the same tool and key",
        write);
    require(
        !write.tool.hasSecretInBytes()
            || deed.isWrittenOff(write)
            || deed.standing()
                .filter(earlier -> !earlier.isKnownHarmless())
                .allMatch(
                    earlier ->
                        Toolbox.secretAt(earlier.worker).equals(Toolbox.secretAt(write.worker))),
        "a write that may be applied is resent only with the same secret",
        write);
    world.reachedIf(deed.isWrittenOff(write), Race.WAKES_WITH_RESOLVED_WRITE);
    deed.sent.add(write);
  }

  void checkEffect(Exchange write) {
    Deed deed = requireNonNull(history.deedsByAttempt.get(write.call.id()));
    var change = new Change(deed, write, world.now());
    changes.forEach(earlier -> checkPair(earlier, change));
    changes.add(change);
    checkShown(deed);
  }

  private void checkPair(Change earlier, Change later) {
    if (earlier.deed().isWrittenOff(earlier.exchange())
        || later.deed().isWrittenOff(later.exchange())) {
      return;
    }
    if (earlier.deed().purpose.equals(later.deed().purpose)) {
      require(
          earlier.deed().equals(later.deed())
              && (leftLastAndOverdue(earlier.exchange(), later.exchange())
                  || leftLastAndOverdue(later.exchange(), earlier.exchange())),
          "rule 5: a write takes effect at most once",
          later.exchange());
      world.reachedIf(true, Race.WAKES_PAST_WINDOW);
    } else if (later.deed().key != null && later.deed().key.equals(earlier.deed().key)) {
      require(
          later.at() - earlier.at() >= earlier.deed().windowMillis
              || isRepeat(earlier)
              || isRepeat(later),
          "rule 5: a shared key takes effect once in its window",
          later.exchange());
    }
  }

  /**
   * No sender can rule out a pause between its last look at the clock and its first byte. The tool
   * deduplicates within its window, so this excuses only the attempt that left last.
   */
  private static boolean leftLastAndOverdue(Exchange last, Exchange other) {
    return last.overdue && last.tool.deduplicatesMillis() > 0 && last.sentAt > other.sentAt;
  }

  private boolean isRepeat(Change change) {
    return change.deed().sent.stream()
        .anyMatch(other -> other.body != null && other.answeredAt < change.at());
  }

  /** Once a workflow has moved past a write, it must not hide what that write did. */
  void checkShown(Deed deed) {
    Course course = deed.course;
    boolean passed =
        course.isEnded() || course.steps.size() > ScriptStep.indexOf(deed.order.id().step());
    require(
        deed.isNotice()
            || !passed
            || deed.shown
            || !deed.tookEffect()
            || course.showsAsItem(deed.order.id())
            || course.admitsToHiding(deed.order.id()),
        "rule 5: a write that took effect is shown as applied or in doubt",
        deed);
  }
}
