package dev.forkline.core.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestsOfValuesTest {
  /** Earlier releases have stored these. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5_000})
  void packingALargeValueChangesNone(int items) {
    String value = "{\"b\":[1.0,null,true],\"a\":\"x\"},".repeat(items);
    String spelt = "{\"a\":\"text x\",\"b\":[\"number 1\",null,true]},".repeat(items);

    assertThat(Digests.ofValue(Json.parse("[" + value + "{}]")))
        .isEqualTo(Json.parse("[" + spelt + "{}]").digest());
  }
}
