package dev.forkline.runbook.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LabelWorkTest {
  @Test
  void aLargeInputCostsOnlyTheLabelsThatGoThroughIt() {
    var runbook =
        Runbook.of(
            Json.parse(
                """
        {"kind": "runbook", "name": "r", "steps": [{"id": "a", "wait": "1s"}], "labels": {
          "app": "${{ regex.extract(input.pod, '^([a-z]+)-').orValue('') }}",
          "zone": "${{ input.?zone.orValue('none') }}",
          "kind": "${{ has(input.pod) ? 'pod' : 'node' }}",
          "dear": "${{ size(input.numbers) }}"}}
        """));
    var input =
        Json.parse("{\"pod\": \"cart-7\", \"numbers\": [%s1]}".formatted("1,".repeat(500_000)));

    assertThat(Labels.of(runbook, input))
        .isEqualTo(Map.of("app", "cart", "zone", "none", "kind", "pod"));
  }
}
