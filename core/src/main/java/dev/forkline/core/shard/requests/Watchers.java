package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.progress.ProgressListener;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.workflow.ParkedRun;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.writes.Postscripts;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers clients from committed state, at once or when what they wait for has happened. */
public final class Watchers implements ProgressListener {
  private record Watcher(
      long id,
      Request.Get get,
      long until,
      Alarms.Alarm alarm,
      @Nullable List<ShownDoubt> groupDoubts) {}

  private final Context context;
  private final Function<WorkflowKey, @Nullable Progress> latest;
  private final Function<WorkflowKey, @Nullable Run> live;
  private final Function<WorkflowKey, @Nullable ParkedRun> aside;
  private final Map<WorkflowKey, List<Watcher>> parked = new HashMap<>();
  private final Writes writes;

  /** The submissions that wait for a place at a lock, and whether each has made its workflow. */
  private final Map<WorkflowKey, Map<Long, Boolean>> unplaced = new HashMap<>();

  private final Endings endings = new Endings();

  /** {@code latest} gives the leader's own progress, which may not be committed yet. */
  public Watchers(
      Context context,
      Writes writes,
      Function<WorkflowKey, @Nullable Progress> latest,
      Function<WorkflowKey, @Nullable Run> live,
      Function<WorkflowKey, @Nullable ParkedRun> aside) {
    this.aside = aside;
    this.context = context;
    this.writes = writes;
    this.latest = latest;
    this.live = live;
  }

  void watch(long id, Request.Get get) {
    Alarms.Alarm alarm = context.alarms.make(() -> release(get.key(), each -> each.id() == id));
    watch(
        new Watcher(
            id,
            get,
            context.now() + get.waitMillis(),
            alarm,
            get.whileStatus() == Status.IN_DOUBT
                ? groupDoubts(context.store.progress(get.key()))
                : null));
  }

  private void watch(Watcher watcher) {
    WorkflowKey key = watcher.get().key();
    if (isOver(watcher, latest.apply(key))) {
      answer(watcher);
    } else {
      watcher.alarm().ringBy(watcher.until());
      parked.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(watcher);
    }
  }

  private boolean isOver(Watcher watcher, @Nullable Progress progress) {
    return progress == null || context.now() >= watcher.until() || isMet(watcher, progress);
  }

  /** A status can change and change back within one batch, and then the client goes on waiting. */
  private void answer(Watcher watcher) {
    context.pendingFacts.then(
        watcher.get().key().namespace(),
        () -> {
          AnswerPlan plan = plan(watcher.get().key(), watcher.get().fromStep(), false);
          if (plan != null && !isOver(watcher, plan.progress())) {
            watch(watcher);
          } else if (plan != null && watcher.get().equals(Request.Get.leftDoubts(plan.key()))) {
            show(watcher.id(), plan.key(), withLeftDoubts(plan));
          } else {
            show(watcher.id(), watcher.get().key(), plan);
          }
        });
  }

  @Override
  public void onChange(WorkflowKey key, Progress progress) {
    Map<Long, Boolean> submissions =
        progress.lock() == null || progress.awaitsPlace() ? null : unplaced.remove(key);
    if (submissions != null) {
      submissions.forEach((id, created) -> answer(id, key, 0, created));
    }
    release(key, watcher -> isMet(watcher, progress));
  }

  /** They can change while the status does not. */
  private static @Nullable List<ShownDoubt> groupDoubts(@Nullable Progress progress) {
    return progress != null && progress.phase() instanceof Phase.Doubting it ? it.ofGroup() : null;
  }

  private static boolean isMet(Watcher watcher, Progress progress) {
    return watcher.get().isMetBy(progress)
        || (watcher.groupDoubts() != null && !watcher.groupDoubts().equals(groupDoubts(progress)));
  }

  public void drop(long id, WorkflowKey key) {
    Optional.ofNullable(unplaced.get(key)).ifPresent(submissions -> submissions.remove(id));
    unpark(key, watcher -> watcher.id() == id);
  }

  private void release(WorkflowKey key, Predicate<Watcher> due) {
    unpark(key, due).forEach(this::answer);
  }

  private List<Watcher> unpark(WorkflowKey key, Predicate<Watcher> which) {
    List<Watcher> watchers = parked.get(key);
    if (watchers == null || !Iterables.any(watchers, which::test)) {
      return List.of();
    }
    var leaving = new ArrayList<Watcher>(1);
    watchers.removeIf(watcher -> which.test(watcher) && leaving.add(watcher));
    leaving.forEach(watcher -> watcher.alarm().clear());
    if (watchers.isEmpty()) {
      parked.remove(key);
    }
    return leaving;
  }

  /** Answers with what the store holds once everything decided so far is committed. */
  void answer(long id, WorkflowKey key, int fromStep, boolean created) {
    context.pendingFacts.acknowledge(
        key.namespace(), () -> show(id, key, plan(key, fromStep, created)));
  }

  /** So that whoever is submitted after this answer comes after it in their lock's line. */
  void answerOncePlaced(long id, WorkflowKey key, boolean created) {
    unplaced.computeIfAbsent(key, _ -> new LinkedHashMap<>()).put(id, created);
  }

