package dev.forkline.coordinator.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the shards' leaders evenly over the members of the best {@link LeadRank}. With as many
 * coordinators as shards, one that leads two rarely shares a shard with the one that leads none, so
 * leadership is passed along a chain.
 */
final class Leadership {
  private Leadership() {}

  /** One link of a chain, which points back to the link before it. */
  private record Handover(int shard, String to, @Nullable Handover after) {}

  /** Replaces the leaders that are outranked, which unlike a balance cannot wait for moves. */
  static Topology byRank(Topology topology) {
    Topology next = topology;
    for (int number : topology.groups().keySet()) {
      Assignment group = topology.group(number);
      List<String> candidates = topology.bestLeaders(group.members());
      if (!candidates.contains(group.leader())) {
        next = next.assign(number, group.ledBy(candidates.get(number % candidates.size())));
      }
    }
    return next;
  }

  static Topology balance(Topology topology) {
    Topology next = topology;
    for (Handover chain = findChain(next); chain != null; chain = findChain(next)) {
      for (Handover link = chain; link != null; link = link.after()) {
        next = next.assign(link.shard(), next.group(link.shard()).ledBy(link.to()));
      }
    }
    return next;
  }

  private static @Nullable Handover findChain(Topology topology) {
    var led = new TreeMap<String, List<Integer>>();
    for (int shard = 0; shard < topology.shards(); shard++) {
      led.computeIfAbsent(topology.group(shard).leader(), _ -> new ArrayList<>()).add(shard);
    }
    return led.keySet().stream()
        .map(busy -> findChain(topology, led, busy))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The shortest chain from {@code busy} to a coordinator that leads at least two fewer. */
  private static @Nullable Handover findChain(
      Topology topology, Map<String, List<Integer>> led, String busy) {
    int most = led.getOrDefault(busy, List.of()).size();
    var reached = new HashMap<String, Handover>();
    var queue = new ArrayDeque<>(List.of(busy));
    while (!queue.isEmpty()) {
      String from = queue.remove();
      List<Integer> shards = led.getOrDefault(from, List.of());
      if (shards.size() <= most - 2) {
        return reached.get(from);
      }
      for (int shard : shards) {
        for (String to : topology.bestLeaders(topology.group(shard).members())) {
          if (!to.equals(busy) && !reached.containsKey(to)) {
            reached.put(to, new Handover(shard, to, reached.get(from)));
            queue.add(to);
          }
        }
      }
    }
    return null;
  }
}
