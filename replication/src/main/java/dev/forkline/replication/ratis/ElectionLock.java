package dev.forkline.replication.ratis;

import static java.util.Objects.requireNonNull;

import dev.forkline.replication.disk.VoteFile;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Has one of Ratis's elections change the term, the vote and the role under the division's lock, as
 * all else does. Ratis 3.3.0 locks an adapter of the division instead (RATIS-2761), so a
 * candidate's own vote could overwrite one that it has just given to a rival. It also lets a {@link
 * VoteRound} time each round.
 */
final class ElectionLock {

  private final RaftServer.Division division;
  private final Object election;
  private final Object adapter;
  private final VoteFile vote;
  private volatile VoteRound round;

  private ElectionLock(RaftServer.Division division, Object election, VoteFile vote) {
    this.division = division;
    this.vote = vote;
    round = new VoteRound(vote.lastWriteMillis()); // One that is told to stand has voted already.
    this.election = election;
    adapter = RatisInternals.adapterOf(election);
  }

  /** Call this before the division starts. */
  static void install(RaftServer.Division division, VoteFile vote) {
    RatisInternals.beforeEachElection(
        division,
        () -> {
          synchronized (division) {
            Object election = RatisInternals.electionOfThisThread(division);
            if (election != null) { // Otherwise it has been ended already, and will do nothing.
              new ElectionLock(division, election, vote).interpose();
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
    return switch (method.getName()) {
      case "initElection" -> {
        Object termAndMembers = underLock(method, args);
        boolean isPreVote = requireNonNull(args)[0].toString().equals("PRE_VOTE");
        round = new VoteRound(isPreVote ? 0 : vote.lastWriteMillis());
        yield termAndMembers;
      }
      case "rejected", "changeToLeader" -> underLock(method, args);
      case "getRandomElectionTimeout" ->
          round.stretch(
              (TimeDuration) requireNonNull(pass(method, args)),
              () -> RatisInternals.isRunning(election));
      case "requestVote" ->
          round.ask(() -> (RequestVoteReplyProto) requireNonNull(pass(method, args)));
      default -> pass(method, args);
    };
  }

  private @Nullable Object underLock(Method method, Object @Nullable [] args) throws Throwable {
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
