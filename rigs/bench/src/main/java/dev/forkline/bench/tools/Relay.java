package dev.forkline.bench.tools;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.tools.RelayLink.Answered;
import dev.forkline.bench.tools.RelayLink.Asked;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a tool server on a worker's machine. It holds the calls' sockets and pads their
 * replies, so that neither crosses the network. The server still decides and records every call, on
 * its own clock, so the audit is as strict as without a relay.
 */
final class Relay extends VerticleBase {
  private static final ToolReply CUT_OFF = ToolReply.refusal(CallRecord.LOST, "");

  private final URI server;
  private final int port;
  private final Map<Long, HttpServerResponse> open = new HashMap<>();
  private @Nullable WebSocketClient client;
  private @Nullable HttpServer listener;
  private @Nullable Future<RelayLink<Asked>> link;
  private long calls;

  Relay(URI server, int port) {
    this.server = server;
    this.port = port;
  }

  @Override
  public Future<?> start() {
    client =
        vertx.createWebSocketClient(
            new WebSocketClientOptions().setMaxMessageSize(RelayLink.MAX_MESSAGE_BYTES));
    listener =
        vertx
            .createHttpServer(new HttpServerOptions().setAcceptBacklog(8192))
            .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
            .requestHandler(
                request ->
                    request
                        .body()
                        .onSuccess(
                            body ->
                                pass(
                                    ToolRequest.of(request, body.getBytes()), request.response())));
    return listener.listen(port, "127.0.0.1");
  }

  String url() {
    return "http://127.0.0.1:" + requireNonNull(listener).actualPort();
  }

  private void pass(ToolRequest request, HttpServerResponse response) {
    long id = ++calls;
    open.put(id, response);
    if (link == null || link.failed()) {
      link = connect();
    }
    link.onSuccess(it -> it.send(new Asked(id, request)))
        .onFailure(e -> answer(id, ToolReply.refusal(503, "no tool server: " + e.getMessage())));
  }

  private Future<RelayLink<Asked>> connect() {
    return requireNonNull(client)
        .connect(server.getPort(), server.getHost(), RelayLink.PATH)
        .map(
            socket -> {
              socket.binaryMessageHandler(
                  message -> {
                    for (var each : Documents.read(message.getBytes(), Answered[].class)) {
                      answer(each.id(), each.reply());
                    }
                  });
              socket.closeHandler(
                  _ -> {
                    link = null;
                    open.values().forEach(CUT_OFF::sendTo);
                    open.clear();
                  });
              return new RelayLink<>(vertx, socket);
            });
  }

  private void answer(long id, ToolReply reply) {
    var response = open.remove(id);
    if (response != null) {
      reply.sendTo(response);
    }
  }
}
