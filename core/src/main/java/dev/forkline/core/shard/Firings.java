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
  private static final int KEPT_EARLIER_STARTS = 16;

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
      var next = new Firing(notice.key(), startsAt, startsAt, startsAt, now, now, null);
      known = known == null ? next : replace(known, next);
    }
    if (startsAt != known.startsAt()
        && startsAt != known.latestStartsAt()
        && !known.answeredEarlier(startsAt)) {
      known = known.withStarts(startsAt, otherStarts(known, startsAt), known.earlierStarts());
    }
    long until = Math.max(known.lastedUntil(), lastedUntil(known, notice, now));
    return keep(known.withSpan(until, now, until == RESOLVED ? revivedAt(known, now) : null));
  }

  /** The new firing takes over what keeps a late delivery of the others from running again. */
  private Firing replace(Firing over, Firing next) {
    Firing heir =
        next.withStarts(next.startsAt(), null, answeredStarts(over))
            .withEarlierChoices(over.earlierChoices());
    String chosen = over.chosen();
    if (over.response() == null && chosen != null) {
      for (long start : startsOf(over)) {
        // An earlier one may be that of another firing, which must not take this one's place.
        heir = start < over.startsAt() ? heir : withChoice(heir, start, chosen);
      }
    }
    return heir.withWorkflows(null, heir.chosenEarlier(next.startsAt()));
  }

  private static Firing withChoice(Firing known, long startsAt, String workflow) {
    if (known.answeredEarlier(startsAt) || known.chosenEarlier(startsAt) != null) {
      return known;
    }
    var choices = new ArrayList<>(requireNonNullElse(known.earlierChoices(), List.of()));
    choices.addFirst(new Firing.Choice(startsAt, workflow));
    return known.withEarlierChoices(choices.stream().limit(KEPT_EARLIER_STARTS).toList());
  }

  /** Until when this notice shows the firing to have lasted, on the sender's clock. */
  private static long lastedUntil(Firing known, Request.AlertFires notice, long now) {
    Long seenAt = notice.seenAt();
    // A time that is far ahead is a mistake, which would swallow every later firing.
    if (seenAt != null && seenAt <= now + MAX_AHEAD_MILLIS) {
      return seenAt;
    }
    // Without that time, repeats that follow the resolved notice may be late. They prove nothing
    // until they have kept coming for longer than any is held up.
    if (known.lastedUntil() == RESOLVED
        && now - requireNonNullElse(known.revivedAt(), now) <= notice.maxAgeMillis()) {
      return RESOLVED;
    }
    // Only a duration is taken from our clock, so it does not matter how wrong the sender's is.
    return known.startsAt() + (now - known.firstHeardAt()) - notice.maxAgeMillis();
  }

  private @Nullable Long revivedAt(Firing known, long now) {
    return context.hasFormat(Formats.THIRD) ? requireNonNullElse(known.revivedAt(), now) : null;
  }

  /** The start times that can start nothing more, once a new firing has replaced this one. */
  private @Nullable List<Long> answeredStarts(Firing over) {
    if (!context.hasFormat(Formats.THIRD) || over.response() == null) {
      return over.earlierStarts();
    }
    var starts = new ArrayList<>(startsOf(over));
    // One with an id of its own may still be owed that workflow, and the id stops a repeat.
    starts.removeIf(start -> start != over.startsAt() && over.chosenEarlier(start) != null);
    starts.addAll(requireNonNullElse(over.earlierStarts(), List.of()));
    return starts.stream().distinct().limit(KEPT_EARLIER_STARTS).toList();
  }

  private static List<Long> startsOf(Firing firing) {
    var starts = new ArrayList<>(List.of(firing.startsAt(), firing.latestStartsAt()));
    starts.addAll(requireNonNullElse(firing.otherStarts(), List.of()));
    return starts;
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
        || known.answeredEarlier(startsAt)
        || (startsAt < known.lastedUntil() && known.startsAt() <= now);
  }

  private static boolean isAStartOf(Firing known, long startsAt) {
    return startsOf(known).contains(startsAt);
  }

  /** A notice that was held up for longer than expected may have overstated how long it lasted. */
  Reply on(Request.AlertResolved notice) {
    Firing known = latest(notice.key());
    Long startsAt = notice.startsAt();
    // The end of an earlier firing can arrive after the start of this one.
    if (known == null
        || (startsAt != null
            && startsAt < known.startsAt()
            && (!isAStartOf(known, startsAt) || known.chosenEarlier(startsAt) != null))) {
      return new Reply.Heard(known);
    }
    return keep(known.withSpan(RESOLVED, known.lastHeardAt(), null));
  }

  Reply on(Request.AlertChooses proposal) {
    Firing known = latest(proposal.key());
    if (known != null && known.startsAt() != proposal.startsAt()) {
      return keep(withChoice(known, proposal.startsAt(), proposal.workflow()));
    }
    return known == null
            || known.chosen() != null
            || (known.response() != null && !known.response().workflow().equals(proposal.after()))
        ? new Reply.Heard(known)
        : keep(known.withWorkflows(known.response(), proposal.workflow()));
  }

  Reply on(Request.AlertAnswered news) {
    Firing known = latest(news.key());
    if (known == null || known.startsAt() != news.startsAt()) {
      return new Reply.Heard(known);
    }
    String workflow = news.response().workflow();
    if (workflow.equals(known.chosen())) {
      return keep(known.withWorkflows(news.response(), null));
    }
    // Late word of a workflow that failed must not hide the one that has followed it.
    boolean replaced =
        context.hasFormat(Formats.THIRD)
            && known.response() != null
            && !known.response().workflow().equals(workflow);
    return replaced
        ? new Reply.Heard(known)
        : keep(known.withWorkflows(news.response(), known.chosen()));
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
