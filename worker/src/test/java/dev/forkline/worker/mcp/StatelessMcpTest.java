package dev.forkline.worker.mcp;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatelessMcpTest {
  @ParameterizedTest
  @CsvSource({"1.0E7, 10000000", "3.0, 3", "-20, -20", "0, 0", "1.5E-4, 0.00015"})
  void aNumberInAHeaderIsInPlainDigits(String number, String header) {
    var schema = Map.of("properties", Map.of("n", Map.of("x-mcp-header", "N")));
    Json arguments = Json.parse("{\"n\":" + number + "}");

    assertThat(StatelessMcp.callHeaders("tool", schema, arguments::tree))
        .containsEntry("Mcp-Param-N", header);
  }
}
