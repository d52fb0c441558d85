package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the connections that one server has yet to answer. If every open call kept dialling a
 * server that drops packets, their own packets would keep it down. So a server gets a few dials at
 * once, and one more for each that it has answered lately. One that answers thus doubles its share
 * with each round trip, and one that is silent falls back to the few. Use it on the loop.
 */
final class Dials {
  static final int FEW = 32;

  /** The kernel first repeats a dial after this long, so a slower answer shows a loss. */
  static final long LATELY_MILLIS = 1_000;

  /** The kernel repeats ever less often, so only a new dial soon finds a server that is back. */
  static final long PROBE_MILLIS = 250;

  private final EventExecutor loop;
  private final LongSupplier clock;
  private final long timeoutMillis;
  private final Map<Object, Server> servers = new HashMap<>();

  /** A dial fails once it has waited for its turn for {@code timeoutMillis}. */
  Dials(EventExecutor loop, LongSupplier clock, long timeoutMillis) {
    this.loop = loop;
    this.clock = clock;
    this.timeoutMillis = timeoutMillis;
  }

  /** Dials now, or in its turn, in which {@code urgent} ones go first. It may be cancelled. */
  Future<Channel> dial(Object server, boolean urgent, Supplier<Future<Channel>> connect) {
    return servers.computeIfAbsent(server, Server::new).dial(urgent, connect);
  }

  private record Waiting(Supplier<Future<Channel>> connect, long since) {}

  private final class Server {
    private final Object name;
    private final SequencedMap<Promise<Channel>, Waiting> urgent = new LinkedHashMap<>();
    private final SequencedMap<Promise<Channel>, Waiting> others = new LinkedHashMap<>();
    private final Deque<Long> answeredAt = new ArrayDeque<>();
    private int unanswered;

    Server(Object name) {
      this.name = name;
      loop.schedule(this::tick, PROBE_MILLIS, MILLISECONDS);
    }

    Future<Channel> dial(boolean isUrgent, Supplier<Future<Channel>> connect) {
      if (hasRoom() && !hasQueue()) {
        return start(connect);
      }
      var queue = isUrgent ? urgent : others;
      Promise<Channel> later = loop.newPromise();
      queue.put(later, new Waiting(connect, clock.getAsLong()));
      return later.addListener(_ -> queue.remove(later));
    }

    private Future<Channel> start(Supplier<Future<Channel>> connect) {
      long began = clock.getAsLong();
      unanswered++;
      return connect
          .get()
          .addListener(
              dialled -> {
                unanswered--;
                long now = clock.getAsLong();
                if (dialled.isSuccess() && now - began < LATELY_MILLIS) {
                  answeredAt.addLast(now);
                }
                if (hasQueue()) {
                  loop.execute(this::startWhatFits); // A dial can end at once, within its start.
                }
              });
    }

    private void startWhatFits() {
      while (hasQueue() && hasRoom()) {
        startNext();
      }
    }

    private void startNext() {
      var next = (urgent.isEmpty() ? others : urgent).pollFirstEntry();
      Promise<Channel> later = next.getKey();
      Future<Channel> dialled = start(next.getValue().connect());
      later.addListener(_ -> dialled.cancel(false));
      dialled.addListener(
          _ -> {
            if (!dialled.isSuccess()) {
              later.tryFailure(dialled.cause());
            } else if (!later.trySuccess(dialled.getNow())) {
              dialled.getNow().close();
            }
          });
    }

    private void tick() {
      expire(urgent);
      expire(others);
      if (hasQueue()) {
        startNext();
      }
      if (answeredLately() + unanswered == 0 && !hasQueue()) {
        servers.remove(name);
      } else {
        loop.schedule(this::tick, PROBE_MILLIS, MILLISECONDS);
      }
    }

    private void expire(SequencedMap<Promise<Channel>, Waiting> queue) {
      long now = clock.getAsLong();
      while (!queue.isEmpty() && now - queue.firstEntry().getValue().since() >= timeoutMillis) {
        queue
            .pollFirstEntry()
            .getKey()
            .tryFailure(new ConnectTimeoutException("earlier connections have had no answer"));
      }
    }

    private boolean hasQueue() {
      return !urgent.isEmpty() || !others.isEmpty();
    }

    private boolean hasRoom() {
      return unanswered < FEW + answeredLately();
    }

    private int answeredLately() {
      long now = clock.getAsLong();
      while (!answeredAt.isEmpty() && now - answeredAt.getFirst() >= LATELY_MILLIS) {
        answeredAt.removeFirst();
      }
      return answeredAt.size();
    }
  }
}
