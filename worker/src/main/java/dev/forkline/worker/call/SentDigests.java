package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.call.ToolRequest;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Digests of the latest writes that have a secret in their bytes, which a resend must equal. They
 * are keyed, so that whoever reads a log or a backup cannot test guesses at the secret.
 * Thread-safe.
 */
public final class SentDigests {
  private static final int MAX_REMEMBERED = 65_536;

  /** More than a few changes of the cluster's token within one write's window need not work. */
  private static final int MAX_KEYS = 8;

  private final Cache<CallId, String> digests =
      CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();
  private final Consumer<Uplink.Fingerprint> announce;

  /** The first makes digests. */
  private volatile List<String> keys;

  /**
   * {@code announce} hears of each attempt before it leaves, on any thread.
   *
   * @param tokens its pool's, or those of the cluster that it holds, which the third format keys by
   */
  public SentDigests(List<String> tokens, Consumer<Uplink.Fingerprint> announce) {
    keys = tokens.stream().map(token -> "fingerprints " + token).toList();
    this.announce = announce;
  }

  /** Earlier keys stay good for comparing, since coordinators change theirs one by one. */
  public synchronized void useKeys(List<String> latest) {
    keys = Stream.concat(latest.stream(), keys.stream()).distinct().limit(MAX_KEYS).toList();
  }

  /** Of an original that another worker may have sent. */
  public void remember(Uplink.Fingerprint fingerprint) {
    digests.put(fingerprint.original(), fingerprint.digest());
  }

  /** Another cluster may give the same names to other attempts. */
  public void forget() {
    digests.invalidateAll();
  }

  /** Remembers an original, and refuses a resend that is not known to equal its own. */
  void check(ToolCall call, ToolRequest request) throws RequestException, IOException {
    CallId original = call.original();
    if (original == null) {
      return;
    }
    List<String> known = keys;
    String digest = digest(known.getFirst(), call, request);
    if (original.equals(call.id())) {
      digests.put(original, digest);
    }
    String sent = digests.getIfPresent(original);
    if (sent == null) {
      // The original came too late to be made, as after a pause. Its leader will hear that.
      throw new IOException(
          "its worker cannot compare it with an earlier attempt, so did not send it");
    }
    if (!digest.equals(sent)
        && known.stream().noneMatch(key -> digest(key, call, request).equals(sent))) {
      throw new RequestException(
          "an earlier attempt's outcome is unknown, and a secret in its request or the key of its digest has changed since, so it was not sent again",
          false);
    }
    // The key of the earlier digest may be on its way out.
    digests.put(original, digest);
    announce.accept(new Uplink.Fingerprint(original, digest));
  }

  private static String digest(String key, ToolCall call, ToolRequest request) {
    return Hashing.hmacSha256(key.getBytes(UTF_8))
        .newHasher()
        .putString(String.valueOf(call.idempotencyKey()), UTF_8)
        .putInt(request.body().length)
        .putBytes(request.body())
        .putString(request.target(), UTF_8)
        .hash()
        .toString();
  }
}
