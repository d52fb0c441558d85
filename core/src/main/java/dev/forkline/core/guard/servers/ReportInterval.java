package dev.forkline.core.guard.servers;

/** How often a node reports on a server that it is calling. */
final class ReportInterval {
  /** The least pause, after a failure or when a guess waits for a view. */
  static final long URGENT_MILLIS = 5;

  static final long BUSY_MILLIS = 100;

  /** While calls are open and nothing changes. No guess starts on a view that is older. */
  static final long QUIET_MILLIS = 500;

  /** A node that says nothing for this long is taken to have no call open. */
  static final long SILENT_MILLIS = 3_000;

  private ReportInterval() {}
}
