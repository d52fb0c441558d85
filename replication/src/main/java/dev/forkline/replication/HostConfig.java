package dev.forkline.replication;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to hold replicas. It is the same at the first start and at every later one.
 *
 * @param dataDir a directory of the host's own, on the same file system as the machines' files, so
 *     that snapshots can be hard links
 * @param token the secret that all nodes of the cluster share
 * @param cluster gives the cluster's id, or null until this node has learned it. Only nodes with
 *     the same id connect, so the disks of two clusters never meet, whatever their tokens.
 * @param tls null for plain TCP
 * @param witnesses asked before a replica runs as its group's only member
 * @param format gives the highest format that every node is known to read, from 1. No message of a
 *     later one is sent, and from 3 on no older node is heard.
 */
public record HostConfig(
    String nodeId,
    InetSocketAddress bind,
    Path dataDir,
    String token,
    Supplier<@Nullable String> cluster,
    @Nullable Tls tls,
    Witnesses witnesses,
    IntSupplier format,
    Tuning tuning) {

  /** The newest format that this build reads, which it tells each node that it greets. */
  public static final int NEWEST_FORMAT = 6;

  /** Mutual TLS. */
  public interface Tls {
    /** Asked for each new connection. It must not block. */
    SSLContext context();
  }

  /**
   * Settings that only tests have reason to change. A snapshot is due when either of its two limits
   * is reached.
   *
   * @param electionMillis a follower that hears no leader campaigns after one to three times this
   * @param stopSeconds the node halts if a replica hangs for this long as it stops
   */
  public record Tuning(
      long electionMillis, long snapshotEveryEntries, long snapshotEveryBytes, int stopSeconds) {
    public static final Tuning DEFAULT = new Tuning(500, 20_000, 64L << 20);

    public Tuning(long electionMillis, long snapshotEveryEntries, long snapshotEveryBytes) {
      this(electionMillis, snapshotEveryEntries, snapshotEveryBytes, 120);
    }
  }

  public HostConfig {
    if (token.isBlank()) {
      throw new IllegalArgumentException("the cluster token is empty");
    }
  }

  public HostConfig(
      String nodeId,
      InetSocketAddress bind,
      Path dataDir,
      String token,
      Supplier<@Nullable String> cluster,
      @Nullable Tls tls) {
    this(nodeId, bind, dataDir, token, cluster, tls, Witnesses.NONE, () -> 1, Tuning.DEFAULT);
  }

  public boolean speaksSecondFormat() {
    return format.getAsInt() >= 2;
  }

  public boolean speaksFourthFormat() {
    return format.getAsInt() >= 4;
  }

  @Override
  public String toString() {
    return nodeId + " at " + bind + " in " + dataDir; // Keeps the token out of logs.
  }
}
