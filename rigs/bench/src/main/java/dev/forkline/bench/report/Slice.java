package dev.forkline.bench.report;

import org.HdrHistogram.Histogram;

/**
 * The arrivals of a few seconds, in a form that can be added to other load generators'.
 *
 * @param from workload seconds since the first arrival, warm-up included
 * @param waits a compressed histogram of microseconds
 * @param slowestSubmission in seconds, with all its tries
 */
public record Slice(int from, byte[] waits, long workflows, long calls, double slowestSubmission) {
  public static final int SECONDS = 5;

  /** Adds workflows up, or slices. */
  static final class Sum {
    final Histogram waits = new Histogram(3);
    long workflows;
    long calls;
    double slowestSubmission;

    void add(Outcome outcome) {
      workflows++;
      calls += outcome.calls().size();
      if (!outcome.doubted()) {
        waits.recordValue(outcome.ended() - outcome.due());
      }
    }

    void add(Slice slice) {
      workflows += slice.workflows;
      calls += slice.calls;
      submitted(slice.slowestSubmission);
      waits.add(Histograms.unpack(slice.waits));
    }

    void submitted(double seconds) {
      slowestSubmission = Math.max(slowestSubmission, seconds);
    }

    Slice from(int second) {
      return new Slice(second, Histograms.pack(waits), workflows, calls, slowestSubmission);
    }
  }
}
