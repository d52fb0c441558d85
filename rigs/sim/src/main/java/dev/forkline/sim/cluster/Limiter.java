package dev.forkline.sim.cluster;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
import dev.forkline.core.guard.Mail;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shell of one coordinator's production {@link Guard}: carries its mail, and keeps its time.
 */
final class Limiter implements LeaseProtocol.Cluster {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long NEWS_SENT_MILLIS = 500;

  final Guard guard;
  private final Cluster cluster;
  private final Coordinator node;
  private final LeaseProtocol leaseProtocol;
  private long sendAt = NEVER;
  private long newsAt;

  Limiter(Cluster cluster, Coordinator node) {
    this.cluster = cluster;
    this.node = node;
    guard = new Guard(node.catalog, cluster.world.now(), this::onNews);
    leaseProtocol = new LeaseProtocol(guard, this);
  }

  private void sendBy(long at) {
    if (at < sendAt) {
      sendAt = at;
      node.after(at - node.clock(), () -> send(at));
    }
  }

  private void send(long at) {
    if (sendAt != at) {
      return;
    }
    sendAt = NEVER;
    leaseProtocol.send(node.clock()).forEach((name, mail) -> post(cluster.coordinator(name), mail));
    if (!isResting()) {
      sendBy(Math.max(leaseProtocol.dueAt(), node.clock() + 1));
    }
  }

  /** A guard never falls silent, but once no call is left its chatter would only cost events. */
  private boolean isResting() {
    return cluster.world.isCalm()
        && node.clock() - newsAt > NEWS_SENT_MILLIS
        && cluster.coordinators.stream().allMatch(each -> each.gate.outstanding() == 0)
        && leftovers() == null;
  }

  private void onNews() {
    newsAt = node.clock();
    sendBy(newsAt);
  }

  /** A failure awaits a view of its server, and only a guard that reports gets one. */
  void stayAwake() {
    newsAt = node.clock();
    if (sendAt == NEVER) {
      sendBy(newsAt);
    }
  }

  private void post(Coordinator to, Mail mail) {
    cluster.network.send(node, to, () -> to.limiter.receive(node.name, mail));
  }

  private void receive(String from, Mail mail) {
    leaseProtocol.receive(from, mail, node.clock());
    sendBy(node.clock());
  }

  /** A tool at which this node still counts a call. */
  @Nullable String leftovers() {
    return guard.statistics(node.clock()).stream()
        .filter(tool -> tool.open() != 0 || tool.queued() != 0)
        .map(tool -> node + " still counts " + tool)
        .findFirst()
        .orElse(null);
  }

  @Override
  public int shards() {
    return node.shards();
  }

  @Override
  public @Nullable Integer grownCount() {
    Growth growth = node.growth();
    return growth == null ? null : growth.grownCount();
  }

  @Override
  public List<String> live() {
    return cluster.coordinators.stream()
        .filter(each -> each.equals(node) || each.isInTouch())
        .map(each -> each.name)
        .toList();
  }

  @Override
  public @Nullable String leader(int shard) {
    Coordinator leader = cluster.logs.get(shard).believedLeader();
    return leader == null ? null : leader.name;
  }
}
