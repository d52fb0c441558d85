package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.replication.GroupName;
import dev.forkline.replication.Member;
import dev.forkline.replication.ratis.Owner;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.wire.Message;
import dev.forkline.replication.wire.ReplicaNetwork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One group's calls to other nodes. */
final class GroupCalls {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCalls.class);
  private static final long QUICK_MILLIS = Owner.LONGEST_ANSWER_MILLIS;
  private static final long BULK_MILLIS = 10_000;
  private static final long SLOW_MILLIS = 60_000;
  private static final int BULK_BYTES = 64 << 10;

  private final ReplicaNetwork network;
  private final int number;
  private final long electionMillis;
  private final Map<String, Semaphore> turns = new ConcurrentHashMap<>();
  private final AnswerTimes times = new AnswerTimes(GroupCalls::clockMillis);

  GroupCalls(ReplicaNetwork network, int number, long electionMillis) {
    this.network = network;
    this.number = number;
    this.electionMillis = electionMillis;
  }

  long electionMillis() {
    return electionMillis;
  }

  int group() {
    return GroupName.of(number).group();
  }

  Message.Reply call(Member to, Message.Request request) throws IOException {
    Message.Reply reply = timedCall(to, request);
    if (reply instanceof Message.Failed(String reason)) {
      throw new IOException(to.id() + ": " + reason);
    }
    return reply;
  }

  private Message.Reply timedCall(Member to, Message.Request request) throws IOException {
    long timeoutMillis = timeoutMillis(request);
    long askedAt = clockMillis();
    try {
      Message.Reply reply = network.call(to, number, request, timeoutMillis);
      if (timeoutMillis == QUICK_MILLIS) {
        times.answered(to.id(), askedAt);
      }
      return reply;
    } catch (IOException e) {
      // A leader that steps down interrupts its calls, which says nothing of its followers.
      if (!Thread.currentThread().isInterrupted()) {
        times.failed(to.id());
      }
      throw e;
    }
  }

  /** How long a majority now takes to answer a small request. */
  long majorityMillis(Roster roster, String self) {
    return Math.min(QUICK_MILLIS, times.ofAMajority(roster, self));
  }

  /** The replies that come within an election time-out, or as soon as a slow member's now do. */
  List<Message.Reply> callAll(Collection<Member> members, Message.Request request)
      throws InterruptedException {
    long slowest = members.stream().mapToLong(to -> times.of(to.id())).max().orElse(0);
    long millis = Math.max(electionMillis, Math.min(QUICK_MILLIS, 2 * slowest));
    long due = System.nanoTime() + MILLISECONDS.toNanos(millis);
    var replies = new ArrayList<Message.Reply>();
    var calls = members.stream().map(to -> begin(to, () -> call(to, request))).toList();
    for (Future<Message.Reply> call : calls) {
      try {
        replies.add(call.get(due - System.nanoTime(), NANOSECONDS));
      } catch (ExecutionException | TimeoutException e) {
        LOG.trace("A member of group {} is silent", group(), e);
      }
    }
    return replies;
  }

  /** An interrupt ends the wait, and not the call. */
  <T> T await(Member to, Callable<T> call) throws IOException {
    try {
      return begin(to, call).get();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /**
   * Asks what will be asked again soon. The call runs on when nobody waits for it, and its member
   * gets no other meanwhile. Ending it would close its connection, and a busy node that is dialed
   * anew for each question falls ever further behind.
   */
  private <T> Future<T> begin(Member to, Callable<T> call) {
    var task = new FutureTask<>(() -> inTurn(to, call));
    Thread.ofPlatform().daemon().name("replication-call").start(task);
    return task;
  }

  private <T> T inTurn(Member to, Callable<T> call) throws Exception {
    Semaphore turn = turns.computeIfAbsent(to.id(), _ -> new Semaphore(1, true));
    if (!turn.tryAcquire(electionMillis, MILLISECONDS)) {
      throw new IOException(to.id() + " has not answered the last question");
    }
    try {
      return call.call();
    } finally {
      turn.release();
    }
  }

  static long clockMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  private static long timeoutMillis(Message.Request request) {
    return switch (request) {
      case Message.Append append ->
          append.raft().getSerializedSize() < BULK_BYTES ? QUICK_MILLIS : BULK_MILLIS;
      case Message.Offer _, Message.Chunk _, Message.Install _, Message.Reassign _ -> SLOW_MILLIS;
      case Message.Vote vote -> vote.raft().getPreVote() ? QUICK_MILLIS : SLOW_MILLIS;
      case Message.Leaving _,
          Message.Leave _,
          Message.CheckIn _,
          Message.ShowMark _,
          Message.TakeOver _,
          Message.Probe _,
          Message.Resume _ ->
          QUICK_MILLIS;
    };
  }
}
