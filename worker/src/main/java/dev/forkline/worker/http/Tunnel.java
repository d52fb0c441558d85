package dev.forkline.worker.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.proxy.HttpProxyHandler.HttpProxyConnectException;
import io.netty.handler.proxy.ProxyHandler;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * Asks a proxy for a tunnel. Netty's own handler takes only a 200 whose lines end in CRLF, where
 * HTTP allows any 2xx, and bare line feeds.
 */
public final class Tunnel extends ProxyHandler {
  private final Proxies.Proxy proxy;
  private final HttpRequestEncoder encoder = new HttpRequestEncoder();
  private final HttpResponseDecoder decoder =
      new HttpResponseDecoder(new HttpDecoderConfig().setStrictLineParsing(false)) {
        @Override
        protected boolean isContentAlwaysEmpty(HttpMessage answer) {
          return true; // A success has no body, whatever it says, and a refusal's is not read.
        }
      };
  private boolean granted;

  /** {@code address} is one of that proxy's. */
  public Tunnel(Proxies.Proxy proxy, SocketAddress address) {
    super(address);
    this.proxy = proxy;
  }

  @Override
  public String protocol() {
    return "http";
  }

  @Override
  public String authScheme() {
    return proxy.authorization() == null ? "none" : "basic";
  }

  @Override
  protected void addCodec(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, encoder);
    context.pipeline().addBefore(context.name(), null, decoder);
  }

  @Override
  protected void removeEncoder(ChannelHandlerContext context) {
    context.pipeline().remove(encoder);
  }

  @Override
  protected void removeDecoder(ChannelHandlerContext context) {
    context.pipeline().remove(decoder);
  }

  @Override
  protected Object newInitialMessage(ChannelHandlerContext context) {
    InetSocketAddress end = destinationAddress();
    String authority = HttpUtil.formatHostnameForHttp(end) + ":" + end.getPort();
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.CONNECT, authority);
    request.headers().set("Host", authority);
    proxy.authorize(request.headers());
    return request;
  }

  @Override
  protected boolean handleResponse(ChannelHandlerContext context, Object part)
      throws HttpProxyConnectException {
    if (part instanceof HttpResponse answer) {
      if (answer.decoderResult().isFailure() || answer.status().code() >= 300) {
        throw new HttpProxyConnectException(
            exceptionMessage("status: " + answer.status()), answer.headers());
      }
      granted = answer.status().code() >= 200;
    }
    return granted && part instanceof LastHttpContent;
  }
}
