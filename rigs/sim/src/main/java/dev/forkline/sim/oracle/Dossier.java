package dev.forkline.sim.oracle;

import dev.forkline.core.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What clients and tools have seen of one workflow id, whether or not the log knows of it. */
final class Dossier {
  /** Whether some leader was made to evaluate its begun step differently. */
  boolean reread;

  final List<Exchange> reads = new ArrayList<>();
  final List<Deed> writes = new ArrayList<>();
  final List<Request> requests = new ArrayList<>();
  @Nullable Course course;

  /** Whether a cancel was answered in time to stop the workflow. */
  boolean cancelled;

  boolean cancelledPlainly;

  // When it was first submitted, and first shown as waiting for its lock.
  long askedAt = Long.MAX_VALUE;
  long inLineAt = Long.MAX_VALUE;

  boolean created;

  final List<RefusedOutput> refusedOutputs = new ArrayList<>();

  boolean wasAsked(Predicate<Request> wanted) {
    return requests.stream().anyMatch(wanted);
  }
}
