package dev.forkline.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.MemoryShare;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.vertx.core.http.Http1ServerConfig;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Here a connection that is cut off lingers, as it does while its event loop is behind. */
class MeteredDecoderTest {
  private static final int BOUND = 8 << 20;
  private static final int HEADERS = 6_000;
  private static final int HEAP_FOR_EACH_HEADER = 128;
  private static final String UNENDED = "GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(HEADERS);

  private final UnreadAnswers backlog = new UnreadAnswers(MemoryShare.fixed(BOUND));

  @Test
  void connectionsThatAreCutOffButNotYetGoneKeepWithinTheBound() {
    long keeping = flood().stream().filter(it -> it.inboundMessages().isEmpty()).count();

    assertThat(keeping * HEADERS * HEAP_FOR_EACH_HEADER).isBetween(1L, (long) BOUND);
  }

  @Test
  void theHeadersOfRefusedRequestsKeepWithinItToo() {
    long headers = 0;
    for (EmbeddedChannel channel : flood()) {
      if (channel.inboundMessages().peek() instanceof HttpRequest refused) {
        headers += refused.headers().getAll("a").size();
      }
    }

    assertThat(headers * HEAP_FOR_EACH_HEADER).isBetween(1L, (long) BOUND);
  }

  @Test
  void aUsualRequestIsReadMeanwhile() {
    flood();

    HttpRequest request =
        send("GET / HTTP/1.1\r\n" + "name: value\r\n".repeat(30) + "\r\n").readInbound();

    assertThat(request.decoderResult().isSuccess()).isTrue();
  }

  @Test
  void manyHeadersAreReadWhileThereIsRoomAndGiveItBack() {
    for (int i = 0; i < 100; i++) {
      HttpRequest request = send(UNENDED + "\r\n").readInbound();

      assertThat(request.headers().getAll("a")).hasSize(HEADERS);
    }
  }

  private List<EmbeddedChannel> flood() {
    return Stream.generate(() -> send(UNENDED)).limit(100).toList();
  }

  private EmbeddedChannel send(String text) {
    var config = new Http1ServerConfig().setMaxHeaderSize(ApiLimits.MAX_HEADER_BYTES);
    var channel = new EmbeddedChannel(new MeteredDecoder(config, backlog.open(() -> {})));
    channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
    return channel;
  }
}
