package dev.forkline.core.worker;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a worker to a coordinator. */
public sealed interface Uplink {
  long HEARTBEAT_MILLIS = 500;

  /** A worker that has sent nothing for this long is down. */
  long SILENCE_MILLIS = 3 * HEARTBEAT_MILLIS;

  /** A pool's worker beats only this often while it has no call, since most have none. */
  long IDLE_HEARTBEAT_MILLIS = 2_000;

  /** Either end of a pool's link closes it when a beat is this late. It may cross the internet. */
  long POOL_SILENCE_MILLIS = 2_500;

  /** Without what a link of this format cannot carry. */
  default Uplink inFormat(int format) {
    return format < Formats.SIXTH && this instanceof Report(var message)
        ? new Report(message.inFifthFormat())
        : this;
  }

  /**
   * A link's first message. It is repeated every {@link #HEARTBEAT_MILLIS}, and at once when the
   * worker starts to drain.
   *
   * @param clockMillis the worker's monotonic clock
   * @param strain how full it is: at 1, further calls are better given to another worker
   * @param wallMillis its time of day, which only settles a tie between two coordinators' clocks
   */
  record Heartbeat(
      long clockMillis,
      boolean draining,
      int openCalls,
      @Since(Formats.SECOND) @Nullable Float strain,
      @Since(Formats.THIRD) @Nullable Long wallMillis)
      implements Uplink {
    public Heartbeat(long clockMillis, boolean draining, int openCalls, @Nullable Float strain) {
      this(clockMillis, draining, openCalls, strain, null);
    }
  }

  /** For the leader of {@code message.shard()}. */
  record Report(FromWorker message) implements Uplink {}

  /** Answers {@link Downlink.Check}, and only when that worker has certainly exited. */
  record Exited(WorkerId worker) implements Uplink {}

  /**
   * Asks whether a read that takes many requests may go on. Only a {@link Downlink.Barred} answers.
   */
  @Since(Formats.THIRD)
  record Calling(String namespace, Json tool) implements Uplink {}

  /**
   * Precedes each attempt at a write with a secret in its bytes. Its leader logs it, so that
   * another worker can tell whether a resend is the same. It must never be shown.
   *
   * @param digest of the request, under one of the {@link Downlink.DigestKeys}
   */
  @Since(Formats.THIRD)
  record Fingerprint(CallId original, String digest) implements Uplink {
    @Override
    public String toString() {
      return "the fingerprint of " + original;
    }
  }

  /** From a worker of the third format that links: those that may yet be resent, newest first. */
  @Since(Formats.THIRD)
  record EarlierFingerprints(List<Fingerprint> fingerprints) implements Uplink {}

  /**
   * From a worker that dials only some coordinators: before its first heartbeat, and at each
   * change.
   *
   * @param home whether it wants new calls from this one
   * @param shards those whose leaders must be able to reach it
   */
  @Since(Formats.SIXTH)
  record Ties(boolean home, ShardSet shards) implements Uplink {}

  /** Answers a {@link Downlink.Ping} at once. */
  @Since(Formats.SIXTH)
  record Pong(long sentAt) implements Uplink {}
}
