package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommonReplyTest {
  private static final String USUAL =
      "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\ncontent-length: 12\r\n"
          + "Connection: keep-alive\r\n\r\n{\"a\": 12345}";

  private static final List<String> DAMAGE =
      List.of(
          "",
          " ",
          "\t",
          "\r",
          "\n",
          "\r\n",
          ":",
          ",",
          "0",
          "1",
          "4",
          "-",
          "\0",
          "é",
          "\r\nTransfer-Encoding: chunked",
          "\r\nContent-Length: 3",
          "\r\nConnection: Close",
          "\r\nX-Long: " + "x".repeat(300));

  @Test
  void whateverItAcceptsNettyReadsAlike() {
    var random = new Random(1);
    int accepted = 0;
    for (int round = 0; round < 50_000; round++) {
      var text = new StringBuilder(USUAL);
      for (int left = random.nextInt(4); left > 0; left--) {
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
      }
      ByteBuf rest = Unpooled.copiedBuffer(text, ISO_8859_1);
      ByteBuf first = rest.readSlice(text.length() - random.nextInt(16));
      CommonReply reply = CommonReply.begin(first);
      if (reply != null && (reply.fill(first) || reply.fill(rest))) {
        accepted++;
        assertAlike(reply, text.toString(), first.isReadable() || rest.isReadable());
      }
    }
    assertThat(accepted).isBetween(15_000, 40_000);
  }

  @Test
  void bytesAfterItsEndCloseTheConnection() {
    ByteBuf bytes = Unpooled.copiedBuffer(USUAL + USUAL, ISO_8859_1);

    assertThat(CommonReply.begin(bytes)).matches(reply -> reply.fill(bytes) && !reply.keepsAlive());
  }

  private static void assertAlike(CommonReply reply, String text, boolean hasMore) {
    var netty = new EmbeddedChannel(new HttpResponseDecoder(ToolConnection.LENIENT));
    netty.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
    HttpResponse head = netty.readInbound();
    LastHttpContent body = netty.readInbound();

    assertThat(head.decoderResult().isSuccess()).as(text).isTrue();
    assertThat(reply.status()).as(text).isEqualTo(head.status().code());
    assertThat(lines(reply.headers())).isEqualTo(lines(head.headers()));
    assertThat(new String(reply.body(), ISO_8859_1)).isEqualTo(body.content().toString(ISO_8859_1));
    assertThat(hasMore || reply.keepsAlive() == HttpUtil.isKeepAlive(head)).as(text).isTrue();
    body.release();
    netty.finishAndReleaseAll();
  }

  private static List<String> lines(HttpHeaders headers) {
    return headers.entries().stream().map(it -> it.getKey() + "=" + it.getValue()).toList();
  }
}
