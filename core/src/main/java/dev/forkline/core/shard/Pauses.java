package dev.forkline.core.shard;

import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.Json;
import java.util.HashMap;
import java.util.Map;

/**
 * The pauses that tools have asked of one workflow's reads. To its tool a request is the same under
 * any barrier or round, and whether or not its step still waited for the refusal.
 */
final class Pauses {
  private record Request(int step, String tool, Json args) {
    Request(Version version) {
      this(version.step(), version.tool(), version.args());
    }
  }

  private final Map<Request, Long> ends = new HashMap<>(0);

  void note(Version version, long endsAt) {
    ends.merge(new Request(version), endsAt, Math::max);
  }

  /** 0 if there has been none. */
  long endOf(Version version) {
    return ends.isEmpty() ? 0 : ends.getOrDefault(new Request(version), 0L);
  }

  void forgetBefore(int step) {
    ends.keySet().removeIf(request -> request.step() < step);
  }
}
