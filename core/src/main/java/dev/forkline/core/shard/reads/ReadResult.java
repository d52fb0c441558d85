package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Handover;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * How a read has ended: with an output, or with an error.
 *
 * @param attempt the one that ended it; null if the reply was to another call, or none was sent
 * @param awaitedAt when this workflow began to wait for that call
 * @param shared whether the output is the reply to another workflow's call
 */
record ReadResult(
    @Nullable Json output,
    @Nullable String error,
    @Nullable ReadAttempt attempt,
    long sentAt,
    long awaitedAt,
    long repliedAt,
    long tookMillis,
    boolean guessed,
    boolean shared) {

  static ReadResult of(ReadAttempt attempt, @Nullable Json output, @Nullable String error) {
    return new ReadResult(
        output,
        error,
        attempt,
        attempt.sentAt,
        attempt.sentAt,
        attempt.repliedAt,
        attempt.tookMillis,
        attempt.guessed,
        false);
  }

  ReadResult withoutOutput() {
    return new ReadResult(
        null, error, attempt, sentAt, awaitedAt, repliedAt, tookMillis, guessed, shared);
  }

  static ReadResult unsent(String error, long now) {
    return new ReadResult(null, error, null, now, now, now, 0, false, false);
  }

  /** The reply that a preparation in another shard got for the same request. */
  static ReadResult handedOver(Handover.Read read, long sentAt, long now) {
    long repliedAt = Math.min(now, sentAt + read.tookMillis());
    return new ReadResult(
        read.output(),
        null,
        null,
        sentAt,
        sentAt,
        repliedAt,
        read.tookMillis(),
        true,
        read.shared());
  }
}
