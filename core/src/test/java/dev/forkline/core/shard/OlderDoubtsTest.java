package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.runbook.Tool;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Writes that were under way before an upgrade or a backup. */
class OlderDoubtsTest {
  private static final Outcome LOST = new Outcome.Unknown("502", 0);

  private final Story story =
      new Story(
          """
          steps:
            - {id: wake, tool: page, idempotency_key: k, idempotency_window: 10m}
          """);

  @Test
  void aKeysWindowRunsFromTheOneAttemptThatAnEarlierFormatMade() {
    story.stage.format = Formats.SECOND;
    story.submit("a");

    assertALateResolveSwallowsNoPage();
  }

  /** That format does not say when the last one left. */
  @Test
  @KnownBug("G4")
  void orFromTheLastOfSeveral() {
    story.stage.format = Formats.SECOND;
    story.submit("a");
    story.endWrite(new Outcome.NotApplied("429", 0, true));
    story.pass(1000);

    assertALateResolveSwallowsNoPage();
  }

  private void assertALateResolveSwallowsNoPage() {
    story.endWrite(LOST);
    int attempts = story.writes.size();
    story.stage.format = Formats.THIRD;
    story.passUnnoticed(3_600_000);
    story.failOver();

    story.resolve("a", "wake", attempts, "{}", false);
    story.submit("b");

    assertThat(story.writes).hasSize(attempts + 1);
  }

  @Test
  void aCancelOfItsHolderLetsNoSharerCarryOnPastARestoresDoubt() {
    var hasty =
        new Story(
            "steps: [{id: wake, tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue}]");
    hasty.submit("a");
    hasty.submit("b");
    hasty.restore(hasty.batches.size());

    hasty.ask(new Request.Cancel(Story.key("a"), "test"));

    assertThat(hasty.status("b")).isEqualTo(Status.IN_DOUBT);
    assertThat(hasty.doubt("b").restored()).isTrue();
    hasty.resolve("b", "wake", 1, "{}", false);
    assertThat(hasty.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(hasty.status("b")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aRestoredWriteThatAHoldHadTakenBackGoesToItsMendedTool() {
    var held = new Story("steps: [{id: act, tool: page}]");
    held.replicating = false;
    held.send(Story.submission("a", "{}"));
    held.stage.holding = true;
    held.replicating = true;
    held.pass(1000);
    held.restore(held.batches.size());
    held.stage.holding = false;
    held.pass(1000);

    held.stage.redefine("page", "url", "http://127.0.0.1/mended");
    held.resolve("a", "act", 2, null, false);

    assertThat(held.writes).hasSize(1);
    assertThat(Tool.of(held.writes.getFirst().call().tool()).url()).hasPath("/mended");
  }
}
