package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.tool.ToolRequest;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.resolver.NoopAddressResolverGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Its channel is in memory, so the test decides what happens within one read. */
class HttpExchangeTest {
  private static final InetSocketAddress TOOL =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 80);
  private static final ByteBudget.Line LINE = new ByteBudget.Line("team", "tool");
  private static final String CHUNK = "a000\r\n" + "x".repeat(0xa000) + "\r\n";

  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected SocketAddress remoteAddress0() {
          return TOOL;
        }
      };
  private final List<RequestEnding> endings = new ArrayList<>();
  private boolean waited;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplyThatWaitedForRoomLeavesItsConnectionReading(boolean roomComesInTheSameRead) {
    var budget = new ByteBudget(1 << 20);
    ByteBudget.Reservation other = budget.portion(LINE);
    assertThat(other.growTo(2 << 20, () -> {})).isTrue();
    start(
        new ReplyRoom(budget.portion(LINE), () -> 0, () -> 0, _ -> {}),
        new BodySink() {
          @Override
          public boolean takes(HttpHeaders headers) {
            return true;
          }

          @Override
          public void received(byte[] piece) {
            waited |= !channel.config().isAutoRead();
            if (waited && roomComesInTheSameRead) {
              other.close();
            }
          }

          @Override
          public CompletableFuture<?> enough() {
            return new CompletableFuture<>();
          }
        });

    channel.writeInbound(
        Unpooled.copiedBuffer(
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + CHUNK.repeat(3) + "0\r\n\r\n",
            US_ASCII));

    assertThat(waited).isTrue();
    assertThat(endings).singleElement().isInstanceOf(RequestEnding.Replied.class);
    assertThat(channel.isOpen()).isTrue();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void start(ReplyRoom room, BodySink tap) {
    EventLoop loop = channel.eventLoop();
    Origin origin = Origin.of(URI.create("http://tool.test"), null);
    var request = new ToolRequest("GET", "/", Map.of(), new byte[0]);
    var backlogs = new UnacceptedWrites();
    var names = new Resolutions(NoopAddressResolverGroup.INSTANCE, new DefaultEventLoop(), () -> 0);
    new HttpExchange(
            new Order(origin, request, false, 1_000, 60_000, 1 << 20, room, new Sending(null)),
            30_000,
            new ToolConnection(origin, List.of(TOOL), loop.newSucceededFuture(channel)),
            tap,
            endings::add,
            new Connections(new Bootstrap(), names, LinkLocal.BARRED, backlogs, loop, () -> 0),
            backlogs,
            loop,
            new RareTimers(loop, () -> 0),
            () -> 0)
        .start();
  }
}
