package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Reads bodies within their size and their time, and within one budget for the whole node. */
final class BodyReader {
  private static final byte[] NOTHING = {};

  private final AtomicLong room =
      new AtomicLong(Runtime.getRuntime().maxMemory() / 16 + ApiLimits.MAX_LARGE_BODY_BYTES);
  private final Duration patience;

  BodyReader(Duration patience) {
    this.patience = patience;
  }

  /** The body keeps its share of the budget until {@code answered} completes. */
  CompletableFuture<byte[]> read(
      HttpServerRequest request, int maxBytes, CompletableFuture<?> answered) {
    if (!request.method().equals(HttpMethod.PUT) && !request.method().equals(HttpMethod.POST)) {
      return CompletableFuture.completedFuture(NOTHING);
    }
    String declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (declared != null && Long.parseLong(declared) > maxBytes) {
      throw tooLarge(maxBytes);
    }
    if ("100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT))) {
      request.response().writeContinue();
    }
    var whole = new CompletableFuture<byte[]>();
    var parts = new ArrayList<Buffer>();
    var taken = new AtomicInteger();
    answered.whenComplete((_, _) -> room.addAndGet(taken.get()));
    request.handler(
        part -> {
          if (whole.isDone()) {
            return;
          }
          parts.add(part);
          long left = room.addAndGet(-part.length());
          if (taken.addAndGet(part.length()) > maxBytes) {
            whole.completeExceptionally(tooLarge(maxBytes));
          } else if (left < 0) {
            whole.completeExceptionally(
                new ProblemException(503, "This node is reading too many bodies. Ask again."));
          }
        });
    Vertx vertx = requireNonNull(Vertx.currentContext()).owner();
    long timer =
        vertx.setTimer(
            patience.toMillis(),
            _ ->
                whole.completeExceptionally(
                    new ProblemException(
                        408, "The body must arrive within " + patience.toSeconds() + "s.")));
    request.endHandler(_ -> whole.complete(join(parts)));
    request.exceptionHandler(
        _ -> whole.completeExceptionally(ProblemException.invalid("The body broke off.")));
    return whole.whenComplete(
        (_, _) -> {
          vertx.cancelTimer(timer);
          parts.clear();
        });
  }

  private static byte[] join(List<Buffer> parts) {
    byte[] bytes = new byte[parts.stream().mapToInt(Buffer::length).sum()];
    int at = 0;
    for (Buffer part : parts) {
      part.getBytes(bytes, at);
      at += part.length();
    }
    return bytes;
  }

  private static ProblemException tooLarge(int maxBytes) {
    return new ProblemException(
        413, "This request's body may have at most " + maxBytes + " bytes.");
  }
}
