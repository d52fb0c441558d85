package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.process.Threads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each group: of the live coordinators that claim to, the one with the highest term. It
 * only steers requests. A leader that is wrongly believed cannot commit, so it cannot answer.
 */
final class Directory {
  record Claim(String leader, long term) {}

  /**
   * A shard has thousands of open requests. To move them on the thread that brought the news would
   * hold up this node's beats, whose silence changes more leaders.
   */
  private static final Executor REROUTING = Threads.pool("rerouting", 1);

  private final Map<String, Map<Integer, Long>> claims = new HashMap<>();
  private final Map<Integer, Set<Runnable>> watchers = new ConcurrentHashMap<>();
  private volatile Map<Integer, Claim> leaders = Map.of();

  @Nullable Claim leader(int group) {
    return leaders.get(group);
  }

  /** Those to run soon after the group's leader or term has changed, and at times without that. */
  Set<Runnable> watchers(int group) {
    return watchers.computeIfAbsent(group, _ -> ConcurrentHashMap.newKeySet());
  }

  /** Takes a coordinator's claims, which are read under this lock so that the latest win. */
  void update(String coordinator, Supplier<Map<Integer, Long>> leads) {
    for (int group : replace(coordinator, leads)) {
      REROUTING.execute(() -> watchers(group).forEach(Runnable::run));
    }
  }

  private synchronized List<Integer> replace(
      String coordinator, Supplier<Map<Integer, Long>> leads) {
    Map<Integer, Long> terms = leads.get();
    if (terms.equals(claims.put(coordinator, terms))) {
      return List.of();
    }
    var next = new HashMap<Integer, Claim>();
    claims.forEach(
        (id, led) ->
            led.forEach(
                (group, term) ->
                    next.merge(group, new Claim(id, term), (a, b) -> a.term() > b.term() ? a : b)));
    Map<Integer, Claim> before = leaders;
    leaders = next;
    return Stream.concat(before.keySet().stream(), next.keySet().stream())
        .distinct()
        .filter(group -> !Objects.equals(before.get(group), next.get(group)))
        .toList();
  }
}
