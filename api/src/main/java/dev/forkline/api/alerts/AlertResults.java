package dev.forkline.api.alerts;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ProblemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What became of a delivery's alerts, and the answer that follows from it. */
final class AlertResults {
  private static final int MAX_LISTED = 10_000;

  sealed interface Outcome {}

  record Taken(String fingerprint, Result result, @Nullable String workflow) implements Outcome {}

  /** Sending it again is of no use until someone has mended it, its route or its runbook. */
  record Unfit(String reason) implements Outcome {}

  record Postponed(String reason) implements Outcome {}

  enum Result {
    STARTED,
    REPEAT,
    DEFERRED,
    RESOLVED,
    NO_ROUTE
  }

  private final List<Taken> listed = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private long all;
  private long unfit;
  private String whyUnfit = "";
  private @Nullable String whyPostponed;

  void add(Outcome outcome) {
    all++;
    switch (outcome) {
      case Taken taken -> {
        if (listed.size() < MAX_LISTED) {
          listed.add(taken);
        }
      }
      case Unfit(var reason) -> whyUnfit = unfit++ == 0 ? reason : whyUnfit;
      case Postponed(var reason) -> whyPostponed = reason;
    }
  }

  void warn(String warning) {
    warnings.add(warning);
  }

  /** About what it holds in memory. */
  long bytes() {
    return listed.size() * 256L;
  }

  ApiAnswer answer() {
    if (whyPostponed != null) {
      // Alertmanager retries a 503, and would drop the delivery on a 429.
      throw new ProblemException(503, whyPostponed);
    }
    if (unfit > 0) {
      // Alertmanager logs this, and sends the group again at its next interval.
      throw ProblemException.invalid(
          "%d of %d alerts could not start their runbook. Fix the route's input, or the runbook's. %s"
              .formatted(unfit, all, whyUnfit));
    }
    return ApiAnswer.ok(
        Map.of("alerts", listed, "unlisted", all - listed.size(), "warnings", warnings));
  }
}
