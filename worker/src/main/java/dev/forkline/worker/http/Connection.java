package dev.forkline.worker.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import org.jspecify.annotations.Nullable;

/** One connection to a tool, which passes what happens on it to the exchange that holds it. */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int CONNECT_MILLIS = 10_000;
  private static final int MAX_HEAD_BYTES = 128 << 10;

  private final Origin origin;
  private final Channel channel;
  private boolean ready;
  private boolean used;
  private boolean dropsUnsent;
  private @Nullable String failure;
  private @Nullable Exchange holder;

  Connection(Bootstrap bootstrap, Origin origin) {
    this.origin = origin;
    ChannelFuture connecting =
        bootstrap
            .clone()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(this)
            .connect(origin.address().host(), origin.address().port());
    channel = connecting.channel();
    connecting.addListener(
        _ -> {
          if (!connecting.isSuccess()) {
            fail(connecting.cause());
          } else if (origin.tls() == null) {
            becomeReady();
          }
        });
  }

  /** The exchange hears that it is ready, or why it never will be. */
  void lendTo(Exchange exchange) {
    holder = exchange;
    if (failure != null) {
      exchange.connectionLost(failure);
    } else if (ready) {
      exchange.connectionReady();
    }
  }

  void release() {
    holder = null;
  }

  ChannelFuture write(HttpRequest request) {
    used = true;
    ChannelFuture written = channel.writeAndFlush(request);
    return written.addListener(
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
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, drop ? 0 : -1);
    }
  }

  boolean isUsed() {
    return used;
  }

  boolean isClosed() {
    return failure != null;
  }

  void close() {
    fail("the connection was closed");
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (origin.tls() != null) {
      var tls =
          origin
              .tls()
              .newHandler(context.alloc(), origin.address().host(), origin.address().port());
      context.pipeline().addBefore(context.name(), "tls", tls);
    }
    var codec = new HttpClientCodec(MAX_HEAD_BYTES, MAX_HEAD_BYTES, MAX_HEAD_BYTES);
    context.pipeline().addBefore(context.name(), "http", codec);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        becomeReady();
      } else {
        fail(handshake.cause());
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (holder == null || !ready) {
      // Such as a 408 before closing. It must not pass for the next request's reply.
      close();
    } else if (part.decoderResult().isFailure()) {
      fail("the reply is cut short, or is not HTTP");
    } else {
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
      if (holder != null) {
        holder.connectionReady();
      }
    }
  }

  private void fail(Throwable thrown) {
    Throwable cause = thrown;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    fail(cause.getMessage() != null ? cause.getMessage() : cause.getClass().getSimpleName());
  }

  private void fail(String reason) {
    if (failure == null) {
      failure = reason;
      var first = channel.pipeline().firstContext();
      if (dropsUnsent && first != null) {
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
