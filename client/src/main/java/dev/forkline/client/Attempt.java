package dev.forkline.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One try at one node. An answer may take as long as it likes, while it keeps coming. */
final class Attempt {
  private static final long LOOK_EVERY_MILLIS = 150;

  /** A busy node can be late with its health, and a download is dear to begin again. */
  private static final Duration DOWNLOAD_GRACE = Duration.ofSeconds(5);

  private final Duration pause;
  private final @Nullable Path file;
  private final ByteArrayOutputStream text = new ByteArrayOutputStream();
  private volatile long deadline;
  private volatile long staysUntil = System.nanoTime();
  private volatile @Nullable IOException fileFailure;
  private @Nullable OutputStream saved;
  private boolean over;

  /**
   * @param first how long the answer may take to begin
   * @param pause how long it may then stand still
   * @param file takes the body of a 200, if it is given
   */
  Attempt(Duration first, Duration pause, @Nullable Path file) {
    this.pause = pause;
    this.file = file;
    deadline = System.nanoTime() + first.toNanos();
  }

  /**
   * @param hasStalled whether another node would do better
   * @throws UncheckedIOException if the file cannot be written
   */
  HttpResponse<byte[]> make(HttpClient http, HttpRequest request, BooleanSupplier hasStalled)
      throws ExecutionException, InterruptedException, TimeoutException {
    try (OutputStream out = file == null ? null : Files.newOutputStream(file)) {
      synchronized (this) {
        saved = out;
      }
      var answer = http.sendAsync(request, head -> collect(head.statusCode() == 200));
      try {
        return await(answer, hasStalled);
      } finally {
        synchronized (this) {
          over = true; // A late piece must not land in the next try's file.
        }
        answer.cancel(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("Cannot write " + file + ": " + e.getMessage(), e));
    }
  }

  /** The JDK's own time-out ends with the headers, and a node may stall after them. */
  private <T> T await(Future<T> answer, BooleanSupplier hasStalled)
      throws ExecutionException, InterruptedException, TimeoutException, IOException {
    while (true) {
      try {
        T whole = answer.get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
        checkFile();
        return whole;
      } catch (TimeoutException e) {
        checkFile();
        long now = System.nanoTime();
        if (now - deadline > 0 || (now - staysUntil > 0 && hasStalled.getAsBoolean())) {
          throw e;
        }
      }
    }
  }

  private void checkFile() throws IOException {
    IOException failure = fileFailure;
    if (failure != null) {
      throw failure;
    }
  }

  private BodySubscriber<byte[]> collect(boolean wanted) {
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(bytes -> take(bytes, wanted))),
        _ -> text.toByteArray());
  }

  private synchronized void take(byte[] piece, boolean wanted) {
    deadline = System.nanoTime() + pause.toNanos();
    if (saved == null || !wanted) {
      text.writeBytes(piece);
    } else if (!over && fileFailure == null) {
      staysUntil = System.nanoTime() + DOWNLOAD_GRACE.toNanos();
      try {
        saved.write(piece);
      } catch (IOException e) {
        fileFailure = e;
      }
    }
  }
}
