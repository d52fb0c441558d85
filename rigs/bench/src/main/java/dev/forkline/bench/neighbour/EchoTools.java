package dev.forkline.bench.neighbour;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.json.Json;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * One namespace's tools, on a thread of their own. Each answers {@code {"tag", "result"}}: the tag
 * of its arguments, and as many {@link Series} as its address asks for.
 */
final class EchoTools implements AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;

  private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  private final LongAdder calls = new LongAdder();
  private final LongAdder repeatedWrites = new LongAdder();
  private final Set<String> keys = ConcurrentHashMap.newKeySet();
  private final int port;

  EchoTools() {
    port =
        vertx
            .createHttpServer(new HttpServerOptions().setAcceptBacklog(8192))
            .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
            .requestHandler(request -> request.body().onSuccess(body -> take(request, body)))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }

  String url(int status, int replyBytes, int millis) {
    Series.of(replyBytes); // Made now, and not while a call waits.
    return "http://127.0.0.1:" + port + "/" + status + "/" + replyBytes + "/" + millis;
  }

  long calls() {
    return calls.sum();
  }

  /** No tool here says that it deduplicates, so each is a broken promise. */
  long repeatedWrites() {
    return repeatedWrites.sum();
  }

  private void take(HttpServerRequest request, Buffer body) {
    calls.increment();
    var key = request.getHeader("Idempotency-Key");
    if (key != null && !keys.add(key)) {
      repeatedWrites.increment();
    }
    var path = request.uri().split("/", -1);
    byte[] series = Series.of(Integer.parseInt(path[2])).json();
    var head = "{\"tag\":" + Json.encode(body.toJsonObject().getString("tag")) + ",\"result\":";
    vertx.setTimer(
        Integer.parseInt(path[3]),
        _ -> {
          var response =
              request
                  .response()
                  .setStatusCode(Integer.parseInt(path[1]))
                  .putHeader("Content-Type", "application/json")
                  .putHeader("Content-Length", "" + (head.length() + series.length + 1));
          send(response, Buffer.buffer(head), series, 0);
        });
  }

  /** A chunk at a time, so that a caller who does not read costs this process nothing. */
  private void send(HttpServerResponse response, Buffer chunk, byte[] series, int from) {
    int length = Math.min(CHUNK_BYTES, series.length - from);
    chunk.appendBytes(series, from, length);
    if (from + length == series.length) {
      response.end(chunk.appendString("}"));
    } else {
      response
          .write(chunk)
          .onSuccess(
              _ -> vertx.runOnContext(_ -> send(response, Buffer.buffer(), series, from + length)));
    }
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
