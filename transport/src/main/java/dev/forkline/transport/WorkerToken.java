package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.KeyPair;

/** A secret that opens a worker's links to coordinators, and nothing else. */
public final class WorkerToken {
  private static final String PREFIX = "fl_worker_";

  /** A new token, and what coordinators need to meet its holders. */
  public record Issue(WorkerToken token, LinkKeys forCoordinators) {}

  private final LinkKeys keys;

  private WorkerToken(LinkKeys keys) {
    this.keys = keys;
  }

  public static Issue issue() {
    KeyPair worker = LinkKeys.newPair();
    KeyPair coordinator = LinkKeys.newPair();
    return new Issue(
        new WorkerToken(LinkKeys.of(worker, coordinator)), LinkKeys.of(coordinator, worker));
  }

  /** Whether the text of a config or a token file has one, as opposed to the cluster's tokens. */
  public static boolean isIn(String text) {
    return text.contains(PREFIX);
  }

  /** Throws {@link IllegalArgumentException} unless the text is one whole token. */
  public static WorkerToken parse(String text) {
    String secret = text.strip();
    int dot = secret.indexOf('.');
    if (!secret.startsWith(PREFIX) || dot < 0) {
      throw new IllegalArgumentException("it is not a worker's token");
    }
    var keys = new LinkKeys(secret.substring(PREFIX.length(), dot), secret.substring(dot + 1));
    keys.check();
    return new WorkerToken(keys);
  }

  public String secret() {
    return PREFIX + keys.own() + "." + keys.other();
  }

  /** The SHA-256 of its secret, under which coordinators keep it. */
  public String hash() {
    return Hashing.sha256().hashString(secret(), UTF_8).toString();
  }

  LinkKeys keys() {
    return keys;
  }
}
