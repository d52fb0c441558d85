package dev.forkline.core.guard;

import dev.forkline.runbook.tool.Tool;

/** What a tool declares. A limit of 0 is not declared. */
public record Quota(int concurrency, double rate, int burst, long timeoutMillis) {
  /** Stands for no limit, and leaves room to add up many of them. */
  static final int UNLIMITED = 1 << 22;

  /** Covers a call's way to its worker, and the clocks of two nodes. */
  private static final long GRACE_MILLIS = 2_000;

  private static final long SERVER_TIMEOUT_MILLIS = 3_600_000;

  public static Quota of(Tool tool) {
    int concurrency = Math.min(tool.maxConcurrency(), UNLIMITED - 1);
    return new Quota(concurrency, tool.maxRate(), tool.maxBurst(), tool.timeoutMillis());
  }

  /** That of a server, with 0 for no limit. Its calls' own time-outs are not known here. */
  static Quota ofServer(int concurrency) {
    return new Quota(Math.min(concurrency, UNLIMITED - 1), 0, 0, SERVER_TIMEOUT_MILLIS);
  }

  /** Whether the nodes must share something out. If not, they never speak of the tool. */
  boolean isDeclared() {
    return concurrency > 0 || rate > 0;
  }

  /**
   * Whether a guess that finds no place, with so few calls open, has only come to the wrong node.
   */
  boolean isRoomy(int open) {
    return concurrency > 0 && 2 * open <= concurrency;
  }

  /** Whether a token that is lost would hold up a call for over a second. */
  boolean hasRareTokens() {
    return rate > 0 && rate < 1;
  }

  /** It must have a rate. */
  long millisToEarn(double tokens) {
    return (long) (tokens * 1_000 / rate);
  }

  /** The stricter of each limit. */
  Quota and(Quota other) {
    Quota slower = rate == 0 || (other.rate > 0 && other.rate < rate) ? other : this;
    Quota narrower =
        concurrency == 0 || (other.concurrency > 0 && other.concurrency < concurrency)
            ? other
            : this;
    return new Quota(
        narrower.concurrency,
        slower.rate,
        slower.burst,
        Math.max(timeoutMillis, other.timeoutMillis));
  }

  /** If calls usually take longer than this, a little more load makes some of them time out. */
  long nearTimeoutMillis() {
    return timeoutMillis / 3;
  }

  /** When a call that was let through at {@code startedAt} no longer counts, answered or not. */
  long overAt(long startedAt) {
    return startedAt + timeoutMillis + GRACE_MILLIS;
  }
}
