package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest firing of one alert: a span on the sender's clock, and the workflow that answers for
 * it. A delivered start time names no firing, since a restart of the monitoring changes it and a
 * server that slept through a recovery keeps it.
 *
 * <p>Only release 0.2 fills the three lists.
 *
 * @param alert the namespace and the alert's fingerprint
 * @param startsAt where the span begins. That is after the last firing's end, so it tells this
 *     firing from the alert's others.
 * @param latestStartsAt the start time of the delivery that opened it, or another of its own
 * @param lastedUntil it is known to have still fired at this time, or {@link #RESOLVED}
 * @param firstHeardAt on the cluster's clock
 * @param lastHeardAt when it was last heard firing, or when its end was, on the cluster's clock
 * @param response null until a workflow is known to have started for it
 * @param otherStarts further start times that senders have given it
 * @param earlierStarts those of the alert's firings before this one, which had their workflows
 * @param chosen the id of its next workflow, from before that starts until it is the response
 * @param revivedAt when a notice contradicted it, on the cluster's clock: while it is open, the
 *     last end of an earlier firing; once it has ended, the first delivery that fires on. Release
 *     0.2 kept another time of that clock here, which is as harmless once it is minutes old.
 * @param endsAt what its resolved notice said, unless that came before the fourth format
 * @param deferral null unless its first workflow is put off
 */
@Since(Formats.SECOND)
public record Firing(
    WorkflowKey alert,
    long startsAt,
    long latestStartsAt,
    long lastedUntil,
    long firstHeardAt,
    long lastHeardAt,
    @Nullable Response response,
    @Since(Formats.THIRD) @Nullable List<Long> otherStarts,
    @Since(Formats.THIRD) @Nullable List<Long> earlierStarts,
    @Since(Formats.THIRD) @Nullable String chosen,
    @Since(Formats.THIRD) @Nullable Long revivedAt,
    @Since(Formats.THIRD) @Nullable List<Choice> earlierChoices,
    @Since(Formats.FOURTH) @Nullable Long endsAt,
    @Since(Formats.FIFTH) @Nullable Deferral deferral) {

  /** Stands for {@code lastedUntil} once a resolved notice has come. */
  public static final long RESOLVED = Long.MIN_VALUE;

  private static final long DAY_MILLIS = 24 * 60 * 60 * 1000L;

  /** How long it is remembered after it was last heard of, at the least. */
  public static final long KEPT_MILLIS = 30 * DAY_MILLIS;

  public Firing(
      WorkflowKey alert,
      long startsAt,
      long latestStartsAt,
      long lastedUntil,
      long firstHeardAt,
      long lastHeardAt,
      @Nullable Response response) {
    this(
        alert,
        startsAt,
        latestStartsAt,
        lastedUntil,
        firstHeardAt,
        lastHeardAt,
        response,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** The firing's workflow, with its status when that was last looked at. */
  @Since(Formats.SECOND)
  public record Response(String runbook, String workflow, Status status) {}

  /** The id of the workflow of the firing that began at {@code startsAt}. */
  @Since(Formats.THIRD)
  public record Choice(long startsAt, String workflow) {}

  /**
   * A firing may be only a lagging server's view of the one before. It gets its workflow unless a
   * notice shows that in time.
   *
   * @param earlier the workflow of the one before
   * @param earlierUntil where the span of that one ends
   * @param laggardEndsBy when a server that has yet to see that one end will have seen it. Null if
   *     that one is open.
   * @param dueAt on the cluster's clock
   * @param delivery what starts the workflow if nothing more is delivered; null until it is given
   */
  @Since(Formats.FIFTH)
  public record Deferral(
      Response earlier,
      long earlierUntil,
      @Nullable Long laggardEndsBy,
      long dueAt,
      @Nullable Delivery delivery) {
    public Deferral dueBy(long time) {
      return new Deferral(earlier, earlierUntil, laggardEndsBy, Math.min(dueAt, time), delivery);
    }

    public Deferral keeping(@Nullable Delivery given) {
      return delivery != null
          ? this
          : new Deferral(earlier, earlierUntil, laggardEndsBy, dueAt, given);
    }
  }

  /** An alert as the webhook got it, and the name of the token that sent it. */
  @Since(Formats.FIFTH)
  public record Delivery(Json alert, String by) {}

  /** Its deferral, unless that was over when it was last heard of. */
  public @Nullable Deferral awaited() {
    return deferral != null && chosen == null && !hasEnded() && lastHeardAt < deferral.dueAt()
        ? deferral
        : null;
  }

  /** Whether a workflow is to start from a delivery that it holds. */
  public boolean holdsDelivery() {
    return deferral != null && deferral.delivery() != null;
  }

  public boolean hasEnded() {
    return lastedUntil == RESOLVED;
  }

  /** Where the span ends so far. */
  public long until() {
    if (endsAt != null) {
      return endsAt;
    }
    return Stream.ofNullable(otherStarts)
        .flatMap(List::stream)
        .reduce(Math.max(lastedUntil, Math.max(startsAt, latestStartsAt)), Math::max);
  }

  /** Whether another firing of the alert began then, and has had its workflow. */
  public boolean answeredEarlier(long start) {
    return earlierStarts != null && earlierStarts.contains(start);
  }

  /** When a store may drop it. It moves once a day, however often the alert is repeated. */
  public long expiresAt() {
    return (lastHeardAt / DAY_MILLIS + 1) * DAY_MILLIS + KEPT_MILLIS;
  }

  public Firing withWorkflows(@Nullable Response last, @Nullable String next) {
    return with(latestStartsAt, lastedUntil, lastHeardAt, endsAt, last, next);
  }

  public Firing lastingUntil(long until, long heardAt) {
    return with(latestStartsAt, until, heardAt, null, response, chosen);
  }

  public Firing endedAt(long end, long heardAt) {
    return with(latestStartsAt, RESOLVED, heardAt, end, response, chosen);
  }

  public Firing contradictedAt(long heardAt) {
    return with(heardAt, deferral);
  }

  public Firing deferred(@Nullable Deferral wait) {
    return with(revivedAt, wait);
  }

  private Firing with(@Nullable Long contradictedAt, @Nullable Deferral wait) {
    return new Firing(
        alert,
        startsAt,
        latestStartsAt,
        lastedUntil,
        firstHeardAt,
        lastHeardAt,
        response,
        otherStarts,
        earlierStarts,
        chosen,
        contradictedAt,
        earlierChoices,
        endsAt,
        wait);
  }

  private Firing with(
      long start,
      long until,
      long heardAt,
      @Nullable Long end,
      @Nullable Response last,
      @Nullable String next) {
    return new Firing(
        alert,
        startsAt,
        start,
        until,
        firstHeardAt,
        heardAt,
        last,
        otherStarts,
        earlierStarts,
        next,
        revivedAt,
        earlierChoices,
        end,
        last == null ? deferral : null);
  }
}
