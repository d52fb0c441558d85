package dev.forkline.coordinator.growing;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.growth.Headway;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latest growth, for an operator.
 *
 * @param setback why its last attempt was given up
 */
public record GrowthReport(
    GrowthStage stage,
    int from,
    int to,
    @Nullable Long copiedWorkflows,
    @Nullable String waitingFor,
    @Nullable String setback) {
  static GrowthReport of(Growth growth, List<Headway> all, List<String> silent) {
    List<Headway> copies = all.stream().filter(it -> it.attempt() == growth.attempt()).toList();
    String waitingFor =
        switch (growth.stage()) {
          case FOUNDING ->
              lacking(
                  growth.to(),
                  all,
                  _ -> true,
                  "a leader, whose first needs all of its coordinators");
          case COPYING -> lacking(growth.from(), copies, Headway::close, "the copy to catch up");
          case SEALING ->
              lacking(growth.from(), copies, Headway::delivered, "the last of the copy");
          case DONE, ABANDONED -> null;
        };
    if (waitingFor != null && !silent.isEmpty()) {
      waitingFor = "an answer from " + String.join(", ", silent);
    }
    Long copied =
        copies.isEmpty() ? null : Long.valueOf(copies.stream().mapToLong(Headway::workflows).sum());
    return new GrowthReport(
        growth.stage(), growth.from(), growth.to(), copied, waitingFor, growth.setback());
  }

  private static @Nullable String lacking(
      int shards, List<Headway> reports, Predicate<Headway> ready, String what) {
    Set<Integer> have =
        reports.stream().filter(ready).map(Headway::shard).collect(Collectors.toSet());
    int[] rest = IntStream.range(0, shards).filter(shard -> !have.contains(shard)).toArray();
    if (rest.length == 0) {
      return null;
    }
    return "shard "
        + rest[0]
        + (rest.length > 1 ? " and " + (rest.length - 1) + " more" : "")
        + ": "
        + what;
  }
}
