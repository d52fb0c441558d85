package dev.forkline.runbook.tool;

import static dev.forkline.runbook.Fixtures.tool;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ToolAddressTest {
  @ParameterizedTest
  @CsvSource({
    "http://Log_Store:9200/a, log_store:9200",
    "https://log_store, log_store:443",
    "http://[::1], [::1]:80"
  })
  void aServerIsNamedByItsHostAndPort(String url, String server) {
    assertThat(ToolAddress.of(tool("effect: read\nurl: " + url)).server()).isEqualTo(server);
  }
}
