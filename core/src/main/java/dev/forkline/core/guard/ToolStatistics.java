package dev.forkline.core.guard;

/**
 * One tool, as one node sees it. Counts are this node's, and totals run from its start.
 *
 * @param clusterOpen calls open on all nodes, as last heard
 * @param limit the whole cluster's, declared or found; 0 if there is none
 * @param confirmed calls that were sent with no guess under them
 * @param speculative guessed and hedged calls that were sent
 * @param wasted those of them that were not needed
 * @param refused bids that were turned down; a call can bid many times
 * @param throttled calls that got a 429
 * @param waste wasted calls for each needed one, over the last half minute or so
 * @param throttle why a guess was refused, if one was within the last few seconds
 */
public record ToolStatistics(
    ToolId tool,
    int open,
    int queued,
    int clusterOpen,
    int limit,
    boolean limitDeclared,
    long confirmed,
    long speculative,
    long wasted,
    long refused,
    long throttled,
    double waste,
    Throttle throttle) {}
