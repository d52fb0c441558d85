package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.tool.Request;
import dev.forkline.runbook.tool.RequestException;
import java.io.IOException;

/**
 * Digests of the latest writes that have a secret in their bytes, which a resend must equal. None
 * leaves the worker, since whoever has one can test guesses at the secret. Thread-safe.
 */
final class Originals {
  private static final int MAX_REMEMBERED = 65_536;

  private final Cache<CallId, HashCode> digests =
      CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();

  /** Remembers an original, and refuses a resend that is not known to equal its own. */
  void check(ToolCall call, Request request) throws RequestException, IOException {
    CallId original = call.original();
    if (original == null) {
      return;
    }
    HashCode digest =
        Hashing.sha256()
            .newHasher()
            .putInt(request.body().length)
            .putBytes(request.body())
            .putString(request.target(), UTF_8)
            .hash();
    if (original.equals(call.id())) {
      digests.put(original, digest);
      return;
    }
    HashCode sent = digests.getIfPresent(original);
    if (sent == null) {
      // The original came too late to be made, as after a pause. Its leader will hear that.
      throw new IOException(
          "its worker cannot compare it with an earlier attempt, so did not send it");
    }
    if (!digest.equals(sent)) {
      throw new RequestException(
          "an earlier attempt's outcome is unknown, and a secret in its request has changed since, so it was not sent again",
          false);
    }
  }
}
