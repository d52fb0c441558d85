package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlike after a backup, the workers run on, and a key's shard and its holder's may disagree. */
class LostMajorityStoriesTest {
  private static final String KEYED =
      "steps: [{id: act, tool: page, idempotency_key: k, idempotency_window: 1h%s}]";
  private static final long HOUR_MILLIS = 3_600_000;

  /** The time for an attempt to leave, and for a late reply. Its tool's time-out comes on top. */
  private static final long LIFE_MILLIS = 124_000;

  @Test
  void aSenderThatRunsOnHasNotStoppedUntilItSaysSo() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    story.loseAllBut(story.batches.size());
    story.pass(2 * LIFE_MILLIS);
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

  private static Story loseAnOpenWrite() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: act, tool: page}]");
    story.submit("a");
    int kept = story.batches.size();
    story.reply("look", "{}");

    story.loseAllBut(kept);
    story.reply("look", "{}");
    return story;
  }

  @Test
  void oneThatOnlyTheLostReplicasKnewOfHasStoppedOnceNoAttemptCanBeOpen() {
    Story story = loseAnOpenWrite();
    long timeout = requireNonNull(story.stage.tool("default", "page")).timeoutMillis();
    assertThat(story.doubt("a").senderStopped()).isFalse();
    story.pass(LIFE_MILLIS);
    story.failOver();
    story.pass(timeout - 1);
    assertThat(story.doubt("a").senderStopped()).isFalse();
    assertThat(story.resolve("a", "act", 1, null, false)).isInstanceOf(Reply.Refused.class);

    story.pass(1);

    assertThat(story.doubt("a").senderStopped()).isTrue();
    story.resolve("a", "act", 1, null, false);
    assertThat(story.writes).hasSize(2);
  }

  @Test
  void untilThenForceSendsItAgainButUnderNoNewKey() {
    Story story = loseAnOpenWrite();
    var withNewKey =
        new Request.Resolve(Story.key("a"), "act", 1, null, true, "test", null, null, true);
    assertThat(story.ask(withNewKey)).isInstanceOf(Reply.Refused.class);

    story.resolve("a", "act", 1, null, true);
    assertThat(story.writes).hasSize(2);

    // The lost attempt may yet be applied, so the write cannot fail.
    story.endWrite(GroupStory.REFUSED);
    assertThat(story.status("a")).isEqualTo(Status.IN_DOUBT);
  }

  @Test
  void thatTimeRunsFromTheRestoresDate() {
    Story story = loseAnOpenWrite();
    var undated = Restore.afterALoss(requireNonNull(story.stage.restore).id());
    story.stage.restore = undated;
    story.pass(HOUR_MILLIS);
    story.stage.restore = undated.dated(story.now());
    story.pass(LIFE_MILLIS);
    assertThat(story.doubt("a").senderStopped()).isFalse();

    story.pass(LIFE_MILLIS);

    assertThat(story.doubt("a").senderStopped()).isTrue();
  }

  @Test
  void aKeyWhoseHolderIsLostAsksForOneWindow() {
    var story = new Story(KEYED.formatted(""));
    story.submit("a");
    SharedKey granted = grantOf(story);
    story.loseAllBut(0, new Fact.KeyChanged(granted));

    story.submit("b");
    assertThat(story.doubt("b").mayRepeat()).isTrue();
    assertThat(story.doubt("b").senderStopped()).isFalse();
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
    assertThat(story.doubt("b").senderStopped()).isFalse();
    story.pass(2 * LIFE_MILLIS);
    assertThat(story.doubt("b").senderStopped()).isTrue();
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

  @Test
  void oneThatIsSetAsideCannotSayThatItsKeyWasNeverUsed() {
    var story = new Story(KEYED.formatted(""));
    story.quarantine = new Quarantine(_ -> false, _ -> {});
    story.deliveringKeyMail = false;
    story.submit("a");
    story.on(new Event.Told(story.keyMail.remove()));
    story.quarantine.note(Story.bugOf("a"), story.get("a").submission(), 0);
    story.deliveringKeyMail = true;
    story.keyMail.clear();
    story.loseAllBut(story.batches.size());
    story.ask(new Request.Cancel(Story.key("a"), "test"));

    story.submit("b");

    assertThat(story.writes).isEmpty();
    assertThat(story.doubt("b").mayRepeat()).isTrue();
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
