package dev.forkline.replication.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.replication.HostConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocket;
import org.apache.ratis.thirdparty.com.google.common.hash.HashFunction;
import org.apache.ratis.thirdparty.com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;

/** Proves to the other end of a connection that this node belongs to its cluster, and checks it. */
final class ReplicaHandshake {
  private static final int MAGIC_AND_FORMAT = 0x464c_5201;
  private static final int NONCE_BYTES = 16;

  /**
   * Starts the nonce of a build that tells its format next. Another magic would split a cluster.
   */
  private static final int TAG = 0xf0_4c_46_a7;

  private static final int LAST_UNTAGGED_FORMAT = 2;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** One for each token. This node signs with the first. */
  private final List<HashFunction> macs;

  private final Supplier<@Nullable String> cluster;
  private final IntSupplier format;
  private final HostConfig.@Nullable Tls tls;

  ReplicaHandshake(HostConfig config) {
    macs =
        config
            .token()
            .lines()
            .filter(line -> !line.isBlank())
            .map(token -> Hashing.hmacSha256(token.strip().getBytes(UTF_8)))
            .toList();
    cluster = config.cluster();
    format = config.format();
    tls = config.tls();
  }

  /** Any certificate from the cluster's authority will do: the greeting then checks the node. */
  Socket secure(Socket plain, boolean dialed) throws IOException {
    if (tls == null) {
      return plain;
    }
    var socket =
        (SSLSocket)
            tls.context().getSocketFactory().createSocket(plain, null, plain.getPort(), true);
    socket.setUseClientMode(dialed);
    socket.setNeedClientAuth(true);
    socket.setEnabledProtocols(new String[] {"TLSv1.3"});
    return socket;
  }

  /**
   * Each end signs the other's nonce, so the token never travels. The signature covers the dialed
   * node's id, so a node that has taken over another's address is not mistaken for it.
   *
   * @return the newest format that the other end may read
   */
  int greet(DataInputStream in, DataOutputStream out, String dialedId, boolean dialed)
      throws IOException {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    ByteBuffer.wrap(nonce).putInt(TAG).put((byte) HostConfig.NEWEST_FORMAT);
    out.writeInt(MAGIC_AND_FORMAT);
    out.write(nonce);
    out.flush();
    if (in.readInt() != MAGIC_AND_FORMAT) {
      throw new IOException("the other end is not a replication port of this version");
    }
    byte[] theirs = in.readNBytes(NONCE_BYTES);
    String clusterId = cluster.get();
    if (clusterId == null) {
      throw new IOException("this node has not learned its cluster's id yet");
    }
    String place = clusterId + "/" + dialedId;
    byte[] own = sign(macs.getFirst(), theirs, nonce, place, dialed);
    out.write(own);
    out.flush();
    byte[] proof = in.readNBytes(own.length);
    if (macs.stream()
        .noneMatch(mac -> MessageDigest.isEqual(sign(mac, nonce, theirs, place, !dialed), proof))) {
      throw new IOException(
          "the other end has another token or cluster, or is not node " + dialedId);
    }
    var told = ByteBuffer.wrap(theirs);
    return told.getInt() == TAG ? told.get() : LAST_UNTAGGED_FORMAT;
  }

  /** An older node gets no metadata, so it would serve nothing of a group that it came to lead. */
  void checkReadsTheFormat(ReplicaConnection connection) throws IOException {
    if (connection.format() < format.getAsInt()) {
      throw new IOException("the other end runs an older release, and must be upgraded");
    }
  }

  private static byte[] sign(
      HashFunction mac, byte[] challenge, byte[] own, String place, boolean dialed) {
    var hasher = mac.newHasher().putBoolean(dialed).putBytes(challenge).putBytes(own);
    return hasher.putString(place, UTF_8).hash().asBytes();
  }
}
