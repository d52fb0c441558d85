package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Connects to the first of a name's addresses that answers. The next is tried as soon as one has
 * failed or been silent for a moment, as in RFC 8305. Nothing is sent on those that lose.
 */
final class AddressRace {
  private static final long HEAD_START_MILLIS = 250;

  private final EventLoop loop;
  private final List<InetSocketAddress> addresses;
  private final Function<InetSocketAddress, ChannelFuture> connect;
  private final List<ChannelFuture> started = new ArrayList<>(1);
  private final Promise<Channel> winner;
  private int failures;

  private AddressRace(
      EventLoop loop,
      List<InetSocketAddress> addresses,
      Function<InetSocketAddress, ChannelFuture> connect) {
    this.loop = loop;
    this.addresses = addresses;
    this.connect = connect;
    this.winner = loop.newPromise();
  }

  /** Call it on the loop. Cancelling the result ends the race. */
  static Future<Channel> run(
      EventLoop loop,
      List<InetSocketAddress> addresses,
      Function<InetSocketAddress, ChannelFuture> connect) {
    var race = new AddressRace(loop, addresses, connect);
    race.winner.addListener(_ -> race.closeLosers());
    race.start(0);
    return race.winner;
  }

  private void start(int index) {
    if (winner.isDone() || index != started.size() || index == addresses.size()) {
      return;
    }
    ChannelFuture attempt = connect.apply(addresses.get(index));
    started.add(attempt);
    if (index + 1 < addresses.size()) {
      loop.schedule(() -> start(index + 1), HEAD_START_MILLIS, MILLISECONDS);
    }
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            winner.trySuccess(attempt.channel());
          } else {
            // A channel that could not even be opened reports that on another thread.
            loop.execute(() -> failed(attempt.cause()));
          }
        });
  }

  private void failed(Throwable cause) {
    if (++failures == addresses.size()) {
      winner.tryFailure(cause);
    } else {
      start(started.size());
    }
  }

  private void closeLosers() {
    for (ChannelFuture attempt : started) {
      if (!attempt.channel().equals(winner.getNow()) && attempt.channel().isRegistered()) {
        attempt.channel().close();
      }
    }
  }
}
