package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.MemoryShare;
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

/** Reads bodies within their size and their time, and within one budget for the whole node. */
final class BodyReader {
  static final byte[] NOTHING = {};

  private static final int MIN_PART_BYTES = 1 << 10;

  private final MemoryShare memory;
  private final Duration patience;

  BodyReader(MemoryShare memory, Duration patience) {
    this.memory = memory;
    this.patience = patience;
  }

  /** What one request holds of the budget. */
  final class Share {
    private final AtomicInteger taken = new AtomicInteger();
    private final int maxBytes;

    private Share(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    void take(int bytes) {
      memory.add(bytes);
      if (taken.addAndGet(bytes) > maxBytes) {
        throw tooLarge(maxBytes);
      }
      if (memory.freeBytes() < 0) {
        throw new ProblemException(503, "This node is reading too many bodies. Ask again.");
      }
    }

    int bytes() {
      return taken.get();
    }

    void giveBack() {
      memory.add(-taken.getAndSet(0));
    }
  }

  Upload upload(HttpServerRequest request, int maxBytes, CompletableFuture<?> answered) {
    var upload = new Upload(request, new Share(maxBytes), patience);
    answered.whenComplete((_, _) -> upload.abandon());
    invite(request);
    return upload;
  }

  /** The body keeps its share of the budget until {@code answered} completes. */
  CompletableFuture<byte[]> read(
      HttpServerRequest request, int maxBytes, CompletableFuture<?> answered) {
    String declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
    if (request.method().equals(HttpMethod.GET)
        && declared == null
        && !request.headers().contains(HttpHeaders.TRANSFER_ENCODING)) {
      return CompletableFuture.completedFuture(NOTHING);
    }
    if (declared != null && Long.parseLong(declared) > maxBytes) {
      throw tooLarge(maxBytes);
    }
    invite(request);
    var whole = new CompletableFuture<byte[]>();
    var parts = new ArrayList<Buffer>();
    var share = new Share(maxBytes);
    answered.whenComplete((_, _) -> share.giveBack());
    InputMeter input = ConnectionWatch.of(request).input();
    request.handler(
        part -> {
          input.settle();
          if (whole.isDone()) {
            return;
          }
          // A client can send a byte at a time, and each part costs a hundred.
          if (part.length() >= MIN_PART_BYTES) {
            parts.add(part);
          } else if (!parts.isEmpty() && parts.getLast().length() < MIN_PART_BYTES) {
            parts.getLast().appendBuffer(part);
          } else {
            parts.add(Buffer.buffer(part.length()).appendBuffer(part));
          }
          try {
            share.take(part.length());
          } catch (ProblemException refusal) {
            whole.completeExceptionally(refusal);
          }
        });
    Vertx vertx = requireNonNull(Vertx.currentContext()).owner();
    long timer =
        vertx.setTimer(patience.toMillis(), _ -> whole.completeExceptionally(late(patience)));
    request.endHandler(_ -> whole.complete(join(parts)));
    request.exceptionHandler(_ -> whole.completeExceptionally(brokeOff()));
    return whole.whenComplete(
        (_, _) -> {
          vertx.cancelTimer(timer);
          parts.clear();
        });
  }

  private static void invite(HttpServerRequest request) {
    if ("100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT))) {
      request.response().writeContinue();
    }
  }

  static ProblemException late(Duration patience) {
    return new ProblemException(408, "The body must arrive within " + patience.toSeconds() + "s.");
  }

  static ProblemException brokeOff() {
    return ProblemException.invalid("The body broke off.");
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
