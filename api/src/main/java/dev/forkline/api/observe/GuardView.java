package dev.forkline.api.observe;

import dev.forkline.core.guard.Throttle;
import dev.forkline.core.guard.ToolStatistics;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinators' guards together know of one tool.
 *
 * @param accuracy the share of speculative calls that were not wasted
 * @param throttled each reason for which some guard has just refused a guess
 */
record GuardView(
    long speculativeCalls,
    long wastedCalls,
    @Nullable Double waste,
    @Nullable Double accuracy,
    long openCalls,
    long queuedCalls,
    long tooManyRequests,
    @Nullable Integer foundConcurrency,
    List<String> throttled) {

  static GuardView of(List<ToolStatistics> nodes) {
    long speculative = sum(nodes, ToolStatistics::speculative);
    long wasted = sum(nodes, ToolStatistics::wasted);
    return new GuardView(
        speculative,
        wasted,
        Statistics.share(
            (double) wasted, sum(nodes, ToolStatistics::confirmed) + speculative - wasted),
        Statistics.share((double) (speculative - wasted), speculative),
        sum(nodes, ToolStatistics::open),
        sum(nodes, ToolStatistics::queued),
        sum(nodes, ToolStatistics::throttled),
        nodes.stream()
            .filter(node -> !node.limitDeclared() && node.limit() > 0)
            .map(ToolStatistics::limit)
            .min(Integer::compare)
            .orElse(null),
        nodes.stream()
            .map(ToolStatistics::throttle)
            .filter(why -> why != Throttle.NONE)
            .distinct()
            .sorted()
            .map(Throttle::explanation)
            .toList());
  }

  private static long sum(List<ToolStatistics> nodes, ToLongFunction<ToolStatistics> part) {
    return nodes.stream().mapToLong(part).sum();
  }
}
