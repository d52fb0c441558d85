package dev.forkline.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.replication.Member;
import dev.forkline.replication.wire.Message;
import dev.forkline.replication.wire.Network;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One group's calls to other nodes. */
record Peers(Network network, int group, long electionMillis) {
  private static final long QUICK_MILLIS = 2_000;
  private static final long BULK_MILLIS = 10_000;
  private static final long SLOW_MILLIS = 60_000;
  private static final int BULK_BYTES = 64 << 10;

  Message.Reply call(Member to, Message.Request request) throws IOException {
    Message.Reply reply = network.call(to, group, request, timeoutMillis(request));
    if (reply instanceof Message.Failed(String reason)) {
      throw new IOException(to.id() + ": " + reason);
    }
    return reply;
  }

  /** The replies that come within an election time-out. */
  List<Message.Reply> callAll(Collection<Member> members, Message.Request request)
      throws InterruptedException {
    List<Callable<Message.Reply>> calls =
        members.stream().<Callable<Message.Reply>>map(to -> () -> call(to, request)).toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(calls, electionMillis, MILLISECONDS).stream()
          .filter(call -> call.state() == Future.State.SUCCESS)
          .map(Future::resultNow)
          .toList();
    }
  }

  private static long timeoutMillis(Message.Request request) {
    return switch (request) {
      case Message.Append append ->
          append.raft().getSerializedSize() < BULK_BYTES ? QUICK_MILLIS : BULK_MILLIS;
      case Message.Offer _, Message.Chunk _, Message.Install _, Message.Reassign _ -> SLOW_MILLIS;
      case Message.Vote vote -> vote.raft().getPreVote() ? QUICK_MILLIS : SLOW_MILLIS;
      case Message.Leaving _,
          Message.Leave _,
          Message.TakeOver _,
          Message.Probe _,
          Message.Resume _ ->
          QUICK_MILLIS;
    };
  }
}
