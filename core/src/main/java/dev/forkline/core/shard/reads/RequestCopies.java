package dev.forkline.core.shard.reads;

import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The attempts of one workflow that have the same request open at a tool, which may reject all but
 * one. To the tool they are alike under any step, round or guess, and whether or not they are
 * wanted.
 */
final class RequestCopies {
  private record Request(String nonce, String tool, Json args) {
    static Request of(ReadAttempt attempt) {
      var version = attempt.call.version();
      return new Request(version.nonce(), attempt.call.toolName(), version.args());
    }
  }

  private final Map<Request, List<ReadAttempt>> open = new HashMap<>();

  void add(ReadAttempt attempt) {
    open.computeIfAbsent(Request.of(attempt), _ -> new ArrayList<>(1)).add(attempt);
  }

  /** A copy that was rejected too excuses nothing, so a bad request still fails its step. */
  void remove(ReadAttempt ended, boolean rejected) {
    open.computeIfPresent(
        Request.of(ended),
        (_, copies) -> {
          copies.remove(ended);
          for (ReadAttempt copy : copies) {
            ended.metACopy |= !copy.lost;
            copy.metACopy |= !rejected && !ended.lost;
          }
          return copies.isEmpty() ? null : copies;
        });
  }
}
