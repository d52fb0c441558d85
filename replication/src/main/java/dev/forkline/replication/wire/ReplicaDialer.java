package dev.forkline.replication.wire;

import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Member;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Calls other nodes over blocking connections, which it keeps for the next call. Ratis gives each
 * follower a thread of its own anyway, and that thread does its own I/O with no hand-over.
 */
public final class ReplicaDialer implements ReplicaNetwork, AutoCloseable {
  /** Generous, since a JVM's first TLS handshakes are slow. */
  private static final long GREETING_MILLIS = 3_000;

  private final ReplicaHandshake credentials;
  private final ChannelDeadlines deadlines = new ChannelDeadlines();
  private final Map<Member, Deque<ReplicaConnection>> idle = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public ReplicaDialer(HostConfig config) throws IOException {
    credentials = new ReplicaHandshake(config);
  }

  @Override
  public Message.Reply call(Member to, int group, Message.Request request, long timeoutMillis)
      throws IOException {
    if (closed) {
      throw new IOException("this node has stopped");
    }
    Deque<ReplicaConnection> pool = idle.computeIfAbsent(to, _ -> new ConcurrentLinkedDeque<>());
    ReplicaConnection used = pool.poll();
    if (used != null) {
      try {
        return exchange(used, pool, group, request, timeoutMillis);
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        drain(pool); // They date from before the peer's restart or the network's fault.
        if (e instanceof SocketTimeoutException) {
          throw e;
        }
      }
    }
    return exchange(dial(to, timeoutMillis), pool, group, request, timeoutMillis);
  }

  private Message.Reply exchange(
      ReplicaConnection connection,
      Deque<ReplicaConnection> pool,
      int group,
      Message.Request request,
      long timeoutMillis)
      throws IOException {
    deadlines.set(connection.channel(), timeoutMillis);
    try {
      credentials.checkReadsTheFormat(connection);
      connection.out().writeInt(group);
      MessageCodec.write(request, connection.out());
      if (!(MessageCodec.read(connection.in()) instanceof Message.Reply reply)) {
        throw new IOException("the answer is not a reply");
      }
      if (deadlines.clear(connection.channel())) {
        pool.push(connection);
      }
      return reply;
    } catch (IOException e) {
      boolean inTime = deadlines.clear(connection.channel());
      deadlines.drop(connection.channel());
      throw inTime ? e : new SocketTimeoutException("no answer in " + timeoutMillis + " ms");
    }
  }

  private ReplicaConnection dial(Member to, long timeoutMillis) throws IOException {
    InetSocketAddress address = resolve(to.address());
    var channel = SocketChannel.open();
    try {
      deadlines.set(channel, timeoutMillis);
      channel.connect(address);
      deadlines.set(channel, GREETING_MILLIS);
      return ReplicaConnection.greet(channel, credentials, to.id(), true);
    } catch (IOException e) {
      boolean inTime = deadlines.clear(channel);
      deadlines.drop(channel);
      throw inTime ? e : new SocketTimeoutException("no answer");
    }
  }

  private static InetSocketAddress resolve(String address) throws UnknownHostException {
    int colon = address.lastIndexOf(':');
    var resolved =
        new InetSocketAddress(
            address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    if (resolved.isUnresolved()) {
      throw new UnknownHostException("cannot resolve " + address);
    }
    return resolved;
  }

  private void drain(Deque<ReplicaConnection> pool) {
    for (ReplicaConnection stale = pool.poll(); stale != null; stale = pool.poll()) {
      deadlines.drop(stale.channel());
    }
  }

  @Override
  public void close() {
    closed = true;
    idle.values().forEach(this::drain);
    deadlines.close();
  }
}
