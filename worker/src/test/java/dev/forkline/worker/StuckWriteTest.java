package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.call.ToolRequest;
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
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The clock moves only when told, so no connection closes for having been idle too long. */
@Timeout(120)
class StuckWriteTest {
  private static final long LATER_MILLIS = 5_000;
  private static final long TIMEOUT_MILLIS = 600_000;

  private final AtomicLong clock = new AtomicLong();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Http http =
      new Http(
          new Bootstrap().channel(NioSocketChannel.class),
          new Proxies(Map.of()),
          loops.next(),
          clock::get);
  private final ScriptedTool tool = new ScriptedTool();

  StuckWriteTest() throws IOException {
    tool.script =
        request -> {
          if (request.line().contains("/answered")) {
            request.reply(200, "{}");
          }
        };
  }

  @AfterEach
  void stop() throws IOException {
    loops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    tool.close();
  }

  @Test
  void readsGiveUpTheirConnectionsUntilTheToolIsSeenToAcceptOne() throws Exception {
    read();
    var write = sendUnansweredWrite();
    read();

    clock.set(LATER_MILLIS);
    Rig.until(tool.connections.getFirst()::isClosed);
    read();
    read();

    assertThat(connectionsUsed()).containsExactly(0, 1, 0, 2, 2);
    tool.seen.get(1).reply(200, "{}");
    assertThat(write.get()).isInstanceOf(RequestEnding.Replied.class);
  }

  @Test
  void aSlowWriteCostsNoConnectionIfALaterOneWasAnswered() throws Exception {
    read();
    sendUnansweredWrite();
    assertThat(send("/answered", true).get()).isInstanceOf(RequestEnding.Replied.class);

    clock.set(LATER_MILLIS);
    read();
    read();

    assertThat(connectionsUsed()).containsExactly(0, 1, 2, 0, 0);
  }

  private void read() throws Exception {
    assertThat(send("/answered", false).get()).isInstanceOf(RequestEnding.Replied.class);
  }

  private CompletableFuture<RequestEnding> sendUnansweredWrite() throws InterruptedException {
    var ending = send("/unanswered", true);
    Rig.until(() -> tool.seen.getLast().line().contains("/unanswered"));
    return ending;
  }

  private CompletableFuture<RequestEnding> send(String path, boolean write) {
    var origin = Origin.of(URI.create(tool.url()), null);
    var request = new ToolRequest("POST", path, Map.of(), new byte[0]);
    var ending = new CompletableFuture<RequestEnding>();
    http.send(new Order(origin, request, write, Long.MAX_VALUE, TIMEOUT_MILLIS), ending::complete);
    return ending;
  }

  private List<Integer> connectionsUsed() {
    return tool.seen.stream().map(seen -> tool.connections.indexOf(seen.socket())).toList();
  }
}
