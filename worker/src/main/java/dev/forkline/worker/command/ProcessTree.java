package dev.forkline.worker.command;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.forkline.worker.command.ProcessEntry.Identity;
import java.io.Serializable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The processes that end with a program: its session, and all that descend from that.
 *
 * @param leader the program, whose number the session has
 * @param own it, and those that it had started before its first call
 * @param spared these go on, with their descendants; null for all but its own
 * @param takesOrphans false if one in its session may come from a process that is spared
 */
record ProcessTree(
    Identity leader, Set<Identity> own, @Nullable Set<Identity> spared, boolean takesOrphans)
    implements Serializable {
  private static final long LONGEST_PAUSE_MILLIS = 1_000;
  private static final long LOOK_MILLIS = 20;
  private static final long WATCH_MILLIS = 250;
  private static final long CLOSING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A process that waits for a disk cannot stop, but does nothing more before it has. */
  private static final long LAST_STOPPING_PAUSE_MILLIS = 128;

  /**
   * The processes of a server's next call.
   *
   * @param alone those that end with it, of which no earlier call has started any
   * @param withHelpers also the older ones to which the server may have handed it
   */
  record NextCall(ProcessTree alone, ProcessTree withHelpers) {}

  static ProcessTree of(Identity leader) {
    return new ProcessTree(leader, Set.of(leader), Set.of(), true);
  }

  /** Counts all that runs now as its own, such as the real server under a wrapper. */
  ProcessTree started() {
    return new ProcessTree(leader, idsOf(members(new ProcessTable(), own)), spared, takesOrphans);
  }

  ProcessTree onlyOwn() {
    return new ProcessTree(leader, own, null, false);
  }

  NextCall beforeCall() {
    var table = new ProcessTable();
    List<ProcessEntry> members = members(table, own);
    Set<Identity> all = idsOf(members);
    List<ProcessEntry> near =
        members.stream()
            .filter(it -> own.contains(it.id()) || it.session() == leader.pid())
            .toList();
    Set<Identity> helpers = idsOf(table.from(near, ProcessTree::mayWorkFor));
    boolean sharesSession = near.stream().anyMatch(it -> !own.contains(it.id()));
    return new NextCall(
        new ProcessTree(leader, own, Set.copyOf(Sets.difference(all, own)), !sharesSession),
        new ProcessTree(leader, helpers, Set.copyOf(Sets.difference(all, helpers)), true));
  }

  /** Completes once none of it runs. It holds no thread meanwhile. */
  CompletableFuture<Boolean> whenGone() {
    var gone = new CompletableFuture<Boolean>();
    watch(own, gone);
    return gone;
  }

  /**
   * The same for the daemons that have left both its session and their parents. Nothing tells them
   * from other calls', so it awaits all the worker's orphans since that time, but for these
   * sessions.
   */
  CompletableFuture<Boolean> whenDaemonsAreGone(long since, Set<Integer> otherSessions) {
    List<ProcessEntry> orphans = OrphanReaper.surelyAllSince(since);
    if (orphans == null) {
      return CompletableFuture.completedFuture(true)
          .thenComposeAsync(_ -> whenDaemonsAreGone(since, otherSessions), later());
    }
    List<ProcessEntry> daemons =
        orphans.stream().filter(it -> !otherSessions.contains(it.session())).toList();
    return daemons.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : with(daemons)
            .whenGone()
            .thenComposeAsync(_ -> whenDaemonsAreGone(since, otherSessions), ProcessSession.PIPES);
  }

  /** The sessions of all of it that runs, and of the worker's orphans since that time. */
  Set<Integer> sessions(long since) {
    return Stream.concat(
            members(new ProcessTable(), own).stream(), OrphanReaper.since(since).stream())
        .map(ProcessEntry::session)
        .collect(toSet());
  }

  /** Also keeps those that have ended, since their sessions may go on. */
  ProcessTree withAllThatRuns() {
    return with(members(new ProcessTable(), own));
  }

  private ProcessTree with(List<ProcessEntry> others) {
    return new ProcessTree(
        leader, Set.copyOf(Sets.union(own, idsOf(others))), spared, takesOrphans);
  }

  private static Executor later() {
    return CompletableFuture.delayedExecutor(
        WATCH_MILLIS, TimeUnit.MILLISECONDS, ProcessSession.PIPES);
  }

  private void watch(Set<Identity> running, CompletableFuture<Boolean> gone) {
    Executor later = later();
    if (running.stream().allMatch(Identity::runs)) {
      later.execute(() -> watch(running, gone));
      return;
    }
    // One look can miss a child that is just being made.
    List<ProcessEntry> left =
        Stream.generate(ProcessTable::new)
            .limit(2)
            .flatMap(table -> members(table, Sets.union(own, running)).stream())
            .toList();
    if (left.isEmpty()) {
      gone.complete(true);
    } else {
      ProcessTree next = with(left.stream().filter(it -> it.session() == it.id().pid()).toList());
      later.execute(() -> next.watch(idsOf(left), gone));
    }
  }

  private static boolean mayWorkFor(ProcessEntry parent, ProcessEntry child) {
    String input = child.opened(0);
    boolean fed = !input.isEmpty() && !input.equals("/dev/null") && !child.readsAFile();
    return child.session() == parent.session() || (fed && !input.equals(parent.opened(0)));
  }

  /** Whether the program has exited by this {@link System#nanoTime}. */
  boolean exitsBy(long nanos) throws InterruptedException {
    while (own.stream().anyMatch(Identity::runs)) {
      if (System.nanoTime() - nanos >= 0) {
        return false;
      }
      Thread.sleep(LOOK_MILLIS);
    }
    return true;
  }

  /** For a server whose input has ended, and which may have something to save. */
  void killOnceClosed() throws InterruptedException {
    exitsBy(System.nanoTime() + CLOSING_NANOS);
    kill();
  }

  /**
   * Returns once none of it runs. For a process that it may not kill, that can take long.
   *
   * <p>A script that saw a child die, or a pipe end, would go on to its fallback. So all are
   * stopped first, from the top, since a shell can see a child stop too. They die from the bottom,
   * since Linux wakes a stopped job that loses its parent.
   */
  void kill() throws InterruptedException {
    Set<Identity> known = new HashSet<>(own);
    for (long pause = 1; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      List<ProcessEntry> members = members(new ProcessTable(), known);
      if (members.isEmpty() && pause > 1) { // One look can miss a child that is just being made.
        return;
      }
      boolean still = !known.addAll(idsOf(members));
      for (ProcessEntry each : members) {
        if (!each.stopped() && Linux.signal(each.id().pid(), Linux.SIGSTOP)) {
          still &= pause > LAST_STOPPING_PAUSE_MILLIS;
        }
      }
      // One that it may not stop can make others for ever.
      if (still || pause == LONGEST_PAUSE_MILLIS) {
        members.reversed().forEach(each -> Linux.signal(each.id().pid(), Linux.SIGKILL));
      }
      Thread.sleep(pause);
    }
  }

  /** Parents come before their children, and those that have lost theirs come last. */
  private List<ProcessEntry> members(ProcessTable table, Set<Identity> known) {
    Set<ProcessEntry> members =
        spared == null
            ? Set.copyOf(table.where(it -> known.contains(it.id())))
            : Sets.difference(
                kin(table, known), table.from(table.where(it -> spared.contains(it.id()))));
    Set<Integer> numbers = members.stream().map(it -> it.id().pid()).collect(toSet());
    List<ProcessEntry> roots =
        members.stream()
            .filter(it -> !numbers.contains(it.parent()))
            .sorted(comparing(it -> !it.id().equals(leader)))
            .toList();
    return List.copyOf(table.from(roots, (_, child) -> members.contains(child)));
  }

  /** Those that are known, all in the sessions that they have made, and their descendants. */
  private Set<ProcessEntry> kin(ProcessTable table, Set<Identity> known) {
    Set<Integer> sessions = new HashSet<>();
    if (takesOrphans) {
      Set<Identity> makers = Sets.union(known, Set.of(leader));
      makers.forEach(it -> sessions.add(it.pid()));
      // No process gets the number of a session until all of that has ended.
      table.where(it -> !makers.contains(it.id())).forEach(it -> sessions.remove(it.id().pid()));
    }
    return table.from(
        table.where(it -> known.contains(it.id()) || sessions.contains(it.session())));
  }

  private static Set<Identity> idsOf(Collection<ProcessEntry> processes) {
    return processes.stream().map(ProcessEntry::id).collect(toSet());
  }
}
