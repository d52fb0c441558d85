package dev.forkline.worker.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import dev.forkline.transport.PoolSocket;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the API for a WebSocket, and says why there is none. */
final class LinkRequest extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final int MAX_ANSWER_BYTES = 64 << 10;
  private static final int MAX_QUOTED_CHARS = 300;

  private final WebSocketClientHandshaker handshaker;
  private final Consumer<Channel> onUpgraded;
  private String trouble = "it closed the connection, or did not answer in time";
  private boolean tokenRefused;

  LinkRequest(URI api, String tokenHash, Consumer<Channel> onUpgraded) {
    this.onUpgraded = onUpgraded;
    var headers =
        new DefaultHttpHeaders()
            .set(HttpHeaderNames.HOST, api.getRawAuthority())
            .set(PoolSocket.TOKEN_HEADER, tokenHash);
    handshaker =
        WebSocketClientHandshakerFactory.newHandshaker(
            URI.create("ws://api" + api.getRawPath() + PoolSocket.PATH),
            WebSocketVersion.V13,
            null,
            /* allowExtensions= */ false,
            headers,
            PoolSocket.MAX_WEBSOCKET_FRAME_BYTES,
            /* performMasking= */ true,
            /* allowMaskMismatch= */ false,
            /* forceCloseTimeoutMillis= */ -1,
            /* absoluteUpgradeUrl= */ false,
            /* generateOriginHeader= */ false);
  }

  void addTo(ChannelPipeline pipeline) {
    pipeline.addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_ANSWER_BYTES), this);
  }

  /** Null once it has its WebSocket. */
  @Nullable String trouble() {
    return handshaker.isHandshakeComplete() ? null : trouble;
  }

  boolean wasTokenRefused() {
    return tokenRefused;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    handshaker.handshake(context.channel());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse answer) {
    if (answer.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS)) {
      handshaker.finishHandshake(context.channel(), answer);
      context.pipeline().remove(this);
      onUpgraded.accept(context.channel());
      return;
    }
    String said = answer.content().toString(UTF_8).replaceAll("[\\p{Cc}\\s]+", " ");
    trouble =
        "HTTP " + answer.status().code() + " " + Ascii.truncate(said, MAX_QUOTED_CHARS, "...");
    tokenRefused = answer.status().equals(HttpResponseStatus.UNAUTHORIZED);
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
    context.close();
  }

  void fail(Throwable cause) {
    String why = Throwables.getRootCause(cause).getMessage();
    if (why != null) {
      boolean untrusted =
          Throwables.getCausalChain(cause).stream()
              .anyMatch(CertificateException.class::isInstance);
      trouble = untrusted ? why + "; \"tls: {ca: FILE}\" names a private authority" : why;
    }
  }
}
