package dev.forkline.core.speculation;

/**
 * The means that a planner may use. A node uses {@link #ALL}; the lab takes one away at a time, to
 * measure what it is worth.
 *
 * @param width how many guesses it follows for each output
 * @param hedges whether it makes a second attempt at a slow read that the workflow will wait for
 * @param delays whether it holds a call back while waiting makes it surer at little cost
 */
public record Tactics(int width, boolean hedges, boolean delays) {
  public static final Tactics ALL = new Tactics(4, true, true);
}
