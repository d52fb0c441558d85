package dev.forkline.coordinator.workers;

import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The digests that workers tell while the cluster has the third format, whose log cannot hold them.
 * An upgrade changes every leader and then every worker, so resends would otherwise be in doubt.
 */
final class UnloggedDigests {
  /** Past this the oldest goes, and only its own worker can resend that write. */
  private static final int MAX_REMEMBERED = 20_000;

  private final SequencedMap<CallId, String> byOriginal = new LinkedHashMap<>();

  synchronized void remember(Uplink.Fingerprint told) {
    byOriginal.putLast(told.original(), told.digest());
    if (byOriginal.size() > MAX_REMEMBERED) {
      byOriginal.pollFirstEntry();
    }
  }

  synchronized @Nullable String of(CallId original) {
    return byOriginal.get(original);
  }
}
