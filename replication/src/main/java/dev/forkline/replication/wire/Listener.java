package dev.forkline.replication.wire;

import dev.forkline.replication.HostConfig;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves other nodes' requests, with a thread for each connection. */
public final class Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int MAX_CONNECTIONS = 2_048;
  private static final long GREETING_MILLIS = 3_000;
  private static final long IDLE_MILLIS = 60_000;
  private static final long ACCEPT_RETRY_NANOS = 100_000_000;

  /** Answers one request. It may block. */
  public interface Handler {
    Message.Reply handle(int group, Message.Request request) throws IOException;
  }

  private final String nodeId;
  private final ReplicaHandshake credentials;
  private final ServerSocketChannel server;
  private final Semaphore slots = new Semaphore(MAX_CONNECTIONS);
  private final ChannelDeadlines deadlines;

  /** The port stays taken for as long as a thread is inside accept. */
  private final Semaphore accepting = new Semaphore(1);

  public Listener(HostConfig config) throws IOException {
    nodeId = config.nodeId();
    credentials = new ReplicaHandshake(config);
    server = ServerSocketChannel.open().setOption(StandardSocketOptions.SO_REUSEADDR, true);
    try {
      server.bind(config.bind(), MAX_CONNECTIONS);
    } catch (IOException e) {
      server.close();
      throw new IOException("cannot listen on " + config.bind() + ": " + e.getMessage(), e);
    }
    deadlines = new ChannelDeadlines();
  }

  public void start(Handler handler) {
    Thread.ofPlatform().daemon().name("replication-accept").start(() -> accept(handler));
  }

  private void accept(Handler handler) {
    while (server.isOpen()) {
      try {
        SocketChannel channel = next();
        if (slots.tryAcquire()) {
          Thread.ofPlatform()
              .daemon()
              .name("replication-serve")
              .start(() -> serve(channel, handler));
        } else {
          channel.close();
        }
      } catch (IOException e) {
        LOG.debug("Cannot accept a connection", e);
        LockSupport.parkNanos(ACCEPT_RETRY_NANOS);
      }
    }
  }

  private SocketChannel next() throws IOException {
    accepting.acquireUninterruptibly();
    try {
      return server.accept();
    } finally {
      accepting.release();
    }
  }

  private void serve(SocketChannel channel, Handler handler) {
    try {
      deadlines.set(channel, GREETING_MILLIS);
      var connection = ReplicaConnection.greet(channel, credentials, nodeId, false);
      while (server.isOpen()) {
        deadlines.set(channel, IDLE_MILLIS);
        int group = connection.in().readInt();
        credentials.checkReadsTheFormat(connection);
        if (!(MessageCodec.read(connection.in()) instanceof Message.Request request)) {
          return;
        }
        MessageCodec.write(answer(handler, group, request), connection.out());
      }
    } catch (IOException e) {
      LOG.debug("A connection ended: {}", e.toString());
    } finally {
      deadlines.drop(channel);
      slots.release();
    }
  }

  private static Message.Reply answer(Handler handler, int group, Message.Request request) {
    try {
      return handler.handle(group, request);
    } catch (IOException | RuntimeException e) {
      LOG.debug("Group {} cannot answer", group, e);
      return new Message.Failed(e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }

  @Override
  public void close() {
    IOUtils.cleanup(LOG, server);
    accepting.acquireUninterruptibly();
    accepting.release();
    deadlines.close();
  }
}
