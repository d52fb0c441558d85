package dev.forkline.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One question, which follows a group's leadership until it is answered or time is up. */
final class LeaderCall<A> {
  private static final long RETRY_MILLIS = 100;

  /** News of a leader ends this wait, which is only for finding that it is time to give up. */
  private static final long LEADERLESS_MILLIS = 500;

  /** A try that stayed open this long had found a leader, so its end starts a new spell. */
  private static final long SETTLED_MILLIS = 1_000;

  private final Directory directory;
  private final int group;
  private final BooleanSupplier cutOff;
  private final Supplier<List<String>> silent;
  private final Function<String, CompletableFuture<A>> ask;
  private final long patienceMillis;
  private final CompletableFuture<A> result = new CompletableFuture<>();
  private final AtomicInteger tries = new AtomicInteger();
  private Directory.@Nullable Claim tried;
  private volatile @Nullable CompletableFuture<A> open;
  private volatile long triedAt = ClusterClock.monotonicMillis();
  private volatile long troubledSince = triedAt;
  private volatile String trouble = "Its leader does not answer.";

  LeaderCall(
      Directory directory,
      int group,
      BooleanSupplier cutOff,
      Supplier<List<String>> silent,
      Function<String, CompletableFuture<A>> ask,
      long patienceMillis) {
    this.directory = directory;
    this.group = group;
    this.cutOff = cutOff;
    this.silent = silent;
    this.ask = ask;
    this.patienceMillis = patienceMillis;
  }

  CompletableFuture<A> start(long waitMillis) {
    Runnable onChange = this::followLeader;
    directory.watchers(group).add(onChange);
    LinkedFutures.onEnd(
        result,
        (_, _) -> {
          directory.watchers(group).remove(onChange);
          cancelOpenTry();
        });
    retry(0);
    return LinkedFutures.expire(result, waitMillis + patienceMillis, this::describe);
  }

  private void followLeader() {
    int last;
    synchronized (this) {
      if (Objects.equals(tried, directory.leader(group))) {
        return;
      }
      last = tries.get();
    }
    retry(last);
  }

  /** Replaces try number {@code last}, unless a timer or a change of leader already has. */
  private void retry(int last) {
    Directory.Claim claim;
    synchronized (this) {
      if (result.isDone() || !tries.compareAndSet(last, last + 1)) {
        return;
      }
      claim = directory.leader(group);
      tried = claim;
    }
    cancelOpenTry();
    long now = ClusterClock.monotonicMillis();
    if (now - triedAt > SETTLED_MILLIS) {
      troubledSince = now;
    }
    triedAt = now;
    if (now - troubledSince > patienceMillis) {
      result.completeExceptionally(new UnavailableException(describe()));
    } else if (claim == null && cutOff.getAsBoolean()) {
      // If there is a leader, this node will not hear of it. The client is better off elsewhere.
      trouble = "This coordinator reaches too few of the others.";
      result.completeExceptionally(new UnavailableException(describe()));
    } else if (claim == null) {
      retryLater(last + 1, leaderless(), LEADERLESS_MILLIS);
    } else {
      send(claim.leader(), last + 1);
    }
  }

  private String leaderless() {
    List<String> nodes = silent.get();
    return nodes.isEmpty()
        ? "It has no leader."
        : "It has no leader, and there is no answer from %s. %s"
            .formatted(String.join(" or ", nodes), GroupStatus.START_OR_RECOVER);
  }

  private void send(String leader, int number) {
    CompletableFuture<A> attempt = ask.apply(leader);
    open = attempt;
    LinkedFutures.onEnd(
        attempt,
        (answer, failure) -> {
          if (failure == null) {
            result.complete(answer);
          } else if (!result.isDone()) {
            retryLater(number, UnavailableException.reason(failure), RETRY_MILLIS);
          }
        });
    if (result.isDone() || tries.get() != number) {
      LinkedFutures.cancel(attempt);
    }
  }

  private void retryLater(int number, String why, long millis) {
    if (tries.get() == number) {
      trouble = why;
      LinkedFutures.TIMER.schedule(() -> retry(number), millis, MILLISECONDS);
    }
  }

  private void cancelOpenTry() {
    CompletableFuture<A> attempt = open;
    if (attempt != null) {
      LinkedFutures.cancel(attempt);
    }
  }

  private String describe() {
    return Topology.nameOf(group) + " is not available. " + trouble;
  }
}
