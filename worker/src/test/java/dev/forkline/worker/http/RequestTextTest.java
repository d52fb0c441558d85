package dev.forkline.worker.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.forkline.runbook.tool.ToolRequest;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestTextTest {
  private static String text(String target, Map<String, String> headers) {
    return RequestText.of(
            new ToolRequest("GET", target, headers, new byte[0]),
            Origin.of(URI.create("http://tool.test"), null),
            false,
            UnpooledByteBufAllocator.DEFAULT)
        .toString(ISO_8859_1);
  }

  @Test
  void aLaterHeaderReplacesAnEarlierOneInAnyCase() {
    var headers = new LinkedHashMap<String, String>();
    headers.put("accept", "its own");
    headers.put("Accept", "ours");
    headers.put("user-agent", "other");

    assertThat(text("/", headers))
        .containsIgnoringCase("accept: ours\r\n")
        .contains("user-agent: other\r\n")
        .doesNotContain("its own", "forkline");
  }

  @Test
  void noTextStartsALineOfItsOwn() {
    assertThatIllegalArgumentException().isThrownBy(() -> text("/\r\nA: b", Map.of()));
    assertThatIllegalArgumentException().isThrownBy(() -> text("/", Map.of("A", "b\r\nC: d")));
    assertThatIllegalArgumentException().isThrownBy(() -> text("/", Map.of("A: b\r\nC", "d")));
  }
}
