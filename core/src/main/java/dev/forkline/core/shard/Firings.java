package dev.forkline.core.shard;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.WorkflowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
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
  private static final long RESOLVED = Long.MIN_VALUE;
  private static final long MAX_AHEAD_MILLIS = 60_000;
  private static final int KEPT_STARTS = 8;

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
      known = new Firing(notice.key(), startsAt, startsAt, startsAt, now, now, null);
    }
    boolean another = startsAt != known.startsAt() && startsAt != known.latestStartsAt();
    return keep(
        new Firing(
            known.alert(),
            known.startsAt(),
            another ? startsAt : known.latestStartsAt(),
            Math.max(known.lastedUntil(), lastedUntil(known, notice, now)),
            known.firstHeardAt(),
            now,
            known.response(),
            another ? otherStarts(known, startsAt) : known.otherStarts()));
  }

  /** Until when this notice shows the firing to have lasted, on the sender's clock. */
  private static long lastedUntil(Firing known, Request.AlertFires notice, long now) {
    Long seenAt = notice.seenAt();
    // A time that is far ahead is a mistake, which would swallow every later firing.
    if (seenAt != null && seenAt <= now + MAX_AHEAD_MILLIS) {
      return seenAt;
    }
    // Without that time, a repeat that follows the resolved notice may be late, and proves nothing.
    if (known.lastedUntil() == RESOLVED) {
      return RESOLVED;
    }
    // Only a duration is taken from our clock, so it does not matter how wrong the sender's is.
    return known.startsAt() + (now - known.firstHeardAt()) - notice.maxAgeMillis();
  }

  /** Those to keep once {@code next} has become the latest. */
  private @Nullable List<Long> otherStarts(Firing known, long next) {
    if (!context.hasFormat(Formats.THIRD) || known.latestStartsAt() == known.startsAt()) {
      return known.otherStarts();
    }
    var starts = new ArrayList<>(requireNonNullElse(known.otherStarts(), List.of()));
    starts.remove(Long.valueOf(next));
    starts.addFirst(known.latestStartsAt());
    return starts.stream().limit(KEPT_STARTS).toList();
  }

  private static boolean continues(Firing known, long startsAt, long now) {
    // What began earlier and still fires covers the known firing, unless that lies in the future.
    return isAStartOf(known, startsAt)
        || (startsAt < known.lastedUntil() && known.startsAt() <= now);
  }

  private static boolean isAStartOf(Firing known, long startsAt) {
    return startsAt == known.startsAt()
        || startsAt == known.latestStartsAt()
        || (known.otherStarts() != null && known.otherStarts().contains(startsAt));
  }

  /** A notice that was held up for longer than expected may have overstated how long it lasted. */
  Reply on(Request.AlertResolved notice) {
    Firing known = latest(notice.key());
    Long startsAt = notice.startsAt();
    // The end of an earlier firing can arrive after the start of this one.
    if (known == null
        || (startsAt != null && startsAt < known.startsAt() && !isAStartOf(known, startsAt))) {
      return new Reply.Heard(known);
    }
    return keep(
        new Firing(
            known.alert(),
            known.startsAt(),
            known.latestStartsAt(),
            RESOLVED,
            known.firstHeardAt(),
            known.lastHeardAt(),
            known.response(),
            known.otherStarts()));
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
