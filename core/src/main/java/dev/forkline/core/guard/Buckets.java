package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Need;
import dev.forkline.core.guard.Mail.Transfer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A tool's token buckets. A token that a node holds still takes up room in its bucket, until the
 * node says that it is spent. So the cluster can never send more at once than a bucket holds.
 */
final class Buckets {
  private static final class Bucket {
    /** The tokens that no node holds. */
    double free;

    long changedAt;
  }

  private final Map<String, Bucket> buckets = new TreeMap<>();
  private final TokenLog tokenLog;
  private Quota quota;
  private long filledAt;
  private boolean heardFromAll;

  /** When the buckets that this ledger has not heard of will be full. */
  private final long restFullAt;

  /**
   * Starts from what the last keeper logged, or else told this node, so that an election is not a
   * way to a full bucket.
   */
  Buckets(Map<String, Long> told, TokenLog tokenLog, Quota quota, long now) {
    this.tokenLog = tokenLog;
    this.quota = quota;
    filledAt = now;
    var fullAt = new TreeMap<>(told);
    fullAt.putAll(tokenLog.logged());
    fullAt.remove(TokenLog.EVERY);
    long every = tokenLog.everyFullAt(quota, now);
    // Nodes may have spent the last keeper's tokens until now, however long its log had stalled.
    restFullAt = every == 0 ? 0 : Math.max(every, now + quota.millisToEarn(quota.burst()));
    fullAt.forEach((key, at) -> bucket(key).free = level(Math.max(at, restFullAt)));
  }

  private double level(long fullAt) {
    double perMilli = quota.rate() / 1_000;
    long ahead = TokenLog.AHEAD_MILLIS + (quota.hasRareTokens() ? TokenLog.LENT_SLACK_MILLIS : 0);
    return Math.max(-ahead * perMilli, quota.burst() - Math.max(0, fullAt - filledAt) * perMilli);
  }

  /** Every leader has said which rare tokens it holds, so the others were spent by now. */
  void heardFromAll() {
    if (quota.hasRareTokens() && !heardFromAll) {
      heardFromAll = true;
      buckets.values().forEach(bucket -> bucket.free = Math.max(0, bucket.free));
    }
  }

  private Bucket bucket(String key) {
    return buckets.computeIfAbsent(
        key,
        _ -> {
          var bucket = new Bucket();
          bucket.free = level(restFullAt);
          return bucket;
        });
  }

  /** Call it before holders change, so that time is credited by what they held meanwhile. */
  void fill(Quota current, Collection<Holder> holders, long now) {
    quota = current;
    double earned = Math.max(0, now - filledAt) * quota.rate() / 1_000;
    filledAt = now;
    buckets.forEach(
        (key, bucket) ->
            bucket.free = Math.min(bucket.free + earned, quota.burst() - held(key, holders)));
    // A full one stays until the nodes have heard so, or the next keeper would start it empty.
    buckets
        .values()
        .removeIf(it -> it.free >= quota.burst() && now - it.changedAt > 2 * Pacing.IDLE_MILLIS);
  }

  private static int held(String key, Collection<Holder> holders) {
    int held = 0;
    for (Holder holder : holders) {
      held += holder.tokens.getOrDefault(key, 0);
    }
    return held;
  }

  void heard(List<Mail.Tokens> reports, long now) {
    for (Mail.Tokens report : reports) {
      double back = report.returned() + worth(report.unused(), now);
      if (back > 0) {
        Bucket bucket = bucket(report.key());
        bucket.free += back;
        bucket.changedAt = now;
      }
    }
  }

  /** What has flowed in since may have taken their place in a bucket that was otherwise full. */
  private double worth(Mail.@Nullable Unused unused, long now) {
    return unused == null
        ? 0
        : Math.max(0, unused.tokens() - Math.max(0, now - unused.since()) * quota.rate() / 1_000);
  }

  /** Moves tokens towards the needs of {@code active}, and says what to tell each of them. */
  Map<Holder, List<Transfer>> share(
      List<Holder> active, Collection<Holder> all, UnaryOperator<Need> counted, long now) {
    fill(quota, all, now);
    var users = new TreeMap<String, List<Holder>>();
    for (Holder holder : active) {
      holder
          .tokenNeeds
          .keySet()
          .forEach(key -> users.computeIfAbsent(key, _ -> new ArrayList<>()).add(holder));
    }
    var transfers = new LinkedHashMap<Holder, List<Transfer>>();
    users.forEach((key, holders) -> share(key, holders, counted, transfers, now));
    tokenLog.end(fullAt(Long.MIN_VALUE, now), key -> held(key, all) > 0, quota, now);
    return transfers;
  }

  private void share(
      String key,
      List<Holder> holders,
      UnaryOperator<Need> counted,
      Map<Holder, List<Transfer>> out,
      long now) {
    Bucket bucket = bucket(key);
    List<Need> needs =
        holders.stream().map(h -> h.tokenNeeds.getOrDefault(key, Need.NONE)).map(counted).toList();
    int level = (int) Math.max(0, bucket.free + held(key, holders));
    int[] shares = Shares.divide(level, needs);
    // Guesses may drain the upper half of the bucket. The lower is for a burst of confirmed calls.
    int[] spare = Shares.divide(Math.max(0, level - Math.ceilDiv(quota.burst(), 2)), needs);
    if (quota.hasRareTokens() && Shares.wanted(needs) <= level) {
      shareRare(level, needs, shares, spare);
    }
    for (int i = 0; i < shares.length; i++) {
      Holder holder = holders.get(i);
      if (holder.takesChanges(now)) {
        int held = holder.tokens.getOrDefault(key, 0);
        int free = (int) Math.max(0, bucket.free);
        // A token that has been given to a call cannot be asked back.
        int change =
            Math.min(Math.max(shares[i], Math.min(held, needs.get(i).used())) - held, free);
        if (change > 0) {
          change = tokenLog.take(key, change, free, quota, now);
          bucket.free -= change;
          holder.tokens.put(key, held + change);
        }
        bucket.changedAt = change > 0 || held > 0 ? now : bucket.changedAt;
        int reserve =
            Shares.wanted(needs) > level
                ? quota.burst()
                : Math.max(0, shares[i] - spare[i] - needs.get(i).used());
        out.computeIfAbsent(holder, _ -> new ArrayList<>()).add(new Transfer(key, change, reserve));
      }
    }
  }

  /** A node's spare tokens die with it, so it gets one at most, and only from the upper half. */
  private void shareRare(int level, List<Need> needs, int[] shares, int[] spare) {
    long left = level - Math.max(Math.ceilDiv(quota.burst(), 2), Shares.wanted(needs));
    for (int i = 0; i < shares.length; i++) {
      Need need = needs.get(i);
      spare[i] = need.weight() > 0 && left > 0 ? 1 : 0;
      left -= spare[i];
      shares[i] = need.used() + need.queued() + spare[i];
    }
  }

  /** When each bucket that has changed would be full, if the tokens that nodes hold were spent. */
  Map<String, Long> fullAt(long changedSince, long now) {
    var fullAt = new TreeMap<String, Long>();
    buckets.forEach(
        (key, bucket) -> {
          if (bucket.changedAt >= changedSince && quota.rate() > 0) {
            fullAt.put(key, now + quota.millisToEarn(quota.burst() - bucket.free));
          }
        });
    return fullAt;
  }

  boolean areAllFull(long now) {
    return buckets.isEmpty() && now >= restFullAt;
  }

  int count() {
    return buckets.size();
  }
}
