package dev.forkline.api.http;

import dev.forkline.core.state.ValuePiece;
import dev.forkline.runbook.Json;
import io.vertx.core.buffer.Buffer;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends an {@link AnswerText}. It fetches the next piece of a value only when the client has taken
 * the last, so a slow client costs one piece of memory, on this node alone.
 */
final class AnswerPump {
  private final Deque<AnswerText.Stretch> stretches;
  private final PieceSource source;
  private final Function<Buffer, CompletableFuture<?>> client;
  private final CompletableFuture<ApiAnswer> done = new CompletableFuture<>();
  private @Nullable Json value;
  private int piece;

  private AnswerPump(
      Deque<AnswerText.Stretch> stretches,
      PieceSource source,
      Function<Buffer, CompletableFuture<?>> client) {
    this.stretches = stretches;
    this.source = source;
    this.client = client;
  }

  /** Completes once the client has taken all of it. */
  static CompletableFuture<ApiAnswer> send(
      Deque<AnswerText.Stretch> stretches,
      PieceSource source,
      Function<Buffer, CompletableFuture<?>> client) {
    var pump = new AnswerPump(stretches, source, client);
    pump.proceed();
    return pump.done;
  }

  private void proceed() {
    CompletableFuture<?> taken;
    if (value != null && piece < ValuePiece.countOf(value)) {
      taken =
          source.fetch(value, piece++).thenCompose(bytes -> client.apply(AnswerText.wrap(bytes)));
    } else if (!stretches.isEmpty()) {
      AnswerText.Stretch next = stretches.remove();
      value = next.gap();
      piece = 0;
      taken = client.apply(next.text());
    } else {
      done.complete(ApiAnswer.NO_CONTENT);
      return;
    }
    taken.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            proceed();
          } else {
            done.completeExceptionally(failure);
          }
        });
  }
}
