package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class InputOrderTest {
  @Test
  void anInputsValuesKeepTheOrderOfTheirKeys() {
    Json given = Json.parse("{\"sort\":{\"time\":1,\"host\":2},\"limit\":5}");

    assertThat(new BodyTree.Value("input", 100, true).of(given.tree()))
        .hasToString("{\"limit\":5,\"sort\":{\"time\":1,\"host\":2}}");
  }
}
