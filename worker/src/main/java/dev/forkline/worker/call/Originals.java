package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.Request;
import dev.forkline.runbook.tool.RequestException;
import dev.forkline.transport.ClusterTokens;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Digests of the latest writes that have a secret in their bytes, which a resend must equal. They
 * are keyed, so that whoever reads a link cannot test guesses at the secret. Thread-safe.
 */
public final class Originals {
  private static final int MAX_REMEMBERED = 65_536;

  /** A coordinator keeps no more. */
  private static final int MAX_UNSUCCESSFUL = 20_000;

  private final Cache<CallId, String> digests =
      CacheBuilder.newBuilder().maximumSize(MAX_REMEMBERED).build();
  private final SequencedSet<CallId> unsuccessful = new LinkedHashSet<>();
  private final HashFunction presented;
  private final List<HashFunction> accepted;
  private final Consumer<Uplink.Fingerprint> announce;

  /** {@code announce} hears of each attempt before it leaves, on any thread. */
  public Originals(String clusterTokens, Consumer<Uplink.Fingerprint> announce) {
    var tokens = new ClusterTokens(clusterTokens);
    presented = keyedBy(tokens.presented());
    accepted = tokens.accepted().stream().map(Originals::keyedBy).toList();
    this.announce = announce;
  }

  /** Of an original that another worker may have sent. */
  public void remember(Uplink.Fingerprint fingerprint) {
    digests.put(fingerprint.original(), fingerprint.digest());
  }

  /** The fingerprints of those that are known. */
  public List<Uplink.Fingerprint> of(List<CallId> originals) {
    return digests.getAllPresent(originals).entrySet().stream()
        .map(each -> new Uplink.Fingerprint(each.getKey(), each.getValue()))
        .toList();
  }

  /** Takes the outcome of an original, or of a resend of it. */
  public synchronized void onEnded(CallId original, Outcome outcome) {
    if (outcome instanceof Outcome.Succeeded) {
      unsuccessful.remove(original);
    } else {
      unsuccessful.addFirst(original);
      if (unsuccessful.size() > MAX_UNSUCCESSFUL) {
        unsuccessful.removeLast();
      }
    }
  }

  /** The fingerprints of those whose last attempt here did not succeed, newest first. */
  public synchronized List<Uplink.Fingerprint> ofUnsuccessful() {
    return of(List.copyOf(unsuccessful));
  }

  /** Another cluster may give the same names to other attempts. */
  public synchronized void forget() {
    unsuccessful.clear();
    digests.invalidateAll();
  }

  /** Remembers an original, and refuses a resend that is not known to equal its own. */
  void check(ToolCall call, Request request) throws RequestException, IOException {
    CallId original = call.original();
    if (original == null) {
      return;
    }
    String digest = digest(presented, call, request);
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
        && accepted.stream().noneMatch(keyed -> digest(keyed, call, request).equals(sent))) {
      throw new RequestException(
          "an earlier attempt's outcome is unknown, and a secret in its request has changed since, so it was not sent again",
          false);
    }
    // The token that keyed the earlier digest may be on its way out.
    digests.put(original, digest);
    announce.accept(new Uplink.Fingerprint(original, digest));
  }

  private static HashFunction keyedBy(String token) {
    return Hashing.hmacSha256(("fingerprints " + token).getBytes(UTF_8));
  }

  private static String digest(HashFunction keyed, ToolCall call, Request request) {
    return keyed
        .newHasher()
        .putString(String.valueOf(call.idempotencyKey()), UTF_8)
        .putInt(request.body().length)
        .putBytes(request.body())
        .putString(request.target(), UTF_8)
        .hash()
        .toString();
  }
}
