package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** After a restore, no word on one member of a group lets a resume send another. */
class UnaskedMemberTest {
  private static final String RUNBOOK =
      """
      deadline: 1m
      steps:
        - together:
            - {id: a, tool: chat, args: {n: 1}}
            - {id: b, tool: page, args: {n: 2}, idempotency_key: k, idempotency_window: 1h}
      """;

  private final GroupStory group = new GroupStory(RUNBOOK);
  private final Story story = group.story;

  /** The first member asks, and the second is held before it can. */
  private void restore() {
    story.stage.planning = false;
    story.stage.holding = true;
    group.submit();
    story.restore(story.batches.size());
    story.stage.heldTool = "page";
    story.stage.holding = false;
    story.pass(2000);
  }

  private void sendRest(String step) {
    story.ask(new Request.Resolve(GroupStory.W, step, 1, null, false, "test", true));
  }

  private Reply.Found resume() {
    assertThat(group.status()).isEqualTo(Status.FAILED);
    story.stage.heldTool = null;
    story.writes.clear();
    var resumed = (Reply.Found) story.ask(new Request.Resume(GroupStory.W, "test"));
    story.pass(2000);
    return story.get(resumed.submission().key().id());
  }

  private void assertThatItsResumeAsks() {
    Reply.Found resumed = resume();

    assertThat(group.sent()).isEmpty();
    assertThat(resumed.progress().doubts()).anyMatch(it -> it.isAt("b", null));
    assertThat(((Phase.Ended) story.get("w").progress().phase()).error())
        .contains("the old cluster may have got further");
  }

  @Test
  void oneThatTheDeadlineStopsAfterTheWord() {
    restore();
    sendRest("a");
    group.apply(1);
    story.pass(60_000);

    assertThatItsResumeAsks();
  }

  @Test
  void oneThatTheDeadlineStopsBeforeTheWord() {
    restore();
    story.pass(60_000);
    sendRest("a");

    assertThatItsResumeAsks();
  }

  @Test
  void oneWhoseWorkflowIsParkedAtTheDeadline() {
    restore();
    sendRest("a");
    group.apply(1);
    story.park("w");
    story.pass(60_000);

    assertThatItsResumeAsks();
  }

  @Test
  void onceEachHasHadItsWordTheResumeAsksNoMore() {
    restore();
    sendRest("a");
    group.apply(1);
    story.stage.heldTool = null;
    story.pass(2000);
    sendRest("b");
    group.end(2, GroupStory.REFUSED);

    assertThat(resume().progress().doubts()).isEmpty();
    assertThat(group.sent()).containsExactly(2);
  }

  @Test
  void oneThatHadFailedByTheBackup() {
    group.submit();
    group.end(2, GroupStory.REFUSED);
    story.pass(100);
    story.restore(story.batches.size());
    story.pass(2000);
    sendRest("a");
    group.apply(1);

    assertThatItsResumeAsks();
  }

  @Test
  void oneWhoseFailureIsTheLastThatTheBackupHas() {
    group.submit();
    int before = story.batches.size();
    group.end(2, GroupStory.REFUSED);
    story.pass(100);
    story.restore(before + 1);
    assertThat(story.get("w").progress().items().getFirst().timing().confirmedAt())
        .isLessThan(story.now() - 99);
    story.pass(2000);
    sendRest("a");
    group.apply(1);

    assertThatItsResumeAsks();
  }

  @Test
  void aGroupThatFailsOnlyAfterTheRestoreIsResumedUnasked() {
    story.restore(story.batches.size());
    story.pass(2000);
    group.submit();
    group.apply(1);
    group.end(2, GroupStory.REFUSED);

    assertThat(resume().progress().doubts()).isEmpty();
    assertThat(group.sent()).containsExactly(2);
  }

  @Test
  void aWordToAParkedWorkflowCoversNoOtherMemberEither() {
    story.stage.holding = true;
    group.submit(Mode.SERIAL, false);
    story.park("w");
    story.stage.holding = false;
    story.restore(story.batches.size());

    story.ask(new Request.Resolve(GroupStory.W, "a", 1, Story.json("1"), true, "test", true));
    story.quarantine = Quarantine.none();
    story.failOver();

    assertThat(group.sent()).isEmpty();
    assertThat(group.doubts()).containsExactly("b#1");
  }
}
