package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlike after a backup, the workers run on, and a key's shard and its holder's may disagree. */
class LostMajorityStoriesTest {
  private static final String KEYED =
      "steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h%s}]";
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void aSenderThatRunsOnHasNotStoppedUntilItSaysSo() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.loseAllBut(story.batches.size());
    assertThat(story.doubt("a").senderStopped()).isFalse();
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Refused.class);

    // It says so too of an attempt whose success a lost leader has acknowledged.
    story.endWrite(new Outcome.NotSent());
    story.pass(10_000);

    assertThat(story.doubt("a").senderStopped()).isTrue();
    assertThat(story.doubt("a").restored()).isTrue();
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void itsSuccessSettlesThatWriteAndTheNextStillAsks() {
    var story = new Story("steps: [{id: act, tool: page}, {id: next, tool: page}]");
    story.submit("a");
    story.loseAllBut(story.batches.size());

    story.endWrite(Story.success("{}"));

    assertThat(story.doubt("a").write().step()).isEqualTo("next");
    assertThat(story.writes).hasSize(1);
  }

  @Test
  @KnownBug("KA1")
  void norHasOneThatOnlyTheLostReplicasKnewOf() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: act, tool: page}]");
    story.submit("a");
    int kept = story.batches.size();
    story.reply("look", "{}");

    story.loseAllBut(kept);
    story.reply("look", "{}");

    assertThat(story.doubt("a").senderStopped()).isFalse();
  }

  @Test
  void aKeyWhoseHolderIsLostAsksForOneWindow() {
    var story = new Story(KEYED.formatted(""));
    story.submit("a");
    SharedKey granted = grantOf(story);
    story.loseAllBut(0, new Fact.KeyChanged(granted));

    story.submit("b");
    assertThat(story.doubt("b").mayRepeat()).isTrue();
    story.resolve("b", "act", story.doubt("b").attempt(), "{}", false);
    assertThat(story.writes).hasSize(1);

    story.pass(HOUR_MILLIS + 1000);
    story.submit("c");
    assertThat(story.writes).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", on_doubt: continue"})
  void aHolderWhoseGrantIsLostKeepsItsKey(String options) {
    var story = new Story(KEYED.formatted(options));
    story.submit("a");
    story.endWrite(new Outcome.Unknown("gone", 0));
    story.loseAllBut(story.batches.size(), new Fact.KeyFreed(grantOf(story).id()));

    story.submit("b");
    assertThat(story.doubt("b").write().workflow()).isEqualTo(Story.key("a"));
    story.resolve("b", "act", story.doubt("b").attempt(), "{}", false);
    story.pass(HOUR_MILLIS / 2);
    story.submit("c");

    assertThat(story.status("c")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aLaterWorkflowGivesBackAKeyThatItHasNotUsed() {
    var story = new Story(KEYED.formatted(""));
    story.loseAllBut(0);
    story.deliveringKeyMail = false;
    story.submit("a");
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.deliveringKeyMail = true;
    story.pass(1000);
    assertThat(grantOf(story).holder().workflow()).isEqualTo(Story.key("a"));

    story.submit("b");

    assertThat(story.writes).hasSize(1);
  }

  private static SharedKey grantOf(Story story) {
    return story.batches.stream()
        .map(Batch::facts)
        .flatMap(List::stream)
        .filter(Fact.KeyChanged.class::isInstance)
        .map(fact -> ((Fact.KeyChanged) fact).key())
        .findFirst()
        .orElseThrow();
  }
}
