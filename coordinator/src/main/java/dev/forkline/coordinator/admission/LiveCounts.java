package dev.forkline.coordinator.admission;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live workflows of each namespace that has a quota, shard by shard. A shard keeps its last
 * count until a newer leader reports, so one that is between leaders never counts as empty.
 */
public final class LiveCounts {
  /** A namespace that is left out has no live workflow in the shard. */
  @Since(Formats.THIRD)
  record ShardCount(int shard, long term, Map<String, Integer> live) {
    int of(String namespace) {
      return live.getOrDefault(namespace, 0);
    }

    ShardCount copy() {
      return new ShardCount(shard, term, new HashMap<>(live));
    }
  }

  /**
   * From the leader of these shards.
   *
   * @param only the one namespace that it speaks of, or null for all
   */
  @Since(Formats.THIRD)
  record Census(@Nullable String only, List<ShardCount> shards) {}

  private final Consumer<Census> broadcast;
  private Predicate<String> hasQuota;
  private final Map<Integer, ShardCount> newest = new HashMap<>();
  private final Map<Integer, ShardCount> led = new TreeMap<>();

  /** While a growth seals, the last count of each term that it has found in office. */
  private final Map<Integer, ShardCount> sealed = new HashMap<>();

  /** By parent, of which there are {@link #parents}. */
  private final Map<Integer, SplitCount> splits = new HashMap<>();

  private int parents = 1;
  private int inUse = Integer.MAX_VALUE;

  LiveCounts(Consumer<Census> broadcast, Predicate<String> hasQuota) {
    this.broadcast = broadcast;
    this.hasQuota = hasQuota;
  }

  /** The count of one term of a shard that this node leads. */
  public final class Seat {
    private final ShardCount count;
    private boolean over;

    private Seat(int shard, long term) {
      count = new ShardCount(shard, term, new HashMap<>());
    }

    public void add(String namespace, int change) {
      synchronized (LiveCounts.this) {
        if (!over) {
          count
              .live()
              .merge(namespace, change, (was, _) -> was + change == 0 ? null : was + change);
        }
      }
    }

    /** All of the shard's workflows have been added. */
    public void onLoaded() {
      synchronized (LiveCounts.this) {
        led.put(count.shard(), count);
        newest.merge(count.shard(), count, (was, _) -> was.term() > count.term() ? was : count);
        noteForSplit(count);
        tell(null);
      }
    }

    /** Its workflows live on under the next leader, so it takes no more changes. */
    public void end() {
      synchronized (LiveCounts.this) {
        if (led.containsKey(count.shard()) && !over) {
          tell(null);
          led.remove(count.shard());
        }
        over = true;
      }
    }
  }

  public Seat seat(int shard, long term) {
    return new Seat(shard, term);
  }

  /** Tells the other nodes of one namespace, or with null of all. */
  synchronized void tell(@Nullable String only) {
    if (!led.isEmpty()) {
      broadcast.accept(new Census(only, led.values().stream().map(it -> part(it, only)).toList()));
    }
  }

  /** Tells of all at once, if one that has live workflows here gets a quota. */
  synchronized void expect(Predicate<String> willHaveQuota) {
    Predicate<String> getsOne = willHaveQuota.and(hasQuota.negate());
    hasQuota = willHaveQuota;
    if (led.values().stream().flatMap(it -> it.live().keySet().stream()).anyMatch(getsOne)) {
      tell(null);
    }
  }

  private ShardCount part(ShardCount count, @Nullable String only) {
    var live = new TreeMap<String, Integer>();
    if (only == null) {
      live.putAll(count.live());
      live.keySet().removeIf(hasQuota.negate());
    } else {
      live.put(only, count.live().getOrDefault(only, 0));
    }
    return new ShardCount(count.shard(), count.term(), live);
  }

  synchronized void hear(Census census) {
    for (ShardCount told : census.shards()) {
      ShardCount known = newest.get(told.shard());
      if (census.only() == null && (known == null || known.term() <= told.term())) {
        ShardCount count = told.copy();
        newest.put(count.shard(), count);
        sealed.computeIfPresent(
            count.shard(), (_, was) -> was.term() == count.term() ? count : was);
        noteForSplit(count);
      } else if (known != null && known.term() == told.term()) {
        known.live().putAll(told.live());
      }
    }
  }

  /** Takes each copy of the metadata, before a leader can act on it. */
  synchronized void heed(int shards, boolean isSealing) {
    if (shards > inUse) {
      parents = inUse;
      splits.clear();
      newest.forEach(
          (shard, count) -> {
            if (shard < parents) {
              splits.put(
                  shard, new SplitCount(sealed.getOrDefault(shard, count), shards / parents));
            }
          });
    }
    inUse = shards;
    if (isSealing) {
      newest.forEach(sealed::putIfAbsent);
    } else {
      sealed.clear();
    }
  }

  private void noteForSplit(ShardCount count) {
    splits.computeIfPresent(
        count.shard() % parents,
        (_, split) -> {
          split.hear(count);
          return split.isOver() ? null : split;
        });
  }

  /** Of the shards in use whose own count stands. */
  private Stream<ShardCount> standing() {
    return newest.values().stream()
        .filter(it -> it.shard() < inUse && !splits.containsKey(it.shard() % parents));
  }

  /** How many shards' workflows have been counted since this node started. */
  synchronized int shards() {
    return (int) standing().count() + splits.size() * (inUse / parents);
  }

  synchronized int live(String namespace) {
    return standing().mapToInt(it -> it.of(namespace)).sum()
        + splits.values().stream().mapToInt(it -> it.live(namespace, newest)).sum();
  }
}
