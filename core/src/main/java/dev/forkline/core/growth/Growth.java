package dev.forkline.core.growth;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Remit;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest order to multiply the shards, as the metadata has it.
 *
 * <pre>
 * FOUNDING --> COPYING --> SEALING --> DONE
 *                 ^-----------' as the next attempt, if the seal lasts too long
 * </pre>
 *
 * Any stage before DONE can end as ABANDONED.
 *
 * @param attempt rises with each try, and over all orders
 * @param first the count with which the cluster was founded or restored
 * @param since when this stage began, by the cluster's clock
 * @param founded the groups below this number have had a leader. It falls only with a new
 *     generation of the groups that it leaves out.
 * @param setback why the last attempt was given up
 */
@Since(Formats.FOURTH)
public record Growth(
    long attempt,
    int first,
    int from,
    int to,
    GrowthStage stage,
    long since,
    int founded,
    int failures,
    @Nullable String setback) {
  /** A request is tried for 5 s, within which the parents must serve again. */
  public static final long MAX_SEAL_MILLIS = 2_500;

  /** Each failure has stopped the cluster for a moment. */
  public static final int MAX_FAILURES = 3;

  /** How far it has got. */
  @Since(Formats.FOURTH)
  public enum GrowthStage {
    FOUNDING,
    COPYING,
    SEALING,
    DONE,
    ABANDONED
  }

  public static Growth begin(@Nullable Growth last, int from, int to, long now) {
    int founded = last == null ? from : last.founded;
    GrowthStage stage = founded >= to ? GrowthStage.COPYING : GrowthStage.FOUNDING;
    return new Growth(
        last == null ? 1 : last.attempt + 1,
        last == null ? from : last.first,
        from,
        to,
        stage,
        now,
        founded,
        0,
        null);
  }

  /** How many shards the cluster has. */
  public int shards() {
    return stage == GrowthStage.DONE ? to : from;
  }

  /** The same, or null while that is the first count. */
  public @Nullable Integer grownCount() {
    return shards() == first ? null : Integer.valueOf(shards());
  }

  /** Names the order through all its attempts. */
  public long firstAttempt() {
    return attempt - failures;
  }

  public boolean isUnderWay() {
    return stage != GrowthStage.DONE && stage != GrowthStage.ABANDONED;
  }

  boolean wantsCopies() {
    return stage == GrowthStage.COPYING || stage == GrowthStage.SEALING;
  }

  /** The next step, by what the groups' leaders say; or this itself if none is due. */
  public Growth next(Collection<Headway> reports, long now) {
    return switch (stage) {
      case FOUNDING ->
          all(to, reports, _ -> true)
              ? new Growth(
                  attempt, first, from, to, GrowthStage.COPYING, now, to, failures, setback)
              : this;
      case COPYING ->
          all(from, reports, it -> it.attempt() == attempt && it.close())
              ? at(GrowthStage.SEALING, now, setback)
              : this;
      case SEALING -> {
        if (all(from, reports, it -> it.attempt() == attempt && it.delivered())) {
          yield at(GrowthStage.DONE, now, null);
        }
        yield now - since > MAX_SEAL_MILLIS ? failed(now) : this;
      }
      case DONE, ABANDONED -> this;
    };
  }

  /**
   * Groups that a cancel has left half founded could never move, so they are founded all the same.
   */
  public Growth next(Collection<Headway> reports, int groups, long now) {
    return !isUnderWay() && founded < groups && all(groups, reports, _ -> true)
        ? new Growth(attempt, first, from, to, stage, since, groups, failures, setback)
        : next(reports, now);
  }

  private static boolean all(int shards, Collection<Headway> reports, Predicate<Headway> ready) {
    return reports.stream()
            .filter(ready)
            .mapToInt(Headway::shard)
            .filter(shard -> shard < shards)
            .distinct()
            .count()
        == shards;
  }

  private Growth failed(long now) {
    String why = "the last of the copy took over " + MAX_SEAL_MILLIS + " ms";
    return failures + 1 < MAX_FAILURES
        ? new Growth(
            attempt + 1, first, from, to, GrowthStage.COPYING, now, founded, failures + 1, why)
        : abandoned(why + ", " + MAX_FAILURES + " times", now);
  }

  /** A step is taken only from the very growth that it was proposed for, which this is not. */
  public Growth withReportsVoided() {
    return at(stage, since + 1, setback);
  }

  public Growth foundedOnlyBelow(int group) {
    return new Growth(attempt, first, from, to, stage, since + 1, group, failures, setback);
  }

  public Growth abandoned(String why, long now) {
    return isUnderWay() ? at(GrowthStage.ABANDONED, now, why) : this;
  }

  /**
   * After lost entries, a copy that was delivered may no longer be its parent's. The lost entries
   * may have begun every attempt that was left, so those are ended too.
   */
  public Growth afterALoss(long now) {
    return isUnderWay()
        ? new Growth(
            attempt + MAX_FAILURES,
            first,
            from,
            to,
            GrowthStage.ABANDONED,
            now,
            founded,
            failures,
            "the metadata group lost a majority")
        : this;
  }

  /** Whether a shard is in use though its log lacks its parent's copy, as only a loss leaves it. */
  public boolean hasLeftEmpty(int shard, Remit remit) {
    boolean isEmpty =
        switch (remit) {
          case Remit.Serving(var descent) -> descent == null;
          case Remit.Filling _, Remit.Spare _ -> true;
          case Remit.Filled _, Remit.Sealed _ -> false;
        };
    return isEmpty && first <= shard && shard < shards();
  }

  /** This growth's order to a parent that counts {@code own} shards still. */
  Growth lateFor(int own) {
    return new Growth(attempt, first, own, shards(), GrowthStage.SEALING, since, founded, 0, null);
  }

  private Growth at(GrowthStage next, long now, @Nullable String why) {
    return new Growth(attempt, first, from, to, next, now, founded, failures, why);
  }
}
