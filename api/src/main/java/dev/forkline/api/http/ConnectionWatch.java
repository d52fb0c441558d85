package dev.forkline.api.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.util.AttributeKey;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Closes a connection that has had no request to answer for too long. A time-out on silence would
 * not do: a long poll is silent, and a client that sends a byte now and then is not. Only the
 * connection's event loop uses it, but any thread may hang up.
 */
final class ConnectionWatch {
  private static final AttributeKey<ConnectionWatch> KEY = AttributeKey.valueOf("forkline.watch");

  private static final int STREAMING_SEND_BUFFER_BYTES = 192 << 10;

  private final Channel channel;
  private final UnreadAnswers.Account unread;
  private final InputMeter input;
  private final long idleNanos;
  private final long periodNanos;
  private int open;
  private long deadline;

  private ConnectionWatch(Channel channel, ApiLimits.Patience patience, UnreadAnswers backlog) {
    this.channel = channel;
    unread = backlog.open(this::hangUp);
    input = new InputMeter(unread);
    idleNanos = patience.idle().toNanos();
    periodNanos = patience.firstHeaders().toNanos();
    deadline = System.nanoTime() + periodNanos;
  }

  static ConnectionWatch attach(
      Channel channel, ApiLimits.Patience patience, UnreadAnswers backlog) {
    var watch = new ConnectionWatch(channel, patience, backlog);
    channel.attr(KEY).set(watch);
    return watch;
  }

  void start() {
    ScheduledFuture<?> checks =
        channel
            .eventLoop()
            .scheduleAtFixedRate(this::check, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false)).addListener(_ -> unread.close());
  }

  static ConnectionWatch of(HttpServerRequest request) {
    return ((HttpServerConnection) request.connection())
        .channelHandlerContext()
        .channel()
        .attr(KEY)
        .get();
  }

  UnreadAnswers.Account account() {
    return unread;
  }

  InputMeter input() {
    return input;
  }

  /** Counts bytes against this client until it has taken them, or its stream has ended. */
  void holdUntil(Future<?> over, long bytes) {
    if (!over.isComplete()) {
      Runnable giveBack = unread.hold(bytes);
      over.onComplete(_ -> giveBack.run());
    }
  }

  /** Tells whether the connection is still open, once its socket has been read again. */
  void afterNextRead(Consumer<Boolean> then) {
    ConnectionQueue.afterNextTurn(channel.eventLoop(), () -> then.accept(channel.isOpen()));
  }

  void begin() {
    open++;
    input.settle();
  }

  void end() {
    open--;
    deadline = System.nanoTime() + idleNanos;
  }

  /** The kernel would otherwise take megabytes for each slow reader of a large answer. */
  void limitSendBuffer() {
    channel.config().setOption(ChannelOption.SO_SNDBUF, STREAMING_SEND_BUFFER_BYTES);
  }

  /** Closes from the pipeline's head, because the protocols would wait for the client to read. */
  void hangUp() {
    var first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
    if (channel.isRegistered() && channel.eventLoop().inEventLoop()) {
      InputMeter.dropUnreadFrames(channel.pipeline());
    }
  }

  private void check() {
    if (open == 0 && System.nanoTime() - deadline >= 0) {
      hangUp();
    }
  }
}
