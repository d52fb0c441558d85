package dev.forkline.coordinator.admission;

import dev.forkline.coordinator.catalog.NamespaceQuota;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds namespaces to their quotas. Every node keeps the whole cluster's count, and tells the
 * others of its own part: at once near the limit, and otherwise now and then. So a quota is passed
 * only by workflows that arrive at different nodes within one message's time of each other.
 */
public final class QuotaKeeper {
  /**
   * @param live in the shards that the sender leads
   * @param started since its last message
   */
  @Since(Formats.SECOND)
  record Count(String namespace, int live, int started) {}

  private record Heard(int live, long at) {}

  private static final PeerTopic<Count> COUNTS = new PeerTopic<>("quota", Count.class);
  private static final PeerTopic<LiveCounts.Census> CENSUS =
      new PeerTopic<>("quota-census", LiveCounts.Census.class);
  private static final long RETELL_MILLIS = 500;

  /** Before format 3, a node that is silent for so long is taken to have lost its shards. */
  private static final long STALE_MILLIS = 3 * RETELL_MILLIS;

  /** At the limit, each node still gathers its news into this many parts of a large quota. */
  private static final int PARTS = 100;

  private final Consumer<Count> broadcast;
  private final IntSupplier nodes;
  private final IntSupplier shards;
  final LiveCounts counts;
  private long censusAt = Long.MIN_VALUE;
  private final Function<String, @Nullable NamespaceQuota> catalog;
  private final Map<String, Book> books = new ConcurrentHashMap<>();

  /** {@code shards} gives 0 while some node cannot count by shard. */
  QuotaKeeper(
      Consumer<Count> broadcast,
      Consumer<LiveCounts.Census> census,
      IntSupplier nodes,
      IntSupplier shards,
      Function<String, @Nullable NamespaceQuota> catalog) {
    this.broadcast = broadcast;
    this.nodes = nodes;
    this.shards = shards;
    counts = new LiveCounts(census, namespace -> catalog.apply(namespace) != null);
    this.catalog = catalog;
  }

  /** Only a cluster of the second format has quotas, so no older node is told of one. */
  public static QuotaKeeper among(
      Peers peers, IntSupplier shards, Function<String, @Nullable NamespaceQuota> catalog) {
    var keeper =
        new QuotaKeeper(
            count -> peers.broadcast(COUNTS, count),
            census -> {
              if (shards.getAsInt() > 0) {
                peers.broadcast(CENSUS, census);
              }
            },
            () -> peers.live().size(),
            shards,
            catalog);
    peers.listen(CENSUS, (_, census) -> keeper.counts.hear(census));
    peers.listen(COUNTS, (from, count) -> keeper.hear(from, count, ClusterClock.monotonicMillis()));
    return keeper;
  }

  void hear(String from, Count count, long now) {
    Book book = book(count.namespace());
    if (book != null) {
      book.hear(from, count, now);
    }
  }

  /** Call it before a new catalog takes effect, so that a new quota is kept from its start. */
  public void expect(Predicate<String> willHaveQuota) {
    counts.expect(willHaveQuota);
  }

  /** Call it before a new topology takes effect. */
  public void heed(int shardsInUse, boolean isSealing) {
    counts.heed(shardsInUse, isSealing);
  }

  /** Counts a new workflow in, or says which part of the quota it would pass. */
  @Nullable String take(String namespace, int liveHere, long now) {
    Book book = book(namespace);
    return book == null ? null : book.take(liveHere, now);
  }

  void changed(String namespace, int liveHere, long now) {
    Book book = book(namespace);
    if (book != null) {
      book.tellIfClose(liveHere, now);
    }
  }

  void tell(String namespace, int liveHere, long now) {
    Book book = book(namespace);
    if (book != null) {
      book.tellIfDue(liveHere, now);
    }
  }

  /** One thread calls it, after each reading. */
  void tend(long now) {
    if (censusAt <= now - RETELL_MILLIS) {
      censusAt = now;
      counts.tell(null);
    }
    books.values().removeIf(book -> book.isIdle(now));
  }

