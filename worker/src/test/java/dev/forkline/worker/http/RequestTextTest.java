package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.forkline.runbook.call.ToolRequest;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTextTest {
  @Test
  void eachHeaderIsSentOnceWhateverItsCase() {
    var headers = new LinkedHashMap<String, String>();
    headers.put("user-agent", "the tool's");
    headers.put("Traceparent", "the tool's");
    headers.put("traceparent", "ours");
    headers.put("content-length", "99");

    assertThat(text("POST", "/é?a=1", headers, true))
        .isEqualTo(
            """
            POST /é?a=1 HTTP/1.1\r
            Host: tool:81\r
            Accept-Encoding: identity\r
            Content-Length: 2\r
            connection: close\r
            Traceparent: ours\r
            user-agent: the tool's\r
            \r
            {}""");
  }

  @Test
  void aReadShunsCachesAndKeepsItsConnection() {
    assertThat(text("POST", "/", Map.of(), false))
        .contains("\r\nCache-Control: no-cache, no-store\r\n")
        .doesNotContain("close");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\r\nB: c", "a\nb", "a\0b"})
  void noTextCanEndItsLine(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> text("POST", text, Map.of(), true));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> text("POST", "/", Map.of(text, "v"), true));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> text("POST", "/", Map.of("N", text), true));
  }

  private static String text(
      String method, String target, Map<String, String> headers, boolean write) {
    var request = new ToolRequest(method, target, headers, "{}".getBytes(UTF_8));
    var order = new Order(Origin.of(URI.create("http://tool:81"), null), request, write, 0, 0);
    return RequestText.of(order, false).in(UnpooledByteBufAllocator.DEFAULT).toString(UTF_8);
  }
}
