package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardsTest {
  private static final WorkflowKey KEY = new WorkflowKey("default", "a");

  @Test
  void aStaleNodeJudgesNoRequestThatNamesADefinition() {
    var prepare = new Request.Prepare(KEY, "new", Json.NULL, Mode.SPECULATIVE, Map.of(), 0);

    assertThat(Shards.restsOnDefinitions(prepare)).isTrue();
    assertThat(Shards.restsOnDefinitions(new Request.Look(KEY, "new"))).isTrue();
    assertThat(Shards.restsOnDefinitions(new Request.Cancel(KEY, "test"))).isFalse();
  }
}
