package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.WorkerId;

/** From a worker to a coordinator. */
public sealed interface Uplink {
  long HEARTBEAT_MILLIS = 500;

  /** A worker that has sent nothing for this long is down. */
  long SILENCE_MILLIS = 3 * HEARTBEAT_MILLIS;

  /**
   * A link's first message. It is repeated every {@link #HEARTBEAT_MILLIS}, and at once when the
   * worker starts to drain.
   *
   * @param clockMillis the worker's monotonic clock
   */
  record Heartbeat(long clockMillis, boolean draining, int openCalls) implements Uplink {}

  /** For the leader of {@code message.shard()}. */
  record Report(FromWorker message) implements Uplink {}

  /** Answers {@link Downlink.Check}, and only when that worker has certainly exited. */
  record Exited(WorkerId worker) implements Uplink {}
}
