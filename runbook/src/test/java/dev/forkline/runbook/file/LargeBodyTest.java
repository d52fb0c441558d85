package dev.forkline.runbook.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeBodyTest {
  @Test
  void aBodyIsNotReadPastTheLimitOfADocument() {
    String line = "\"" + "x".repeat(1 << 20) + "\",\n";
    byte[] body = ("{\"steps\": [" + line.repeat(15) + "0]}").getBytes(UTF_8);

    Reading reading = Documents.readBody(Document.Kind.RUNBOOK, "big", body, Map.of());

    assertThat(reading.problems())
        .singleElement()
        .asString()
        .startsWith("body:4: this document is larger");
  }
}
