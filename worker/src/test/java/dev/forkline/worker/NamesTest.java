package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.testkit.FreePorts;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.http.RequestEnding;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Names lead to ports on loopback, and the clock moves only when told. An unlisted name hangs. */
@Timeout(120)
class NamesTest {
  private final AtomicLong clock = new AtomicLong();
  private final Map<String, List<InetSocketAddress>> names = new ConcurrentHashMap<>();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Http http =
      new Http(
          new Bootstrap().channel(NioSocketChannel.class).resolver(new Directory()),
          new Proxies(Map.of()),
          loops.next(),
          clock::get);
  private final ScriptedTool first = new ScriptedTool();
  private final ScriptedTool second = new ScriptedTool();

  NamesTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    loops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    first.close();
    second.close();
  }

  @Test
  void readsOnAWarmConnectionMoveWithTheWrites() throws Exception {
    point("tool.test", first.port());
    assertAnswered(false, true, false);
    point("tool.test", second.port());

    clock.set(2_000);
    assertAnswered(false, true, false);

    assertThat(first.seen).hasSize(3);
    assertThat(second.seen).hasSize(3);
    Rig.until(first.connections.getFirst()::isClosed);
  }

  @Test
  void anAddressThatRefusesOrIsSilentIsPassedOver() throws Exception {
    var fillers = new ArrayList<Socket>();
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      // Once its backlog is full, the kernel leaves further connections unanswered.
      for (int i = 0; i < 2; i++) {
        fillers.add(new Socket(silent.getInetAddress(), silent.getLocalPort()));
      }
      point("tool.test", FreePorts.one(), silent.getLocalPort(), second.port());

      assertAnswered(true, false);
      assertThat(second.seen).hasSize(2);
    } finally {
      for (Socket filler : fillers) {
        filler.close();
      }
    }
  }

  @Test
  void aNameThatHangsKeepsItsLastAddressForAWhileAndDelaysNoOther() throws Exception {
    point("tool.test", first.port());
    assertAnswered(false);
    names.clear();
    clock.set(10_000);
    assertAnswered(true);

    clock.set(30_000);
    var hanging = send("tool.test", true, 600_000);
    point("other.test", second.port());
    assertThat(send("other.test", true, 600_000).get()).isInstanceOf(RequestEnding.Replied.class);
    assertThat(hanging).isNotDone();
    assertThat(send("tool.test", true, 50).get())
        .isEqualTo(new RequestEnding.NoConnection("tool.test could not be looked up in time"));
  }

  private void point(String name, int... ports) {
    names.put(
        name,
        IntStream.of(ports)
            .mapToObj(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .toList());
  }

  private void assertAnswered(boolean... writes) throws Exception {
    for (boolean write : writes) {
      assertThat(send("tool.test", write, 600_000).get()).isInstanceOf(RequestEnding.Replied.class);
    }
  }

  private CompletableFuture<RequestEnding> send(String name, boolean write, long timeoutMillis) {
    var origin = Origin.of(URI.create("http://" + name), null);
    var request = new ToolRequest("POST", "/", Map.of(), new byte[0]);
    var ending = new CompletableFuture<RequestEnding>();
    http.send(
        new Order(origin, request, write, Long.MAX_VALUE, clock.get() + timeoutMillis),
        ending::complete);
    return ending;
  }

  private final class Directory extends AddressResolverGroup<InetSocketAddress> {
    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
      return new AbstractAddressResolver<>(executor, InetSocketAddress.class) {
        @Override
        protected boolean doIsResolved(InetSocketAddress address) {
          return !address.isUnresolved();
        }

        @Override
        protected void doResolve(InetSocketAddress name, Promise<InetSocketAddress> promise) {
          throw new AssertionError("only one address was asked for");
        }

        @Override
        protected void doResolveAll(
            InetSocketAddress name, Promise<List<InetSocketAddress>> promise) {
          List<InetSocketAddress> found = names.get(name.getHostString());
          if (found != null) {
            promise.setSuccess(found);
          }
        }
      };
    }
  }
}
