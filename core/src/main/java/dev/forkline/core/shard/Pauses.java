package dev.forkline.core.shard;

import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.HashMap;
import java.util.Map;

/**
 * The pauses that tools have asked of one workflow's reads. To its tool a request is the same under
 * any barrier, round or limits, and whether or not its step still waited for the refusal.
 */
final class Pauses {
  private record Request(int step, String tool, Json args) {}

  private final Map<Request, Long> ends = new HashMap<>(0);

  /** Each definition's {@link RequestDigest}, by its own digest. */
  private final Map<String, String> digests = new HashMap<>(0);

  void note(Version version, Tool tool, long endsAt) {
    ends.merge(request(version, tool), endsAt, Math::max);
  }

  /** 0 if there has been none. */
  long endOf(Version version, Tool tool) {
    return ends.isEmpty() ? 0 : ends.getOrDefault(request(version, tool), 0L);
  }

  void forgetBefore(int step) {
    ends.keySet().removeIf(request -> request.step() < step);
  }

  private Request request(Version version, Tool tool) {
    String digest = digests.computeIfAbsent(tool.digest(), _ -> RequestDigest.of(tool));
    return new Request(version.step(), digest, version.args());
  }
}
