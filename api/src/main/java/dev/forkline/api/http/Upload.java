package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * A body of any length, which its handler reads as it arrives. Reading blocks, and the client is
 * held back while the handler does something else.
 */
public final class Upload extends InputStream {
  private static final Buffer END = Buffer.buffer();

  private final Context context = requireNonNull(Vertx.currentContext());
  private final HttpServerRequest request;
  private final BodyReader.Share share;
  private final Duration patience;
  private volatile CompletableFuture<Buffer> next = new CompletableFuture<>();
  private Buffer part = Buffer.buffer();
  private boolean keeping = true;
  private int at;
  private long waitedNanos;

  Upload(HttpServerRequest request, BodyReader.Share share, Duration patience) {
    this.request = request;
    this.share = share;
    this.patience = patience;
    request.pause();
    InputMeter input = ConnectionWatch.of(request).input();
    request.handler(
        arrived -> {
          input.settle();
          next.complete(arrived);
        });
    request.endHandler(_ -> next.complete(END));
    request.exceptionHandler(_ -> next.completeExceptionally(BodyReader.brokeOff()));
  }

  /** The bytes read since {@link #forget}. The route's limit and the node's budget count these. */
  public long heldBytes() {
    return share.bytes();
  }

  /** Counts memory that the handler holds beyond the text. */
  public void hold(int bytes) {
    share.take(bytes);
  }

  /** Says whether the handler keeps what it reads from now on. At first it does. */
  public void keep(boolean kept) {
    keeping = kept;
  }

  /** Says that nothing read so far is held any more. */
  public void forget() {
    share.giveBack();
  }

  @Override
  public int read() {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int from, int length) {
    int count = readUncounted(into, from, length);
    if (keeping && count > 0) {
      share.take(count);
    }
    return count;
  }

  /** For bytes that are thrown away at once. */
  @SuppressWarnings("ReferenceEquality") // Any other empty part is not the end.
  public int readUncounted(byte[] into, int from, int length) {
    while (at == part.length()) {
      if (part == END) {
        return -1;
      }
      part = fetch();
      at = 0;
    }
    int count = Math.min(length, part.length() - at);
    part.getBytes(at, at + count, into, from);
    at += count;
    return count;
  }

  /** Only the time spent waiting for the client counts against it. */
  private Buffer fetch() {
    long from = System.nanoTime();
    CompletableFuture<Buffer> wanted = next;
    context.runOnContext(_ -> request.fetch(1));
    try {
      return wanted.orTimeout(patience.toNanos() - waitedNanos, TimeUnit.NANOSECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ProblemException broken ? broken : BodyReader.late(patience);
    } finally {
      next = new CompletableFuture<>();
      waitedNanos += System.nanoTime() - from;
    }
  }

  /** Lets whatever is left of the body flow away. */
  void abandon() {
    forget();
    context.runOnContext(
        _ -> {
          if (!request.isEnded()) {
            request.resume();
          }
        });
  }
}