  private @Nullable Book book(String namespace) {
    NamespaceQuota quota = catalog.apply(namespace);
    if (quota == null) {
      books.remove(namespace);
      return null;
    }
    Book book = books.computeIfAbsent(namespace, _ -> new Book(namespace, quota));
    book.quota = quota;
    return book;
  }

  /** One namespace's counts. */
  private final class Book {
    private final String namespace;
    private final Map<String, Heard> others = new HashMap<>();
    volatile NamespaceQuota quota;

    /** Starts that the rate has not yet paid for. */
    private double owed;

    private long owedAt;
    private int untoldStarts;
    private int live;
    private int toldLive;
    private long toldAt = Long.MIN_VALUE;

    Book(String namespace, NamespaceQuota quota) {
      this.namespace = namespace;
      this.quota = quota;
    }

    synchronized @Nullable String take(int liveHere, long now) {
      if (quota.maxLive() != null && counts.shards() < shards.getAsInt()) {
        return "Namespace %s has a quota, and some shards have not yet counted its live workflows."
            .formatted(namespace);
      } else if (liveRoom(liveHere, now) < 1) {
        return "Namespace %s is at its quota of %d live workflows."
            .formatted(namespace, quota.maxLive());
      } else if (rateRoom(now) < 1) {
        return "Namespace %s is at its quota of %s new workflows a second."
            .formatted(namespace, quota.maxRate());
      }
      owed++;
      untoldStarts++;
      return null;
    }

    synchronized void hear(String from, Count count, long now) {
      others.put(from, new Heard(count.live(), now));
      pay(now);
      owed += count.started();
      tellIfClose(live, now);
    }

    synchronized void tellIfClose(int liveHere, long now) {
      live = liveHere;
      NamespaceQuota limits = quota;
      int all = nodes.getAsInt();
      if (matters(Math.abs(liveHere - toldLive) * all, liveRoom(liveHere, now), limits.maxLive())
          || matters(untoldStarts * all, rateRoom(now), limits.maxRate())) {
        tell(liveHere, now);
      }
    }

    /** Whether the room could be half gone, if every node had as much untold. */
    private static boolean matters(int untold, double room, @Nullable Number limit) {
      return limit != null
          && untold > 0
          && 2 * untold >= Math.max(room, limit.doubleValue() / PARTS);
    }

    synchronized void tellIfDue(int liveHere, long now) {
      if (toldAt <= now - RETELL_MILLIS || untoldStarts > 0) {
        tell(liveHere, now);
      }
    }

    synchronized boolean isIdle(long now) {
      pay(now);
      forgetSilent(now);
      return owed == 0 && others.isEmpty() && toldAt < now - STALE_MILLIS;
    }

    private void forgetSilent(long now) {
      others.values().removeIf(heard -> heard.at() < now - STALE_MILLIS);
    }

    private void tell(int liveHere, long now) {
      var count = new Count(namespace, liveHere, untoldStarts);
      live = liveHere;
      toldLive = liveHere;
      toldAt = now;
      untoldStarts = 0;
      counts.tell(namespace);
      broadcast.accept(count);
    }

    private double liveRoom(int liveHere, long now) {
      Integer limit = quota.maxLive();
      forgetSilent(now);
      if (limit == null) {
        return Double.MAX_VALUE;
      }
      return shards.getAsInt() > 0
          ? limit - counts.live(namespace)
          : limit - liveHere - others.values().stream().mapToInt(Heard::live).sum();
    }

    /** A second's worth may come at once. */
    private double rateRoom(long now) {
      Double rate = quota.maxRate();
      pay(now);
      return rate == null ? Double.MAX_VALUE : Math.ceil(rate) - owed;
    }

    private void pay(long now) {
      Double rate = quota.maxRate();
      owed = rate == null ? 0 : Math.max(0, owed - rate * Math.max(0, now - owedAt) / 1000);
      owedAt = Math.max(owedAt, now);
    }
  }
}
