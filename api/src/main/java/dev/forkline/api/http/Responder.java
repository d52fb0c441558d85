package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one request's answer, on its connection's own thread. */
final class Responder {
  static final String JSON = "application/json";

  /** About what the request itself was counted for. */
  private static final int MAX_UNCOUNTED_BYTES = 4 << 10;

  private static final Buffer NOTHING = Buffer.buffer();
  private static final Logger LOG = LoggerFactory.getLogger(Responder.class);
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final Context context = requireNonNull(Vertx.currentContext());
  private final Thread loop = Thread.currentThread();
  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final ConnectionWatch watch;
  private final WaitingRequests parking;
  private final LongSupplier busySeconds;
  private final Duration idle;
  private final AtomicReference<@Nullable CompletableFuture<?>> wait = new AtomicReference<>();
  private volatile boolean gone;

  /** The end of a stream must not overtake its parts. */
  private volatile boolean streaming;

  /** Whether it has sent only part of a text. */
  private volatile boolean midway;

  private boolean ended;

  Responder(
      HttpServerRequest request, WaitingRequests parking, LongSupplier busySeconds, Duration idle) {
    this.request = request;
    this.busySeconds = busySeconds;
    this.parking = parking;
    this.idle = idle;
    response = request.response();
    response
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .putHeader("x-content-type-options", "nosniff");
    response.closeHandler(_ -> abandon());
    response.exceptionHandler(_ -> abandon());
    watch = ConnectionWatch.of(request);
    watch.begin();
  }

  <T> CompletableFuture<T> park(CompletableFuture<T> next) {
    wait.set(parking.add(next, streaming));
    // Its result is a whole reply, and a stream that is cut off can linger.
    next.whenComplete((_, _) -> wait.compareAndSet(next, null));
    if (gone) {
      next.cancel(false);
    }
    return next;
  }

  /**
   * Completes if the client is still there. One that gave up on a paused node has hung up, which
   * lies in the socket right behind its request.
   */
  CompletableFuture<Boolean> whileAwaited() {
    var awaited = new CompletableFuture<Boolean>();
    watch.afterNextRead(
        open ->
            context.runOnContext(
                _ -> {
                  if (open && !gone) {
                    awaited.complete(true);
                  } else {
                    awaited.cancel(false);
                  }
                }));
    return awaited;
  }

  private void abandon() {
    gone = true;
    CompletableFuture<?> open = wait.get();
    if (open != null && !open.isDone()) {
      open.cancel(false);
    }
  }

  /**
   * Adds a text, with its gaps filled, to an answer of unknown length.
   *
   * @param admission throws if the client may have no further part
   */
  CompletableFuture<ApiAnswer> stream(
      int status,
      String type,
      Deque<AnswerText.Stretch> text,
      PieceSource source,
      Runnable admission) {
    Runnable giveBack = holdWhileQueued(text.stream().mapToLong(it -> it.text().length()).sum());
    if (giveBack == null) {
      return CompletableFuture.failedFuture(new CancellationException());
    }
    if (text.size() > 1) {
      context.runOnContext(
          _ -> {
            if (!gone) {
              watch.limitSendBuffer();
            }
          });
    }
    midway = true;
    return AnswerPump.send(
            text,
            source,
            part ->
                CompletableFuture.runAsync(admission, Runnable::run)
                    .thenCompose(_ -> stream(status, type, part)))
        .whenComplete((_, _) -> giveBack.run())
        .thenApply(
            end -> {
              midway = false;
              return end;
            });
  }

  /**
   * Adds to an answer of unknown length. It is cancelled if the client does not take it in time.
   */
  CompletableFuture<?> stream(int status, String type, Buffer part) {
    streaming = true;
    var taken = new CompletableFuture<Boolean>();
    context.runOnContext(
        _ -> {
          if (gone) {
            taken.cancel(false);
            return;
          }
          if (!response.headWritten()) {
            response
                .setStatusCode(status)
                .setChunked(true)
                .putHeader(HttpHeaders.CONTENT_TYPE, type);
          }
          counted(request, response.write(part), part)
              .timeout(idle.toMillis(), TimeUnit.MILLISECONDS)
              .onComplete(_ -> taken.complete(true), _ -> taken.cancel(false));
        });
    return taken;
  }

