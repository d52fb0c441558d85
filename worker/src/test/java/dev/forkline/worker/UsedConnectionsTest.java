package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.Origin;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.Sending;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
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

/** Which connection a write to a tool that deduplicates takes. The clock moves only when told. */
@Timeout(120)
class UsedConnectionsTest {
  private static final long STEADY_MILLIS = 10_000;
  private static final long TIMEOUT_MILLIS = 600_000;

  private final AtomicLong clock = new AtomicLong();
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
  private final Http http =
      new Http(
          new Bootstrap().channel(NioSocketChannel.class), new Proxies(Map.of()), loop, clock::get);
  private final ScriptedTool tool = new ScriptedTool();

  UsedConnectionsTest() throws IOException {}

  @AfterEach
  void stop() throws IOException {
    loop.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    tool.close();
  }

  @Test
  void writesShareOneOnceTheirServerHasKeptItsConnectionsForAWhile() throws Exception {
    write();
    write();
    clock.set(STEADY_MILLIS);
    write();
    write();
    read();

    assertThat(connectionsUsed()).containsExactly(0, 1, 2, 2, 2);
  }

  @Test
  void noWriteTakesOneThatItsServerMayBeTimingOut() throws Exception {
    becomeSteady();
    clock.addAndGet(1_001);
    write();

    assertThat(connectionsUsed()).containsExactly(0, 0, 1);
  }

  @Test
  void aServerThatDropsAConnectionSoonAfterAReplyGetsWritesOnNewOnes() throws Exception {
    becomeSteady();
    tool.connections.getFirst().shutdownOutput();
    Rig.until(tool.connections.getFirst()::isClosed);
    read();
    write();

    assertThat(connectionsUsed()).containsExactly(0, 0, 1, 2);
  }

  @Test
  void aWriteWhoseUsedConnectionBreaksMayHaveLeftAndIsNotSentAgain() throws Exception {
    becomeSteady();
    tool.script = request -> request.socket().close();

    assertThat(send(true, sending())).isInstanceOf(RequestEnding.Broken.class);
    assertThat(connectionsUsed()).containsExactly(0, 0, 0);
  }

  @Test
  void aWriteKeepsItsConnectionUntilItHasSucceededSoThatItsCutHitsNoOtherCall() throws Exception {
    becomeSteady();
    Sending refused = sending();
    send(true, refused);
    read();
    loop.submit(refused::cut).sync();
    Rig.until(tool.connections.getFirst()::isClosed);

    Sending applied = sending();
    send(true, applied);
    loop.submit(applied::succeeded).sync();
    loop.submit(applied::cut).sync();
    read();

    assertThat(connectionsUsed()).containsExactly(0, 0, 0, 1, 1, 1);
  }

  private void becomeSteady() throws Exception {
    read();
    clock.set(STEADY_MILLIS);
    read();
  }

  private void read() throws Exception {
    assertThat(send(false, new Sending(null))).isInstanceOf(RequestEnding.Replied.class);
  }

  private void write() throws Exception {
    Sending sending = sending();
    assertThat(send(true, sending)).isInstanceOf(RequestEnding.Replied.class);
    loop.submit(sending::succeeded).sync();
  }

  private Sending sending() {
    var sending =
        new Sending(
            new Sending.Watcher() {
              @Override
              public void left() {}

              @Override
              public void overdue(long timeoutMillis) {}

              @Override
              public void outlived(long timeoutMillis, String reason) {}
            });
    sending.takeLimitsOf(
        Tool.of(StandInLeader.tool("write", tool.url(), "deduplicates: 1h")), false);
    return sending;
  }

  private RequestEnding send(boolean write, Sending sending) throws Exception {
    var order =
        new Order(
            Origin.of(URI.create(tool.url()), null),
            new ToolRequest("POST", "/", Map.of(), new byte[0]),
            write,
            Long.MAX_VALUE,
            TIMEOUT_MILLIS,
            1_000,
            ReplyRoom.unlimited(),
            sending);
    var ending = new CompletableFuture<RequestEnding>();
    http.send(order, ending::complete);
    return ending.get();
  }

  private List<Integer> connectionsUsed() {
    return tool.seen.stream().map(seen -> tool.connections.indexOf(seen.socket())).toList();
  }
}
