package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class KeyAcrossReleasesTest {
  @Test
  @KnownBug("F13")
  void aKeyThatTheFirstReleaseSpeltWithAnExponentStillHolds() {
    var story =
        new Story(
            "steps: [{id: wake, tool: page, idempotency_key: '${{ string(input.at) }}',"
                + " idempotency_window: 2h}]");
    var key = new KeyId("default", "page", Digests.of("1.799222400123E9"));
    var holder = new WriteId(Story.key("old"), "n", "wake", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, Json.NULL, null, null, story.now());
    story.log(new Fact.KeyChanged(new SharedKey(key, holder, 7_200_000, receipt)));

    story.ask(Story.submission("a", "{'at':1799222400.123}"));

    assertThat(story.writes).isEmpty();
  }
}
