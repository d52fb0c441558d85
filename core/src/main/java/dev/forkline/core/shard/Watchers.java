package dev.forkline.core.shard;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers clients from committed state, at once or when what they wait for has happened. */
final class Watchers {
  private record Watcher(long id, Request.Get get, Alarms.Alarm alarm) {}

  private final Context context;
  private final Map<WorkflowKey, List<Watcher>> parked = new HashMap<>();

  Watchers(Context context) {
    this.context = context;
  }

  /** {@code progress} is the leader's latest, which may not be committed yet. */
  void watch(long id, Request.Get get, @Nullable Progress progress) {
    if (progress == null || get.waitMillis() <= 0 || isMet(get, progress)) {
      answer(id, get.key(), get.fromStep(), false);
      return;
    }
    Alarms.Alarm alarm = context.alarms.make(() -> release(get.key(), each -> each.id() == id));
    alarm.ringBy(context.now() + get.waitMillis());
    parked.computeIfAbsent(get.key(), _ -> new ArrayList<>(1)).add(new Watcher(id, get, alarm));
  }

  void onChange(WorkflowKey key, Progress progress) {
    release(key, watcher -> isMet(watcher.get(), progress));
  }

  private static boolean isMet(Request.Get get, Progress progress) {
    return progress.status().isEnded()
        || progress.status() != get.whileStatus()
        || progress.committed() > get.afterSteps();
  }

  void drop(long id, WorkflowKey key) {
    unpark(key, watcher -> watcher.id() == id);
  }

  private void release(WorkflowKey key, Predicate<Watcher> due) {
    unpark(key, due).forEach(watcher -> answer(watcher.id(), key, watcher.get().fromStep(), false));
  }

  private List<Watcher> unpark(WorkflowKey key, Predicate<Watcher> which) {
    List<Watcher> watchers = parked.get(key);
    if (watchers == null || watchers.stream().noneMatch(which)) {
      return List.of();
    }
    List<Watcher> leaving = watchers.stream().filter(which).toList();
    leaving.forEach(watcher -> watcher.alarm().clear());
    watchers.removeIf(which);
    if (watchers.isEmpty()) {
      parked.remove(key);
    }
    return leaving;
  }

  /** Answers with what the store holds once everything decided so far is committed. */
  void answer(long id, WorkflowKey key, int fromStep, boolean created) {
    answer(id, () -> read(key, fromStep, created));
  }

  /** Even a refusal waits for a commit: a deposed leader could be wrong about it. */
  void answer(long id, Supplier<Reply> reply) {
    context.journal.then(() -> context.emit(new Effect.Answer(id, reply.get())));
  }

  Reply read(WorkflowKey key, int fromStep, boolean created) {
    Progress progress = context.store.progress(key);
    if (progress == null) {
      return notFound(key);
    }
    int from = Math.min(fromStep, progress.committed());
    List<StepRecord> steps = context.store.steps(key, from, progress.committed());
    Submission submission = context.store.submission(key);
    return submission == null || from + steps.size() < progress.committed()
        ? new Reply.Expired(progress.status())
        : new Reply.Found(submission, progress, steps, created);
  }

  static Reply notFound(WorkflowKey key) {
    return new Reply.Refused(Reply.Cause.NOT_FOUND, "There is no workflow \"" + key.id() + "\".");
  }

  int count() {
    return parked.values().stream().mapToInt(List::size).sum();
  }
}
