package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest firing of one alert. The monitoring gives a firing a new start time when it restarts,
 * so the start time alone cannot say whether a firing has had its workflow.
 *
 * @param alert the namespace and the alert's fingerprint
 * @param startsAt the start time under which it was first heard of, on the sender's clock
 * @param latestStartsAt the start time that the sender gave it last
 * @param lastedUntil it is known to have still fired at this time, on the sender's clock
 * @param firstHeardAt on the cluster's clock
 * @param lastHeardAt on the cluster's clock
 * @param response null until a workflow is known to have started for it
 * @param otherStarts further start times that senders have given it
 * @param earlierStarts those of the alert's firings before this one, which had their workflows
 * @param chosen the id of its next workflow, from before that starts until it is the response
 * @param revivedAt when it was first heard firing after its resolved notice, on the cluster's clock
 * @param earlierChoices of the alert's other firings, whose workflows may or may not have started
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
    @Since(Formats.THIRD) @Nullable List<Choice> earlierChoices) {

  private static final long DAY_MILLIS = 24 * 60 * 60 * 1000L;
  private static final int KEPT_DAYS = 30;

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
        null);
  }

  /** The firing's workflow, with its status when that was last looked at. */
  @Since(Formats.SECOND)
  public record Response(String runbook, String workflow, Status status) {}

  /** The id of the workflow of the firing that began at {@code startsAt}. */
  @Since(Formats.THIRD)
  public record Choice(long startsAt, String workflow) {}

  /** Whether another firing of the alert began then, and has had its workflow. */
  public boolean answeredEarlier(long start) {
    return earlierStarts != null && earlierStarts.contains(start);
  }

  /** The id that another firing of the alert has chosen, if one began then. */
  public @Nullable String chosenEarlier(long start) {
    return Stream.ofNullable(earlierChoices)
        .flatMap(List::stream)
        .filter(choice -> choice.startsAt() == start)
        .map(Choice::workflow)
        .findFirst()
        .orElse(null);
  }

  /** When a store may drop it. It moves once a day, however often the alert is repeated. */
  public long expiresAt() {
    return (lastHeardAt / DAY_MILLIS + 1 + KEPT_DAYS) * DAY_MILLIS;
  }

  public Firing withWorkflows(@Nullable Response last, @Nullable String next) {
    return new Firing(
        alert,
        startsAt,
        latestStartsAt,
        lastedUntil,
        firstHeardAt,
        lastHeardAt,
        last,
        otherStarts,
        earlierStarts,
        next,
        revivedAt,
        earlierChoices);
  }

  public Firing withStarts(long latest, @Nullable List<Long> others, @Nullable List<Long> earlier) {
    return new Firing(
        alert,
        startsAt,
        latest,
        lastedUntil,
        firstHeardAt,
        lastHeardAt,
        response,
        others,
        earlier,
        chosen,
        revivedAt,
        earlierChoices);
  }

  public Firing withSpan(long until, long heardAt, @Nullable Long revived) {
    return new Firing(
        alert,
        startsAt,
        latestStartsAt,
        until,
        firstHeardAt,
        heardAt,
        response,
        otherStarts,
        earlierStarts,
        chosen,
        revived,
        earlierChoices);
  }

  public Firing withEarlierChoices(@Nullable List<Choice> choices) {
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
        revivedAt,
        choices);
  }
}
