package dev.forkline.core.shard.alerts;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.WorkflowKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps each alert's latest firing, as {@link FiringRule} tells them apart, and its workflow. */
public final class Firings {
  private static final Reply IN_DOUBT =
      new Reply.Refused(
          Reply.Cause.CONFLICT,
          "This may be a late copy of an earlier firing. If the alert still fires, send"
              + " it again: a new firing gets a workflow within a minute.");
  private static final Reply REPLACED =
      new Reply.Refused(Reply.Cause.CONFLICT, "The alert has just fired anew. Ask again.");

  /** A deferred workflow that has not started by then is asked for again. */
  private static final long REMINDER_MILLIS = 5_000;

  /** Keeps an alert's subject in the journal apart from a workflow with the same name. */
  private record Subject(WorkflowKey alert) {}

  private final Context context;
  private final Map<WorkflowKey, Firing> uncommitted = new HashMap<>();
  private final Map<WorkflowKey, Alarms.Alarm> reminders = new HashMap<>();

  public Firings(Context context) {
    this.context = context;
    context.store.deferredAlerts().stream()
        .filter(context.seat::owns)
        .forEach(alert -> reminder(alert).ringBy(context.now()));
  }

  public Reply on(Request.AlertFires notice) {
    Firing known = latest(notice.key());
    LaggardRule.Verdict verdict = LaggardRule.onFiring(known, notice, context.now());
    if (verdict.answers()) {
      return keep(verdict.firing());
    }
    if (!verdict.firing().equals(known)) {
      keep(verdict.firing());
    }
    return IN_DOUBT;
  }

  public Reply on(Request.AlertResolved notice) {
    Firing known = latest(notice.key());
    if (known == null) {
      return new Reply.Heard(null);
    }
    return keep(LaggardRule.onResolved(known, notice, context.now()));
  }

  public Reply on(Request.AlertChooses proposal) {
    Firing known = latest(proposal.key());
    if (known == null || known.startsAt() != proposal.startsAt()) {
      return REPLACED;
    }
    return known.chosen() != null
            || (known.response() != null && !known.response().workflow().equals(proposal.after()))
        ? new Reply.Heard(known)
        : keep(known.withWorkflows(known.response(), proposal.workflow()));
  }

  public Reply on(Request.AlertAnswered news) {
    Firing known = latest(news.key());
    if (known == null || known.startsAt() != news.startsAt()) {
      return new Reply.Heard(known);
    }
    String workflow = news.response().workflow();
    if (workflow.equals(known.chosen())) {
      return keep(known.withWorkflows(news.response(), null));
    }
    Firing.Deferral wait = known.deferral();
    if (wait != null && workflow.equals(wait.earlier().workflow())) {
      return keep(known.deferred(null)); // Its stored delivery could start none, but the next may.
    }
    // Late word of a workflow that failed must not hide the one that has followed it.
    return known.response() != null && !known.response().workflow().equals(workflow)
        ? new Reply.Heard(known)
        : keep(known.withWorkflows(news.response(), known.chosen()));
  }

  private @Nullable Firing latest(WorkflowKey alert) {
    Firing decided = uncommitted.get(alert);
    return decided != null ? decided : context.store.firing(alert);
  }

  private Reply keep(Firing firing) {
    // Once an id is chosen the start is under way, and each try at it must not prompt another.
    if (firing.holdsDelivery()) {
      long dueAt = requireNonNull(firing.deferral()).dueAt();
      reminder(firing.alert())
          .ringBy(firing.chosen() == null ? dueAt : context.now() + REMINDER_MILLIS);
    }
    uncommitted.put(firing.alert(), firing);
    String namespace = firing.alert().namespace();
    context.pendingFacts.record(
        namespace, new Subject(firing.alert()), new Fact.FiringChanged(firing), 0);
    context.pendingFacts.eventually(namespace, () -> uncommitted.remove(firing.alert(), firing));
    return new Reply.Heard(firing);
  }

  private Alarms.Alarm reminder(WorkflowKey alert) {
    return reminders.computeIfAbsent(alert, _ -> context.alarms.make(() -> remind(alert)));
  }

  private void remind(WorkflowKey alert) {
    Firing firing = latest(alert);
    if (firing == null || !firing.holdsDelivery()) {
      reminders.remove(alert);
      return;
    }
    long dueAt = requireNonNull(firing.deferral()).dueAt();
    if (context.now() >= dueAt) {
      context.pendingFacts.then(
          alert.namespace(), () -> context.emit(new Effect.FiringDue(firing)));
    }
    reminder(alert).ringBy(context.now() < dueAt ? dueAt : context.now() + REMINDER_MILLIS);
  }
}
