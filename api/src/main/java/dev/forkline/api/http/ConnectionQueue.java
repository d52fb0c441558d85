package dev.forkline.api.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;

/**
 * Hands new connections to the event loops a few at a time, the newest first. A handshake is dear,
 * and in a crowd of impatient clients the oldest has already hung up, so serving them in order
 * would serve nobody. So that none starves, an overdue one enters out of turn, and is served if its
 * client is still there. Only the listener's thread uses it.
 */
final class ConnectionQueue extends ChannelInboundHandlerAdapter {
  private static final int AT_ONCE = 4;
  private static final int MAX_WAITING = 4_096;

  static final long OVERDUE_MILLIS = 2_000;

  private record Waiting(Channel channel, Future<?> overdue) {
    Channel leave() {
      overdue.cancel(false);
      return channel;
    }
  }

  private final LongSupplier room;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private int entering;

  /** {@code room} is how many more connections may be open. Those that wait here count too. */
  ConnectionQueue(LongSupplier room) {
    this.room = room;
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    Future<?> overdue =
        listener.executor().schedule(() -> letInOldest(listener), OVERDUE_MILLIS, MILLISECONDS);
    waiting.addLast(new Waiting((Channel) accepted, overdue));
    if (waiting.size() > Math.min(MAX_WAITING, room.getAsLong())) {
      turnAway(waiting.removeFirst());
    }
    letIn(listener);
  }

  @Override
  public void channelInactive(ChannelHandlerContext listener) {
    waiting.forEach(ConnectionQueue::turnAway);
    waiting.clear();
    listener.fireChannelInactive();
  }

  /** It has no event loop yet to close it in order. */
  private static void turnAway(Waiting connection) {
    connection.leave().unsafe().closeForcibly();
  }

  private void letIn(ChannelHandlerContext listener) {
    while (entering < AT_ONCE && !waiting.isEmpty()) {
      Channel channel = waiting.removeLast().leave();
      listener.fireChannelRead(channel); // Gives it its event loop.
      if (channel.isOpen()) { // A server that is stopping closes it instead.
        entering++;
        afterNextTurn(
            channel.eventLoop(), () -> listener.executor().execute(() -> entered(listener)));
      }
    }
  }

  private void letInOldest(ChannelHandlerContext listener) {
    Channel channel = waiting.removeFirst().channel();
    channel.pipeline().addFirst(new HangUpCheck());
    listener.fireChannelRead(channel);
  }

  private void entered(ChannelHandlerContext listener) {
    entering--;
    letIn(listener);
  }

  /** A timer that is set in one turn goes off after the next one has read every socket. */
  static void afterNextTurn(EventLoop loop, Runnable task) {
    loop.execute(() -> loop.schedule(task, 0, MILLISECONDS));
  }
}
