package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.MediaType;
import dev.forkline.worker.call.CallThreads;
import dev.forkline.worker.http.BodySink;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.RequestEnding;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** One HTTP request of a session, and the messages of its reply as they come. */
final class SessionRequest implements BodySink, AutoCloseable {
  private sealed interface Part {}

  private record MoreBytes() implements Part {}

  private record End(RequestEnding ending) implements Part {}

  private final Http http;
  private final Order order;
  private final SseReader events;
  private final Runnable onWriteTimedOut;
  private final BlockingQueue<Part> parts = new LinkedBlockingQueue<>();
  private final StreamBuffer unread = new StreamBuffer();
  private final Queue<byte[]> messages = new ArrayDeque<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private final CountDownLatch heard = new CountDownLatch(1);
  private volatile HttpHeaders headers = EmptyHttpHeaders.INSTANCE;
  private volatile int eventBytes;
  private @Nullable RequestEnding ending;

  private SessionRequest(Http http, Order order, SseReader events, Runnable onWriteTimedOut) {
    this.http = http;
    this.order = order;
    this.events = events;
    this.onWriteTimedOut = onWriteTimedOut;
  }

  /** A write's reply is still awaited after {@code onWriteTimedOut} has run. */
  static SessionRequest send(Http http, Order order, SseReader events, Runnable onWriteTimedOut) {
    var leg = new SessionRequest(http, order, events, onWriteTimedOut);
    events.reconnect();
    http.send(
        order,
        leg,
        ending -> {
          leg.parts.add(new End(ending));
          leg.heard.countDown();
        });
    return leg;
  }

  /** Waits for the next message. Null means that there are no more. */
  byte @Nullable [] next() throws InterruptedException {
    while (messages.isEmpty() && ending == null) {
      long left = order.dueAt() + WorkerState.LATE_REPLY_MILLIS - http.now();
      switch (parts.poll(left, MILLISECONDS)) {
        case null -> ending = left <= 0 ? new RequestEnding.TimedOut() : null;
        case MoreBytes() -> readEvents();
        case End(RequestEnding.TimedOut _) when order.write() && !order.sending().isWatched() ->
            onWriteTimedOut.run();
        case End(RequestEnding.Replied reply) when !reply.tooLarge() -> read(reply);
        case End(var other) -> ending = other;
      }
    }
    return messages.poll();
  }

  private void readEvents() {
    messages.addAll(events.read(unread.take()));
    eventBytes = events.heldBytes();
    if (events.hasOverflowed()) {
      ending = new RequestEnding.Replied(200, headers, new byte[0], true);
      close();
    }
  }

  /** It takes room before it lets a body grow large. */
  private void read(RequestEnding.Replied reply) throws InterruptedException {
    if (!Codings.of(reply.headers()).isEmpty() && !Codings.fit(reply, ByteBudget.SMALL_BYTES)) {
      var granted = new CountDownLatch(1);
      if (!order.room().take(Limits.MAX_OUTPUT_BYTES, granted::countDown)) {
        granted.await();
      }
      if (order.room().isUnwanted()) {
        ending = new RequestEnding.Broken("the reply is no longer wanted");
        return;
      }
    }
    ending = CallThreads.offTheCarrier(order.room(), () -> unpack(reply));
  }

  /** Servers also send a tool's own error under a status such as 400 or 404. */
  private RequestEnding unpack(RequestEnding.Replied reply) {
    try {
      byte[] body = Codings.decoded(reply, Limits.MAX_OUTPUT_BYTES);
      if (!reply.isSuccess()) {
        // A stray byte in an error's text must not hide whose error it is.
        body = new String(body, UTF_8).getBytes(UTF_8);
      }
      if (isStream(reply.headers())) {
        messages.addAll(events.read(body));
      } else {
        messages.add(body);
      }
      return reply;
    } catch (IOException e) {
      return new RequestEnding.Broken(String.valueOf(e.getMessage()));
    }
  }

  /** Waits this long at most for the reply to begin. */
  void awaitStart(long millis) throws InterruptedException {
    var _ = heard.await(millis, MILLISECONDS);
  }

  /** Those of a 2xx, and otherwise none. */
  HttpHeaders headers() {
    return headers;
  }

  boolean isStream() {
    return isStream(headers);
  }

  private static boolean isStream(HttpHeaders headers) {
    return MediaType.of(headers.get("Content-Type")).name().equals("text/event-stream");
  }

  /** The reply, if it has ended and is no 2xx. */
  RequestEnding.@Nullable Replied refusal() {
    return ending instanceof RequestEnding.Replied reply && !reply.isSuccess() ? reply : null;
  }

  /** Known once {@link #next} has given null. */
  RequestEnding ending() {
    return Objects.requireNonNull(ending);
  }

  @Override
  public boolean takes(HttpHeaders replied) {
    headers = replied;
    heard.countDown();
    return isStream() && Codings.of(replied).isEmpty();
  }

  @Override
  public int received(ByteBuf bytes) {
    int count = bytes.readableBytes();
    if (closed.isDone() || count == 0) {
      return 0;
    }
    int before = unread.add(bytes);
    if (before == 0) {
      parts.add(new MoreBytes());
    }
    return eventBytes + before + count;
  }

  @Override
  public boolean fallsBehind(Runnable caughtUp) {
    return unread.awaitIfFull(caughtUp);
  }

  @Override
  public CompletionStage<?> enough() {
    return closed;
  }

  @Override
  public void close() {
    closed.complete(true);
    var _ = unread.take();
  }
}
