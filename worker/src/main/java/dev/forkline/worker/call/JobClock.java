package dev.forkline.worker.call;

import dev.forkline.worker.http.ReplyRoom;
import java.util.function.LongSupplier;

/**
 * The time that one job's tool is known to have had. Like any time-out, it leaves out the worker's
 * own delays. But a job runs on during those, so they count once a poll has shown that.
 */
final class JobClock {
  private final LongSupplier worker;
  private final ReplyRoom room;
  private long delayAtStartMillis;
  private long countedMillis;

  JobClock(LongSupplier worker, ReplyRoom room) {
    this.worker = worker;
    this.room = room;
  }

  long now() {
    return worker.getAsLong() - delayMillis() + countedMillis;
  }

  /** All the worker's delays of this call so far, counted or not. */
  long delayMillis() {
    return room.waitedMillis();
  }

  /** That time on the clock of a request's time-out, which counts no delay. */
  long forRequest(long time) {
    return time - countedMillis;
  }

  void jobStarted() {
    delayAtStartMillis = delayMillis();
  }

  /** The job had not ended when the delays stood at this. */
  void jobOutlasted(long delayMillis) {
    countedMillis = Math.max(countedMillis, delayMillis - delayAtStartMillis);
  }

  /** A pause between requests is over, however late the worker was during it. */
  void pausedUntil(long time) {
    countedMillis += Math.max(0, time - now());
  }
}
