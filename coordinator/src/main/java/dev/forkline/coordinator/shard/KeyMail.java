package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.core.shard.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The way in for messages about shared keys, which a backup can pause for a shard. Thread-safe. */
public final class KeyMail {
  /** Further ones are dropped, and their senders repeat them. */
  private static final int MAX_WAITING = 10_000;

  private final Consumer<Effect.Tell> leaders;
  private final List<Pause> pauses = new ArrayList<>();
  private List<Effect.Tell> waiting = new ArrayList<>();

  KeyMail(Consumer<Effect.Tell> leaders) {
    this.leaders = leaders;
  }

  synchronized void deliver(Effect.Tell tell) {
    if (!isPaused(tell.shard())) {
      leaders.accept(tell);
    } else if (waiting.size() < MAX_WAITING) {
      waiting.add(tell);
    }
  }

  synchronized boolean isPaused(int shard) {
    return pauses.stream().anyMatch(pause -> pause.shard == shard);
  }

  /** {@code round} commits a batch in the term that leads the shard now, or fails. */
  synchronized Pause pause(int shard, Supplier<CompletableFuture<?>> round) {
    var pause = new Pause(shard, round);
    pauses.add(pause);
    return pause;
  }

  private synchronized boolean lift(Pause pause) {
    boolean wasOn = pauses.remove(pause);
    List<Effect.Tell> due = waiting;
    waiting = new ArrayList<>();
    due.forEach(this::deliver);
    return wasOn;
  }

  /** While it lasts, one shard's leader hears nothing of shared keys. */
  public final class Pause {
    private final int shard;
    private final Supplier<CompletableFuture<?>> round;

    private Pause(int shard, Supplier<CompletableFuture<?>> round) {
      this.shard = shard;
      this.round = round;
    }

    /** Ends it, if it has not ended. */
    public void abandon() {
      lift(this);
    }

    /**
     * Ends it, and succeeds only if the shard has heard nothing since it began. A leader elsewhere
     * would have, so the same term must still be able to commit.
     */
    public CompletableFuture<?> finish() {
      return lift(this)
          ? round.get()
          : failedFuture(new UnavailableException("Shard " + shard + " was not copied in time."));
    }
  }
}
