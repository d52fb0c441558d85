package dev.forkline.api.http;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Verdict;

/** Reads and changes the catalog on a client's behalf. */
public final class CatalogAccess {
  private CatalogAccess() {}

  /** The catalog with every change that has been answered, or a 503. */
  public static CatalogState current(Coordinator coordinator) {
    if (!coordinator.catalogIsCurrent()) {
      throw new ProblemException(
          503,
          "This node cannot be sure that it has the latest tokens and definitions. Ask again.");
    }
    return coordinator.catalog().state();
  }

  /** Returns whether something was made, or throws the refusal. */
  public static boolean accepted(Verdict verdict) {
    return switch (verdict) {
      case Verdict.Accepted accepted -> accepted.created();
      case Verdict.Refused(var cause, var message) ->
          throw switch (cause) {
            case INVALID -> new ProblemException(400, message);
            case FORBIDDEN -> new ProblemException(403, message);
            case NOT_FOUND -> new ProblemException(404, message);
            case CONFLICT -> new ProblemException(409, message);
            case STALE, UNAVAILABLE -> new ProblemException(503, message + " Ask again.");
          };
    };
  }
}
