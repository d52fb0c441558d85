package dev.forkline.api.workflows;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.core.state.Phase;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a workflow with the status {@code waiting} waits for. */
record WaitingView(
    @JsonProperty("for") String cause,
    @Nullable String step,
    @Nullable String message,
    @Nullable String tool,
    @Nullable Instant since,
    @Nullable Instant until,
    @Nullable Instant deadline,
    @Nullable String key,
    @Nullable List<String> approvers,
    @Nullable List<String> barred) {
  private WaitingView(
      String cause,
      @Nullable String step,
      @Nullable String message,
      @Nullable String tool,
      @Nullable Instant since,
      @Nullable Instant until,
      @Nullable Instant deadline,
      @Nullable String key) {
    this(cause, step, message, tool, since, until, deadline, key, null, null);
  }

  static @Nullable WaitingView of(@Nullable Phase phase, Lead lead) {
    return switch (phase) {
      case Phase.Sleeping(var step, var since, var until, var deadline) ->
          new WaitingView(
              "timer",
              step,
              null,
              null,
              time(since, lead),
              time(until, lead),
              time(deadline, lead),
              null);
      case Phase.Approving(
              var step,
              var message,
              var since,
              var until,
              var deadline,
              var deciders) ->
          new WaitingView(
              "approval",
              step,
              message,
              null,
              time(since, lead),
              time(until, lead),
              time(deadline, lead),
              null,
              deciders == null || deciders.groups().isEmpty() ? null : deciders.groups(),
              deciders == null || deciders.barred().isEmpty() ? null : deciders.barred());
      case Phase.Listening(var step, var since, var until, var deadline) ->
          new WaitingView(
              "signal",
              step,
              null,
              null,
              time(since, lead),
              time(until, lead),
              time(deadline, lead),
              null);
      case Phase.Held(var step, var tool) ->
          new WaitingView("hold", step, null, tool, null, null, null, null);
      case Phase.Locking(var key) ->
          new WaitingView("lock", null, null, null, null, null, null, key);
      case Phase.Running _, Phase.Doubting _, Phase.Ended _ -> null;
      case null -> null;
    };
  }

  private static @Nullable Instant time(@Nullable Long millis, Lead lead) {
    return millis == null || millis == Long.MAX_VALUE
        ? null
        : Instant.ofEpochMilli(lead.timeOfDay(millis));
  }
}
