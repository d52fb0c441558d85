package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.transport.ServerNames;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.proxy.ProxyConnectionEvent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One connection to a tool, which passes what happens on it to the exchange that holds it. */
final class ToolConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** With the slice in which it ends, which may be mostly body. */
  private static final int USUAL_HEAD_BYTES = 24 << 10;

  /** Small, so that a request counts as sent only when the tool has nearly all of it. */
  private static final int SEND_BUFFER_BYTES = 64 << 10;

  private final Origin origin;
  private final boolean tunnel;
  private final Future<Channel> connecting;
  private final EventLoop loop;
  private final LongSupplier clock;
  private List<InetSocketAddress> addresses;
  private @Nullable List<InetSocketAddress> foundAmong;
  private @Nullable Channel channel;
  private @Nullable SslHandler tls;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final ReplyValve valve = new ReplyValve(this::countAsHead);

  /** What has come since the last piece of a body: a head, trailers, or a chunk's extension. */
  private int headBytes;

  private boolean fitForReuse = true;
  private TunnelRefusal refusal = TunnelRefusal.OTHER;
  private boolean ready;
  private boolean used;
  private boolean saidGoodbye;
  private boolean dropsUnsent;
  private @Nullable Future<?> patience;
  private @Nullable String failure;
  private @Nullable HttpExchange holder;
  private @Nullable IdleConnections parkedIn;
  private long parkedAt;
  private @Nullable Future<?> alarm;
  private long alarmAt;

  ToolConnection(
      Origin origin,
      List<InetSocketAddress> addresses,
      boolean tunnel,
      Future<Channel> connecting,
      EventLoop loop,
      LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
    this.tunnel = tunnel;
    this.origin = origin;
    this.addresses = addresses;
    this.connecting = connecting;
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            connected(connecting.getNow());
          } else {
            fail(connecting.cause());
          }
        });
  }

  private void connected(Channel opened) {
    channel = opened;
    if (failure != null) {
      opened.close();
      return;
    }
    addresses = List.of((InetSocketAddress) opened.remoteAddress());
    if (origin.tls() != null) {
      tls = origin.tls().newHandler(opened.alloc(), origin.address());
      opened.pipeline().addLast(tls);
    }
    opened.pipeline().addLast(valve, decoder, this);
    if (origin.tls() == null && !tunnel) {
      becomeReady();
    }
  }

  /** Whether it goes to one of these, whichever address it is still trying. */
  @SuppressWarnings("ReferenceEquality")
  boolean leadsTo(List<InetSocketAddress> current) {
    // A lookup's answer is one list for as long as it lasts, so few calls compare addresses.
    if (current != foundAmong && current.containsAll(addresses)) {
      foundAmong = current;
    }
    return current == foundAmong;
  }

  /** Whether a proxy reads its requests, and makes its own to the tool. */
  boolean endsAtProxy() {
    return origin.proxy() != null && !tunnel;
  }

  TunnelRefusal refusal() {
    return channel == null ? TunnelRefusal.UNREACHED : refusal;
  }

  /** For a way of connecting that some networks drop in silence, while another is left to try. */
  void loseHopeAfter(long millis) {
    if (!ready && failure == null) {
      patience = loop.schedule(() -> loseHope(millis), millis, MILLISECONDS);
    }
  }

  private void loseHope(long millis) {
    if (channel == null) {
      loseHopeAfter(Math.max(millis, 1)); // The other way would have got no further.
    } else if (tls == null) {
      fail("the proxy gave no tunnel in time");
    } else if (ToolTls.isQuick(tls)) {
      fail(new SSLException("the handshake got no answer in time"));
    }
  }

  private void endPatience() {
    if (patience != null) {
      patience.cancel(false);
    }
  }

  /** The exchange hears that it is ready, or why it never will be. */
  void lendTo(HttpExchange exchange) {
    holder = exchange;
    parkedIn = null;
    if (failure != null) {
      exchange.connectionLost(failure);
    } else if (ready) {
      exchange.connectionReady();
    }
  }

  /**
   * Its holder is woken by then, and maybe sooner. One timer so serves many calls in a row, each of
   * which would otherwise join and leave a heap of thousands.
   */
  void wakeHolderBy(long at) {
    if (failure == null && (alarm == null || at < alarmAt)) {
      setAlarm(at, this::wakeHolder);
    }
  }

  private void wakeHolder() {
    alarm = null;
    if (holder != null) {
      holder.checkTime();
    }
  }

  /** Unless its tool has closed it by then. It must not be lent again. */
  void closeAt(long at) {
    if (failure == null) {
      setAlarm(at, this::close);
    }
  }

  private void setAlarm(long at, Runnable task) {
    clearAlarm();
    alarmAt = at;
    alarm = loop.schedule(task, at - clock.getAsLong(), MILLISECONDS);
  }

  private void clearAlarm() {
    if (alarm != null) {
      alarm.cancel(false);
      alarm = null;
    }
  }

  void release() {
    holder = null;
  }

  void park(IdleConnections among, long now) {
    parkedIn = among;
    parkedAt = now;
  }

  long parkedAt() {
    return parkedAt;
  }

  ChannelFuture write(String method, RequestText request, boolean isWrite) {
    used = true;
    decoder.expectReplyTo(method);
    Channel open = requireNonNull(channel);
    if (isWrite && request.body().length > SEND_BUFFER_BYTES) {
      open.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    }
    ChannelFuture written = open.writeAndFlush(request.in(open.alloc()));
    return written.isSuccess()
        ? written
        : written.addListener(
            _ -> {
              if (!written.isSuccess()) {
                fail(written.cause());
              }
            });
  }

  /**
   * After an ordinary close, even by a process that was killed, the kernel goes on sending for
   * minutes. A write could then arrive after its sender was reported to have stopped.
   */
  void dropUnsentOnClose(boolean drop) {
    dropsUnsent = drop;
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, drop ? 0 : -1);
    }
  }

  void setReading(boolean reading) {
    valve.setOpen(reading);
  }

  /**
   * Not once its decoder's buffer has grown, which never shrinks. Nor after a reply that was framed
   * in two ways: bytes of it might yet come, and pass for the next.
   */
  boolean isFitForReuse() {
    return fitForReuse;
  }

  private void countAsHead(int bytes) {
    headBytes += bytes;
    if (headBytes > USUAL_HEAD_BYTES) {
      fitForReuse = false;
      if (holder == null) {
        close();
      } else {
        holder.headIsLarge();
      }
    }
  }

  boolean isUsed() {
    return used;
  }

  /** For a body with no length. A server that is killed sends no {@code close_notify}. */
  RequestEnding.End end() {
    if (requireNonNull(channel).isActive()) {
      return RequestEnding.End.MARKED; // By a status or a method that has no body.
    }
    return origin.tls() != null && !saidGoodbye
        ? RequestEnding.End.BROKEN_OFF
        : RequestEnding.End.CLOSED;
  }

  boolean isClosed() {
    return failure != null;
  }

  void close() {
    parkedIn = null;
    fail("the connection was closed");
  }

  /** After an ordinary close, its port would stay taken for a minute. */
  void reset() {
    dropUnsentOnClose(true);
    close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      String host = ServerNames.of(origin.address());
      if (!handshake.isSuccess()) {
        fail(handshake.cause());
      } else if (UnderscoredHosts.include(host)
          && !UnderscoredHosts.isCertified(
              host, context.pipeline().get(SslHandler.class).engine().getSession())) {
        fail("the certificate is not for " + host);
      } else {
        becomeReady();
      }
    } else if (event instanceof ProxyConnectionEvent && tls == null) {
      becomeReady();
    } else if (event instanceof SslCloseCompletionEvent close && close.isSuccess()) {
      saidGoodbye = true;
      // Nothing more can come, but the server may wait for our goodbye before it closes.
      context.executor().execute(context::close);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (holder == null || !ready) {
      // Such as a 408 before closing. It must not pass for the next request's reply.
      fail("the tool spoke unasked");
    } else if (part.decoderResult().isFailure()) {
      fail(
          part.decoderResult().cause() instanceof TooLongFrameException excess
              ? "the reply is refused: " + excess.getMessage()
              : "the reply is cut short, or is not HTTP");
    } else {
      if (part instanceof HttpResponse head && head.headers() instanceof ReplyHeaders headers) {
        fitForReuse &= !headers.areFramedTwice();
        countAsHead(headers.size() * ReplyHeaders.BYTES_A_LINE);
      } else {
        headBytes = 0;
      }
      holder.received(part);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the tool closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  private void becomeReady() {
    if (!ready && failure == null) {
      ready = true;
      endPatience();
      if (holder != null) {
        holder.connectionReady();
      }
    }
  }

  private void fail(Throwable thrown) {
    if (!ready && failure == null && tls != null) {
      requireNonNull(origin.tls()).handshakeFailed(tls, origin.address());
    }
    if (failure == null) {
      refusal = TunnelRefusal.in(thrown);
    }
    Throwable cause = thrown;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    fail(cause.getMessage() != null ? cause.getMessage() : cause.getClass().getSimpleName());
  }

  private void fail(String reason) {
    if (failure == null) {
      failure = reason;
      endPatience();
      clearAlarm();
      if (parkedIn != null) {
        parkedIn.wasDropped(parkedAt, clock.getAsLong());
      }
      var first = channel == null ? null : channel.pipeline().firstContext();
      if (channel == null) {
        connecting.cancel(false);
      } else if (dropsUnsent && first != null) {
        first.close(); // Past TLS, which would go on sending until its goodbye had left.
      } else if (channel.isRegistered()) {
        channel.close();
      }
      if (holder != null) {
        holder.connectionLost(reason);
      }
    }
  }
}
