package dev.forkline.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.security.MessageDigest;
import java.util.List;

/**
 * The cluster's token, as a config or a token file gives it. While it is being changed, there are
 * several, one to a line: a node presents the first, and accepts them all.
 */
public final class ClusterTokens implements Credential {
  private final List<String> accepted;

  public ClusterTokens(String text) {
    accepted = linesOf(text);
    if (accepted.isEmpty()) {
      throw new IllegalArgumentException("the cluster token is empty");
    }
  }

  /** The secrets in a file that has one to a line. */
  public static List<String> linesOf(String text) {
    return text.replace("\uFEFF", "").lines().map(String::strip).filter(t -> !t.isEmpty()).toList();
  }

  public String presented() {
    return accepted.getFirst();
  }

  public List<String> accepted() {
    return accepted;
  }

  /**
   * A key from each token, the presented one's first. It reveals neither that nor any other key.
   */
  public List<String> keysFor(String purpose) {
    byte[] label = ("key for " + purpose).getBytes(UTF_8);
    return accepted.stream().map(token -> mac(token, label).toString()).toList();
  }

  @Override
  public byte[] prove(byte[] challenge) {
    return mac(presented(), challenge).asBytes();
  }

  @Override
  public boolean accepts(byte[] challenge, byte[] proof) {
    return accepted.stream()
        .anyMatch(token -> MessageDigest.isEqual(proof, mac(token, challenge).asBytes()));
  }

  private static HashCode mac(String token, byte[] message) {
    return Hashing.hmacSha256(token.getBytes(UTF_8)).hashBytes(message);
  }
}
