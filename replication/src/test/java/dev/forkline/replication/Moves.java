package dev.forkline.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the coordinators: asks whoever leads for one move, again and again, until it ends.
 */
final class Moves implements AutoCloseable {
  private final Cluster cluster;
  private final Thread thread = Thread.ofPlatform().unstarted(this::run);
  private List<String> members;
  private @Nullable String outgoing;
  private int ended;

  Moves(Cluster cluster, List<String> members) {
    this.cluster = cluster;
    this.members = members;
    thread.start();
  }

  synchronized boolean isMoving() {
    return outgoing != null;
  }

  synchronized int ended() {
    return ended;
  }

  synchronized List<String> members() {
    return members;
  }

  /** The members, and one that has not left yet. */
  synchronized List<String> holders() {
    return Stream.concat(members.stream(), Stream.ofNullable(outgoing)).toList();
  }

  synchronized void begin(String out, String in) {
    var next = new ArrayList<>(members);
    next.set(next.indexOf(out), in);
    members = List.copyOf(next);
    outgoing = out;
    cluster.replaced.remove(in);
    cluster.placed.clear();
  }

  private synchronized void end() {
    cluster.replaced.add(outgoing);
    cluster.placed.addAll(members);
    outgoing = null;
    ended++;
  }

  private void run() {
    while (!Thread.currentThread().isInterrupted()) {
      var leader = cluster.latestLeader();
      if (isMoving() && leader.isPresent()) {
        var change =
            leader.get().log.changeMembers(cluster.members(members().toArray(String[]::new)));
        while (!change.isDone() && !Thread.currentThread().isInterrupted()) {
          LockSupport.parkNanos(5_000_000);
        }
        if (change.state() == Future.State.SUCCESS) {
          end();
        }
      }
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
