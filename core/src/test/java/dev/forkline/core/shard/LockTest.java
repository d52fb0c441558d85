package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockTest {
  private static final String RUNBOOK =
      """
      lock: {key: "site/${{ input.site }}", if_busy: %s}
      deadline: 1m
      steps:
        - {id: look, tool: logs}
        - {id: fix, tool: page, undo: {tool: page}}
        - {id: check, tool: health}
      """;

  private Story story = new Story(RUNBOOK.formatted("wait"));

  private long send(String id) {
    return story.send(Story.submission(id, "{'site': 'shop'}"));
  }

  private void submit(String... ids) {
    Stream.of(ids).forEach(this::send);
  }

  private List<String> lookers() {
    return story.readsOf("look").stream().map(it -> it.call().workflow().id()).distinct().toList();
  }

  private void failHolder() {
    story.end(story.reads.getLast(), GroupStory.REFUSED);
  }

  private void deliverMail() {
    story.deliveringKeyMail = true;
    story.pass(1);
  }

  @Test
  void waitersCallNothingAndKeepTheirOrderUnderANewLeader() {
    submit("m", "z", "gone", "a");
    story.ask(Story.submission("elsewhere", "{'site': 'blog'}"));
    story.ask(new Request.Cancel(Story.key("elsewhere"), "test"));
    assertThat(story.get("z").progress().phase()).isEqualTo(new Phase.Locking("site/shop"));
    story.ask(new Request.Cancel(Story.key("gone"), "test"));
    story.failOver();
    assertThat(lookers()).containsExactly("m", "elsewhere");
    failHolder();
    failHolder();
    failHolder();
    assertThat(lookers()).containsExactly("m", "elsewhere", "z", "a");
    assertThat(story.store().lockTickets()).isEmpty();
  }

  @Test
  void itIsHeldThroughAnUndoAndItsDoubtWhileTheWaitersDeadlineRuns() {
    submit("a", "late");
    story.reply("look", "1");
    story.endWrite(Story.success("1"));
    failHolder();
    story.endWrite(GroupStory.UNKNOWN);
    story.pass(61_000);
    submit("b");
    assertThat(story.status("late")).isEqualTo(Status.FAILED);
    assertThat(lookers()).containsExactly("a");
    story.resolve("a", "undo:fix", 1, "null", false);
    assertThat(lookers()).containsExactly("a", "b");
  }

  @Test
  void theWaitUsesUpNoneOfTheFirstStepsTime() {
    story =
        new Story(
            "lock: {key: k}\nsteps: [{id: look, tool: logs, until: output, every: 1s, for: 3s}, {id: rest, wait: 1m}]");
    submit("a", "b");
    story.reply("look", "true");
    story.pass(60_000);
    story.failOver();
    story.reply("look", "false");
    story.pass(1_000);
    story.reply("look", "true");
    assertThat(story.get("b").progress().phase()).isInstanceOf(Phase.Sleeping.class);
  }

  @Test
  void oneThatSkipsNamesTheHolderButAResumeWaitsAndADryRunTakesNone() {
    story = new Story(RUNBOOK.formatted("skip"));
    submit("first");
    failHolder();
    submit("a");
    var answer = (Reply.Found) requireNonNull(story.answers.get(send("b")));
    assertThat(answer.created()).isTrue();
    assertThat(answer.progress().status()).isEqualTo(Status.COMPLETED);
    assertThat(answer.progress().lock()).isEqualTo(new LockStanding("site/shop", null, "a"));
    story.ask(new Request.Resume(Story.key("first"), "test"));
    assertThat(story.status("first:r1")).isEqualTo(Status.WAITING);
    story.ask(
        new Request.Submit(
            Story.key("dry"),
            "story",
            Story.json("{'site': 'shop'}"),
            Mode.SERIAL,
            true,
            "test",
            null));
    assertThat(lookers()).containsExactly("first", "a", "dry");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wait", "skip"})
  void nobodyIsToldOfAHolderThatWasShownAsEnded(String ifBusy) {
    story = new Story(RUNBOOK.formatted(ifBusy));
    submit("a");
    story.deliveringKeyMail = false;
    failHolder();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    long answer = send("b");
    // From two shards, the wish could overtake the word that the holder has left.
    story.on(
        new Event.Told(requireNonNull(((KeyMessage.Numbered) story.keyMail.getLast()).message())));
    assertThat(story.keyMail.toString()).doesNotContain("Busy", "InLine");
    assertThat(story.answers).doesNotContainKey(answer);
    deliverMail();
    assertThat(((Reply.Found) requireNonNull(story.answers.get(answer))).progress().status())
        .isEqualTo(Status.RUNNING);
    assertThat(lookers()).containsExactly("a", "b");
  }

  @Test
  void aLeaderThatIsLostBeforeItTellsOfAnEndFreesItAllTheSame() {
    submit("a", "b");
    story.deliveringKeyMail = false;
    failHolder();
    story.keyMail.clear();
    story.deliveringKeyMail = true;
    story.failOver();
    assertThat(lookers()).containsExactly("a", "b");
  }

  @Test
  void noReplyFromBeforeTheLockIsShared() {
    story = new Story("lock: {key: k}\nsteps: [{id: look, tool: metrics}, {id: rest, wait: 1s}]");
    submit("a", "b");
    story.reply("look", "1");
    story.pass(1_100);
    assertThat(lookers()).containsExactly("a", "b");
  }

  @Test
  void aKeyThatCannotBeEvaluatedIsRefused() {
    assertThat(story.ask(Story.submission("a", "{}")))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.cause()).isEqualTo(Reply.Cause.INVALID));
  }

  @Test
  void theLineAsksItsHolderWhenThatOnesShardHasANewLeader() {
    submit("a");
    story.deliveringKeyMail = false;
    story.on(new Event.Told(new KeyMessage.Numbered(0, 9, 1, 1, null, null)));
    assertThat(story.keyMail.toString()).contains("Awarded");
  }
}
