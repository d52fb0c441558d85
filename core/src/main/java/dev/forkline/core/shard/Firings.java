package dev.forkline.core.shard;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.WorkflowKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a notice of an alert is about the firing that is remembered, or about a new one.
 *
 * <p>One alert cannot fire twice at once, so two start times belong to one firing if their spans
 * overlap. Nothing weaker counts. In particular, a resolved notice may be switched off, silenced or
 * lost, and taking its absence for an unbroken firing would lose a page.
 */
final class Firings {
  /** Keeps an alert's subject in the journal apart from a workflow with the same name. */
  private record Subject(WorkflowKey alert) {}

  private final Context context;
  private final Map<WorkflowKey, Firing> uncommitted = new HashMap<>();

  Firings(Context context) {
    this.context = context;
  }

  Reply on(Request.AlertFires notice) {
    long now = context.now();
    long startsAt = notice.startsAt();
    Firing known = latest(notice.key());
    if (known == null || !continues(known, startsAt, now)) {
      return keep(new Firing(notice.key(), startsAt, startsAt, startsAt, now, now, null));
    }
    // Only a duration is taken from our clock, so it does not matter how wrong the sender's is.
    long lasted = known.startsAt() + (now - known.firstHeardAt()) - notice.maxAgeMillis();
    return keep(
        new Firing(
            known.alert(),
            known.startsAt(),
            startsAt,
            Math.max(known.lastedUntil(), lasted),
            known.firstHeardAt(),
            now,
            known.response()));
  }

  private static boolean continues(Firing known, long startsAt, long now) {
    if (startsAt == known.startsAt() || startsAt == known.latestStartsAt()) {
      return true;
    }
    // What began earlier and still fires covers the known firing, unless that lies in the future.
    return startsAt < known.lastedUntil() && known.startsAt() <= now;
  }

  /** A notice that was held up for longer than expected may have overstated how long it lasted. */
  Reply on(Request.AlertResolved notice) {
    Firing known = latest(notice.key());
    if (known == null) {
      return new Reply.Heard(null);
    }
    return keep(
        new Firing(
            known.alert(),
            known.startsAt(),
            known.latestStartsAt(),
            Long.MIN_VALUE,
            known.firstHeardAt(),
            known.lastHeardAt(),
            known.response()));
  }

  Reply on(Request.AlertAnswered news) {
    Firing known = latest(news.key());
    return known == null || known.startsAt() != news.startsAt()
        ? new Reply.Heard(known)
        : keep(known.with(news.response()));
  }

  private @Nullable Firing latest(WorkflowKey alert) {
    Firing decided = uncommitted.get(alert);
    return decided != null ? decided : context.store.firing(alert);
  }

  private Reply keep(Firing firing) {
    uncommitted.put(firing.alert(), firing);
    String namespace = firing.alert().namespace();
    context.journal.record(
        namespace, new Subject(firing.alert()), new Fact.FiringChanged(firing), 0);
    context.journal.eventually(namespace, () -> uncommitted.remove(firing.alert(), firing));
    return new Reply.Heard(firing);
  }
}
