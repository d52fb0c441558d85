package dev.forkline.coordinator.workers;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What workers have said of the latest writes with a secret in their bytes. No leader sees them, so
 * none can reach a log or an answer: with the cluster's token, one could test guesses at a secret.
 */
final class Fingerprints {
  /** Past this, the oldest is forgotten. Only its own worker can then resend that write. */
  private static final int MAX_REMEMBERED = 20_000;

  private final SequencedMap<CallId, Uplink.Fingerprint> byOriginal = new LinkedHashMap<>();

  synchronized void add(Uplink.Fingerprint fingerprint) {
    byOriginal.putLast(fingerprint.original(), fingerprint);
    if (byOriginal.size() > MAX_REMEMBERED) {
      byOriginal.pollFirstEntry();
    }
  }

  synchronized Uplink.@Nullable Fingerprint of(CallId original) {
    return byOriginal.get(original);
  }

  /** What a worker must have been told to obey this order, if it is a resend. */
  Optional<Downlink> aheadOf(ToWorker order) {
    return order instanceof ToWorker.Release release
        ? Optional.ofNullable(release.call().original()).map(this::of).map(Downlink.Compare::new)
        : Optional.empty();
  }
}