  /** Answers, from any thread, and then tells {@code done} the status. */
  void finish(@Nullable ApiAnswer answer, @Nullable Throwable failure, IntConsumer done) {
    Runnable giveBack =
        holdWhileQueued(
            answer instanceof ApiAnswer.Rendered text && !isOnLoop() ? text.bytes() : 0);
    if (giveBack == null) {
      return;
    }
    onLoop(
        () -> {
          giveBack.run();
          if (ended) {
            return;
          }
          ended = true;
          watch.end();
          if (gone) {
            return;
          }
          if (response.headWritten()) {
            endStream(failure == null);
          } else if (failure != null) {
            refuse(request, failure, busySeconds);
          } else {
            write(requireNonNull(answer));
          }
          done.accept(response.getStatusCode());
        });
  }

  /**
   * Counts a text until its connection's thread takes it, since many can be made faster than they
   * are sent. Returns what gives it back, or null if the text can only be dropped.
   */
  private @Nullable Runnable holdWhileQueued(long bytes) {
    if (bytes <= MAX_UNCOUNTED_BYTES) {
      return () -> {};
    }
    Runnable giveBack = watch.account().hold(bytes);
    return watch.account().isClosed() ? null : giveBack;
  }

  /** Runs after whatever has been given to the connection's thread so far. */
  void later(Runnable task) {
    context.runOnContext(_ -> task.run());
  }

  private boolean isOnLoop() {
    return Thread.currentThread().equals(loop);
  }

  /** Answers given while their connection is being read leave in one write. */
  private void onLoop(Runnable task) {
    if (isOnLoop() && !streaming) {
      task.run();
    } else {
      context.runOnContext(_ -> task.run());
    }
  }

  /** Runs last before the headers leave, since Vert.x has by then promised to keep alive. */
  void finishHeaders() {
    if (endsWithItsConnection()) {
      response.headers().set(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
    }
  }

  /** HTTP/1.0 has no chunks. */
  private boolean endsWithItsConnection() {
    return streaming && request.version() == HttpVersion.HTTP_1_0;
  }

  private void endStream(boolean whole) {
    // Events have a last one of their own. A file that is cut short must not look complete.
    boolean events = ServerEvent.TYPE.equals(response.headers().get(HttpHeaders.CONTENT_TYPE));
    if (whole || (events && !midway)) {
      Future<Void> sent = counted(request, response.end(), NOTHING);
      if (endsWithItsConnection()) {
        sent.onComplete(_ -> request.connection().close());
      }
    } else {
      response.reset();
    }
  }

  private void write(ApiAnswer answer) {
    switch (answer) {
      case ApiAnswer.Document(var status, var view) ->
          end(request, status, JSON, ApiJson.render(view));
      case ApiAnswer.Rendered text -> end(request, text.status(), JSON, text.take());
      case ApiAnswer.Content(var type, var bytes) -> {
        response
            .putHeader("content-security-policy", POLICY)
            .putHeader("referrer-policy", "no-referrer");
        end(request, 200, type, AnswerText.wrap(bytes));
      }
      case ApiAnswer.Empty() -> counted(request, response.setStatusCode(204).end(), NOTHING);
    }
  }

  static void refuse(HttpServerRequest request, Throwable failure) {
    refuse(request, failure, () -> 1);
  }

  private static void refuse(
      HttpServerRequest request, Throwable failure, LongSupplier busySeconds) {
    HttpServerResponse response = request.response();
    ProblemException problem = ProblemException.behind(failure);
    if (problem == null) {
      LOG.error("A request met a bug. The node goes on; please report this.", failure);
      problem = new ProblemException(500, "Forkline met a bug. This node's log has the details.");
    }
    switch (problem.status()) {
      case 401 -> response.putHeader("www-authenticate", "Bearer");
      case 429 ->
          response.putHeader(HttpHeaders.RETRY_AFTER, Long.toString(busySeconds.getAsLong()));
      case 503 -> response.putHeader(HttpHeaders.RETRY_AFTER, "1");
      default -> {}
    }
    end(request, problem.status(), "application/problem+json", ApiJson.render(problem.document()));
  }

  private static void end(HttpServerRequest request, int status, String type, Buffer text) {
    var response = request.response().setStatusCode(status);
    counted(request, response.putHeader(HttpHeaders.CONTENT_TYPE, type).end(text), text);
  }

  /** Every write goes through here, so that nothing waits for a client uncounted. */
  private static Future<Void> counted(HttpServerRequest request, Future<Void> sent, Buffer text) {
    ConnectionWatch.of(request).holdUntil(sent, text.length() + OpenRequests.textBytes(request));
    return sent;
  }
}
