package dev.forkline.replication.ratis;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Has one of Ratis's elections change the term, the vote and the role under the division's lock, as
 * all else does. Ratis 3.3.0 locks an adapter of the division instead (RATIS-2761), so a
 * candidate's own vote could overwrite one that it has just given to a rival.
 */
final class ElectionLock {
  private static final Set<String> CHANGES = Set.of("initElection", "rejected", "changeToLeader");

  private final RaftServer.Division division;
  private final Object election;
  private final Object adapter;

  private ElectionLock(RaftServer.Division division, Object election) {
    this.division = division;
    this.election = election;
    adapter = RatisInternals.adapterOf(election);
  }

  /** Call this before the division starts. */
  static void install(RaftServer.Division division) {
    RatisInternals.beforeEachElection(
        division,
        () -> {
          synchronized (division) {
            Object election = RatisInternals.electionOfThisThread(division);
            if (election != null) { // Otherwise it has been ended already, and will do nothing.
              new ElectionLock(division, election).interpose();
            }
          }
        });
  }

  private void interpose() {
    Class<?> type = adapter.getClass();
    RatisInternals.setAdapter(
        election,
        Proxy.newProxyInstance(
            type.getClassLoader(), type.getInterfaces(), (_, method, args) -> on(method, args)));
  }

  private @Nullable Object on(Method method, Object @Nullable [] args) throws Throwable {
    if (!CHANGES.contains(method.getName())) {
      return pass(method, args);
    }
    synchronized (division) {
      // The election checked this without the lock. Ratis ignores what an ended one throws.
      if (!RatisInternals.isRunning(election)) {
        throw new IllegalStateException("the candidacy has ended");
      }
      return pass(method, args);
    }
  }

  private @Nullable Object pass(Method method, Object @Nullable [] args) throws Throwable {
    method.setAccessible(true);
    try {
      return method.invoke(adapter, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
