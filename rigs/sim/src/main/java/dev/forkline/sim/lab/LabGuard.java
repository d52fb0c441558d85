package dev.forkline.sim.lab;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.Guard;
import dev.forkline.core.guard.LeaseProtocol;
import dev.forkline.core.guard.Quota;
import dev.forkline.core.guard.SeatLog;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.port.Catalog;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Agenda;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One coordinator's real guard. Its mail takes a millisecond, and its queue is timed. */
final class LabGuard implements CallGate, LeaseProtocol.Cluster {
  private final int shard;
  private final List<LabGuard> all;
  private final Agenda agenda;
  private final Congestion congestion;
  private final Guard guard;
  private final LeaseProtocol leaseProtocol;
  private long wakeAt = Long.MAX_VALUE;

  /** Coordinator {@code shard} of {@code all} leads the shard of that number. */
  LabGuard(int shard, List<LabGuard> all, Catalog catalog, Agenda agenda, Congestion congestion) {
    this.shard = shard;
    this.all = all;
    this.agenda = agenda;
    this.congestion = congestion;
    guard = new Guard(catalog, 1, () -> wakeBy(agenda.now()));
    leaseProtocol = new LeaseProtocol(guard, this);
    guard.seated(shard, 1, SeatLog.UNCONTESTED, agenda.now());
    guard.tookOver(shard, agenda.now());
  }

  private void wakeBy(long at) {
    if (at < wakeAt) {
      wakeAt = at;
      agenda.after(at - agenda.now(), () -> wake(at));
    }
  }

  private void wake(long dueAt) {
    if (dueAt != wakeAt) {
      return;
    }
    wakeAt = Long.MAX_VALUE;
    leaseProtocol
        .send(agenda.now())
        .forEach(
            (node, mail) -> {
              LabGuard to = all.get(Integer.parseInt(node));
              agenda.after(
                  1,
                  () -> {
                    to.leaseProtocol.receive(leader(shard), mail, agenda.now());
                    to.wakeBy(agenda.now());
                  });
            });
    wakeBy(Math.max(agenda.now() + 1, leaseProtocol.dueAt()));
  }

  @Override
  public Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now) {
    Runnable timed =
        () -> {
          congestion.at(now).queuedMillis += agenda.now() - now;
          onGrant.run();
        };
    return guard.confirmed(target, workflowStartedAt, timed, now);
  }

  @Override
  public @Nullable Permit extra(Target target, Bid bid, long now) {
    return guard.extra(target, bid, now);
  }

  @Override
  public boolean countsExactly(Tool tool) {
    return guard.countsExactly(tool);
  }

  @Override
  public boolean takesRetry(Target target, boolean rested, long now) {
    return guard.takesRetry(target, rested, now);
  }

  @Override
  public boolean sharedItsLimitWithExtraCalls(Target target, long since) {
    return guard.sharedItsLimitWithExtraCalls(target, since);
  }

  @Override
  public double busyness(String namespace, Tool tool, long now) {
    return guard.busyness(namespace, tool, now);
  }

  @Override
  public void creditHint(Target target, long now) {
    guard.creditHint(target, now);
  }

  @Override
  public boolean expectsRoom(Target target) {
    return guard.expectsRoom(target);
  }

  @Override
  public Permit adopted(ToolId tool, Quota quota, long now) {
    return guard.adopted(tool, quota, now);
  }

  @Override
  public int shards() {
    return all.size();
  }

  @Override
  public List<String> live() {
    return IntStream.range(0, all.size()).mapToObj(this::leader).toList();
  }

  @Override
  public String leader(int shard) {
    return Integer.toString(shard);
  }
}