  /** Even a refusal waits for a commit: a deposed leader could be wrong about it. */
  void answer(long id, WorkflowKey key, Supplier<Reply> reply) {
    context.pendingFacts.then(
        key.namespace(), () -> context.emit(new Effect.Answer(id, reply.get())));
  }

  /** What is committed now; null if there is no such workflow. */
  @Nullable AnswerPlan plan(WorkflowKey key, int fromStep, boolean created) {
    Progress progress = context.store.progress(key);
    return progress == null
        ? null
        : new AnswerPlan(
            key,
            progress,
            Math.clamp(fromStep, 0, progress.committed()),
            created,
            remarks(key, progress));
  }

  private AnswerPlan withLeftDoubts(AnswerPlan plan) {
    if (plan.remarks().notice() == null) {
      return plan;
    }
    WorkflowKey key = plan.key();
    Progress waiting =
        plan.progress()
            .withPhase(Phase.Doubting.of(LeftDoubts.of(context, key, writes.leftInDoubt(key))));
    NextStep details = new GroupDoubts(context.store, writes, key, null, waiting).describe();
    return new AnswerPlan(key, waiting, plan.fromStep(), false, Reply.Remarks.of(details));
  }

  private Reply.Remarks remarks(WorkflowKey key, Progress committed) {
    // Clients take this doubt for what a live workflow waits for, so that has them as carried.
    WriteDriver left =
        committed.status().isEnded() ? Iterables.getFirst(writes.leftInDoubt(key), null) : null;
    return new Reply.Remarks(
        endings.committedAt(key),
        retrying(key, committed),
        left == null ? null : requireNonNull(left.doubt()).withArgs(left.args()).onceCarriedOn(),
        groupDoubts(committed) != null
            ? new GroupDoubts(context.store, writes, key, live.apply(key), committed).describe()
            : NextSteps.of(context, live.apply(key), committed),
        left == null ? null : describe(left),
        noticesUnderWay(key, committed),
        NextMembers.waits(context, live.apply(key), committed),
        committed.status().isEnded() ? null : carriedDoubts(key, committed));
  }

  private Reply.@Nullable CarriedDoubts carriedDoubts(WorkflowKey key, Progress committed) {
    List<WriteDriver> carried =
        writes.leftInDoubt(key).stream()
            .filter(write -> write.state().detached() && !write.order().id().isNotice())
            // A leader that is ahead of its log would tell of a step that is not yet committed.
            .filter(write -> remembers(committed, write) || !remembers(latest.apply(key), write))
            .toList();
    if (carried.isEmpty()) {
      return null;
    }
    List<ShownDoubt> doubts = LeftDoubts.of(context, key, carried);
    Progress waiting = committed.withPhase(Phase.Doubting.of(doubts));
    return new Reply.CarriedDoubts(
        doubts, new GroupDoubts(context.store, writes, key, null, waiting).describe());
  }

  private static boolean remembers(@Nullable Progress progress, WriteDriver write) {
    List<Progress.CarriedDoubt> all = progress == null ? null : progress.carriedDoubts();
    return all != null && all.stream().anyMatch(it -> it.write().equals(write.order().id()));
  }

  private static Reply.LeftWrite describe(WriteDriver write) {
    Write.Order order = write.order();
    return new Reply.LeftWrite(
        Tool.of(order.tool()).name(),
        new NextStep.Sending(order.idempotencyKey(), null, write.state().firstAt()));
  }

  /** A leader that is ahead of its log keeps quiet, or it would tell of their causes too soon. */
  private @Nullable List<Postscript> noticesUnderWay(WorkflowKey key, Progress committed) {
    List<Postscript> notices =
        writes.of(key).stream()
            .<Postscript>flatMap(it -> Stream.ofNullable(Postscripts.ofNotice(it)))
            .toList();
    Progress own = notices.isEmpty() ? null : latest.apply(key);
    return own != null
            && own.status() == committed.status()
            && own.committed() == committed.committed()
        ? notices
        : null;
  }

  private void show(long id, WorkflowKey key, @Nullable AnswerPlan plan) {
    context.emit(plan == null ? new Effect.Answer(id, notFound(key)) : new Effect.Show(id, plan));
  }

  /** A leader that is ahead of its log keeps quiet, or it would tell of steps not yet committed. */
  private Reply.@Nullable Retrying retrying(WorkflowKey key, Progress committed) {
    ParkedRun setAside = aside.apply(key);
    if (setAside != null && !committed.status().isEnded()) {
      return setAside.why();
    }
    Run run = committed.status() == Status.RUNNING ? live.apply(key) : null;
    return run != null && run.prefix().length() == committed.nextStep() ? run.retrying() : null;
  }

  @Override
  public void onEndCommitted(WorkflowKey key) {
    endings.add(key, context.now());
  }

  static Reply notFound(WorkflowKey key) {
    return new Reply.Refused(Reply.Cause.NOT_FOUND, "There is no workflow \"" + key.id() + "\".");
  }

  public int count() {
    return parked.values().stream().mapToInt(List::size).sum();
  }
}
