package dev.forkline.core.shard;

import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
import java.util.List;

/** Gives a story the real gate, as on a cluster of one coordinator. */
final class LoneGuard implements LeaseProtocol.Cluster {
  private static final String NODE = "c0";
  private static final long TICK_MILLIS = 10;

  private final Story story;
  private final LeaseProtocol leases;

  LoneGuard(Story story) {
    this.story = story;
    var guard = new Guard(story.stage, 1, () -> {});
    leases = new LeaseProtocol(guard, this);
    story.gate = guard;
    story.failOver();
  }

  /** Lets time pass with the guard's mail carried, and does something at each tick. */
  void pass(long millis, Runnable eachTick) {
    for (long end = story.now() + millis; story.now() < end; story.pass(TICK_MILLIS)) {
      leases.send(story.now()).values().forEach(mail -> leases.receive(NODE, mail, story.now()));
      story.admit();
      eachTick.run();
    }
  }

  @Override
  public int shards() {
    return 1;
  }

  @Override
  public List<String> live() {
    return List.of(NODE);
  }

  @Override
  public String leader(int shard) {
    return NODE;
  }
}
