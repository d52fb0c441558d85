package dev.forkline.api.http;

import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import dev.forkline.coordinator.pools.Pools;
import dev.forkline.transport.PoolSocket;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.ssl.SslHandler;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.ext.web.RoutingContext;

/** Turns a request of a pool's worker into its link. Vert.x sees no more of that connection. */
record PoolLinkUpgrade(Pools pools, Dispatcher dispatcher) {
  private static final WebSocketDecoderConfig FRAMES =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(PoolSocket.MAX_WEBSOCKET_FRAME_BYTES)
          .build();

  void handle(RoutingContext routing) {
    HttpServerRequest request = routing.request();
    String hash = request.getHeader(PoolSocket.TOKEN_HEADER);
    String key = request.getHeader(HttpHeaderNames.SEC_WEBSOCKET_KEY);
    if (hash == null) {
      refuse(routing, 401, "Only a pool's worker can use this.");
    } else if (key == null
        || request.version() != HttpVersion.HTTP_1_1
        || !"websocket".equalsIgnoreCase(request.getHeader(HttpHeaderNames.UPGRADE))) {
      refuse(
          routing, 400, "This needs a WebSocket. Let the load balancer pass the Upgrade header.");
    } else {
      Channel channel =
          ((HttpServerConnection) request.connection()).channelHandlerContext().channel();
      switch (pools.admit(hash, channel)) {
        case Pools.Entry.Unknown() ->
            refuse(routing, 401, "This is no pool's token, or its pool has been deleted.");
        case Pools.Entry.NotNow(var why) -> refuse(routing, 503, why);
        case Pools.Entry.Admitted(var begin) -> {
          ConnectionWatch watch = ConnectionWatch.of(request);
          watch.begin();
          watch.limitSendBuffer();
          // Once the handlers that are reading this request have returned.
          channel.eventLoop().execute(() -> upgrade(channel, key, begin));
        }
      }
    }
  }

  private void refuse(RoutingContext routing, int status, String why) {
    dispatcher.refuse(routing, new ProblemException(status, why));
  }

  private static void upgrade(Channel channel, String key, Runnable begin) {
    if (!channel.isActive()) {
      return;
    }
    ChannelPipeline pipeline = channel.pipeline();
    for (ChannelHandler handler : pipeline.toMap().values()) {
      if (!(handler instanceof SslHandler)) {
        pipeline.remove(handler);
      }
    }
    pipeline.addLast(new HttpServerCodec());
    var request = new DefaultFullHttpRequest(HTTP_1_1, HttpMethod.GET, PoolSocket.PATH);
    request
        .headers()
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
        .set(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET)
        .set(HttpHeaderNames.SEC_WEBSOCKET_KEY, key);
    new WebSocketServerHandshaker13(PoolSocket.PATH, null, FRAMES)
        .handshake(channel, request)
        .addListener(
            answered -> {
              if (answered.isSuccess() && channel.isActive()) {
                begin.run();
              } else {
                channel.close();
              }
            });
  }
}
