package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

<<<<<<< HEAD
import dev.forkline.transport.ServerNames;
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
<<<<<<< HEAD
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpClientCodec;
||||||| 60528240 (Set the unreleased features and speed work aside)
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
=======
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
<<<<<<< HEAD
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.proxy.ProxyConnectionEvent;
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
import io.netty.handler.codec.http.HttpResponseDecoder;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One connection to a tool, which passes what happens on it to the exchange that holds it. */
final class ToolConnection extends SimpleChannelInboundHandler<HttpObject> {
  static final int MAX_HEAD_BYTES = 128 << 10;

  /** With the slice in which it ends, which may be mostly body. */
  private static final int USUAL_HEAD_BYTES = 24 << 10;

  /** Safe for a client that has one request open on a connection, and passes nothing on. */
  static final HttpDecoderConfig LENIENT =
      new HttpDecoderConfig()
          .setMaxInitialLineLength(MAX_HEAD_BYTES)
          .setMaxHeaderSize(MAX_HEAD_BYTES)
          .setMaxChunkSize(MAX_HEAD_BYTES)
          .setStrictLineParsing(false)
          .setAllowDuplicateContentLengths(true);

  /** Small, so that a request counts as sent only when the tool has nearly all of it. */
  private static final int SEND_BUFFER_BYTES = 64 << 10;

  private final Origin origin;
  private final boolean tunnel;
  private final Future<Channel> connecting;
  private List<InetSocketAddress> addresses;
  private @Nullable List<InetSocketAddress> approved;
  private @Nullable Channel channel;
  private @Nullable SslHandler tls;
  private final ReplyValve valve = new ReplyValve(this::countAsHead);

  /** What has come since the last piece of a body: a head, trailers, or a chunk's extension. */
  private int headBytes;

  private boolean fitForReuse = true;
  private TunnelRefusal refusal = TunnelRefusal.OTHER;
  private boolean ready;
  private boolean used;
  private boolean decodes;
  private boolean asksForHead;
  private boolean saidGoodbye;
  private boolean dropsUnsent;
<<<<<<< HEAD
  private @Nullable Future<?> patience;
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
  private RareTimers.@Nullable Pending closing;
  private @Nullable CommonReply arriving;
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
  private @Nullable String failure;
  private @Nullable HttpExchange holder;

  ToolConnection(
      Origin origin,
      List<InetSocketAddress> addresses,
      boolean tunnel,
      Future<Channel> connecting) {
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
<<<<<<< HEAD
    // Safe for a client that has one request open on a connection, and passes nothing on.
    var lenient =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_HEAD_BYTES)
            .setHeadersFactory(ReplyHeaders.FACTORY)
            .setTrailersFactory(ReplyHeaders.FACTORY)
            .setUseRfc9112TransferEncoding(false)
            .setStrictLineParsing(false)
            .setAllowDuplicateContentLengths(true);
    opened.pipeline().addLast(valve, new HttpClientCodec(lenient, false, false), this);
    if (origin.tls() == null && !tunnel) {
||||||| 60528240 (Set the unreleased features and speed work aside)
    // Safe for a client that has one request open on a connection, and passes nothing on.
    var lenient =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEAD_BYTES)
            .setMaxHeaderSize(MAX_HEAD_BYTES)
            .setMaxChunkSize(MAX_HEAD_BYTES)
            .setStrictLineParsing(false)
            .setAllowDuplicateContentLengths(true);
    opened.pipeline().addLast(new HttpClientCodec(lenient, false, false), this);
    if (origin.tls() == null) {
=======
    opened.pipeline().addLast(this);
    if (origin.tls() == null) {
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
      becomeReady();
    }
  }

  /** Whether it goes to one of these, whichever address it is still trying. */
  @SuppressWarnings("ReferenceEquality") // It only spares a comparison.
  boolean leadsTo(List<InetSocketAddress> current) {
    if (current == approved) {
      return true;
    }
    approved = current.containsAll(addresses) ? current : null;
    return approved != null;
  }

  /** Whether a proxy reads its requests, and makes its own to the tool. */
  boolean endsAtProxy() {
    return origin.proxy() != null && !tunnel;
  }

  TunnelRefusal refusal() {
    return channel == null ? TunnelRefusal.UNREACHED : refusal;
  }

  /** For a way of connecting that some networks drop in silence, while another is left to try. */
  void loseHopeAfter(long millis, EventLoop loop) {
    if (!ready && failure == null) {
      patience = loop.schedule(() -> loseHope(millis, loop), millis, MILLISECONDS);
    }
  }

  private void loseHope(long millis, EventLoop loop) {
    if (channel == null) {
      loseHopeAfter(Math.max(millis, 1), loop); // The other way would have got no further.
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
    if (failure != null) {
      exchange.connectionLost(failure);
    } else if (ready) {
      exchange.connectionReady();
    }
  }

  void release() {
    holder = null;
  }

<<<<<<< HEAD
  ChannelFuture write(HttpRequest request, boolean isWrite) {
||||||| 60528240 (Set the unreleased features and speed work aside)
  ChannelFuture write(FullHttpRequest request, boolean isWrite) {
=======
  ByteBufAllocator buffers() {
    return requireNonNull(channel).alloc();
  }

  ChannelFuture write(String method, ByteBuf request, boolean isWrite) {
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    used = true;
    asksForHead = method.equals("HEAD");
    Channel open = requireNonNull(channel);
<<<<<<< HEAD
    if (isWrite && HttpUtil.getContentLength(request, 0) > SEND_BUFFER_BYTES) {
||||||| 60528240 (Set the unreleased features and speed work aside)
    if (isWrite && request.content().readableBytes() > SEND_BUFFER_BYTES) {
=======
    if (isWrite && request.readableBytes() > SEND_BUFFER_BYTES) {
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
      open.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    }
    ChannelFuture written = open.writeAndFlush(request);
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

  void closeBy(RareTimers timers, long time) {
    closing = timers.at(time, this::close);
  }

  void close() {
    fail("the connection was closed");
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
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!(message instanceof ByteBuf bytes) || decodes) {
      super.channelRead(context, message);
      return;
    }
    HttpExchange exchange = holder;
    if (exchange == null || !ready) {
      bytes.release();
      close();
      return;
    }
    if (arriving == null && !asksForHead && exchange.isWritten()) {
      arriving = CommonReply.begin(bytes);
    }
    CommonReply reply = arriving;
    if (reply == null) {
      decodes = true;
      var decoder = new AnyReplyDecoder();
      context.pipeline().addBefore(context.name(), null, decoder);
      decoder.channelRead(context.pipeline().context(decoder), bytes);
      return;
    }
    boolean whole = reply.fill(bytes);
    bytes.release();
    if (whole) {
      arriving = null;
      exchange.received(reply);
    }
  }

  /** It has the connection from the first reply that is not a {@link CommonReply}. */
  private final class AnyReplyDecoder extends HttpResponseDecoder {
    AnyReplyDecoder() {
      super(LENIENT);
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage reply) {
      return asksForHead || super.isContentAlwaysEmpty(reply);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (holder == null || !ready) {
      // Such as a 408 before closing. It must not pass for the next request's reply.
      close();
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
<<<<<<< HEAD
      endPatience();
||||||| 60528240 (Set the unreleased features and speed work aside)
=======
      if (closing != null) {
        closing.cancel();
      }
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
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
