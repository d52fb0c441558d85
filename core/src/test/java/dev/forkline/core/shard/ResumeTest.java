package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Migrations;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

/** A resumed workflow means what its first run meant. */
class ResumeTest {
  private static final Outcome REFUSED = new Outcome.Rejected("404", false);
  private static final String LOOP =
      """
      steps:
        - {id: act, tool: page, for_each: [1, 2],
           args: {n: "${{ item }}", id: "${{ workflow.id }}", at: "${{ int(workflow.started_at) }}"}}
      on_failure: {tool: chat, args: {see: "${{ workflow.id }}"}}
      """;

  private static Reply resume(Story story, String id) {
    story.pass(5000);
    return story.ask(new Request.Resume(Story.key(id), "test"));
  }

  @Test
  void itsStepsSeeTheFirstRunsIdAndStartAndItsNoticesItsOwnId() {
    var story = new Story(LOOP);
    story.submit("a");
    story.endWrite(Story.success("{}"));
    story.endWrite(REFUSED);

    resume(story, "a");
    story.endWrite(REFUSED);
    resume(story, "a:r1");
    story.failOver();
    story.endWrite(Story.success("{}"));

    String second = "{'n':2,'id':'a','at':1000}";
    assertThat(story.writtenArgs())
        .containsExactly(
            "{'n':1,'id':'a','at':1000}", second, "{'see':'a'}", second, "{'see':'a:r1'}", second);
    assertThat(story.status("a:r2")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void itMeetsTheSameGuard() {
    var story =
        new Story(
            """
            steps:
              - {id: young, if: "int(workflow.started_at) < 1002", end: failed, reason: too soon}
              - {id: act, tool: page}
            """);
    story.submit("a");

    resume(story, "a");

    assertThat(story.status("a:r1")).isEqualTo(Status.FAILED);
    assertThat(story.writes).isEmpty();
  }

  @Test
  void itKeepsTheRulesOfAnOlderRelease() {
    var story = new Story(LOOP);
    story.underFormat(
        Formats.SECOND,
        () -> {
          story.submit("a");
          story.endWrite(REFUSED);
        });

    resume(story, "a");
    assertThat(story.get("a:r1").submission().rules()).isNull();
    assertThat(story.writes.getLast().call().rules()).isNull();

    story.submit("b");
    assertThat(story.get("b").submission().rules()).isNotNull();
    assertThat(story.writes.getLast().call().rules()).isNotNull();
  }

  @Test
  void anErrorsWordsKeepItFromResumingOnlyIfTheThirdFormatStoredThem() {
    var story = new Story("steps: [{id: act, tool: page}]");
    var lookalike = new Outcome.Rejected("404" + Migrations.UNRECORDED, false);
    story.underFormat(
        Formats.THIRD,
        () -> {
          story.submit("old");
          story.endWrite(lookalike);
        });
    story.submit("new");
    story.endWrite(lookalike);

    assertThat(resume(story, "old")).isInstanceOf(Reply.Refused.class);
    assertThat(resume(story, "new")).isInstanceOf(Reply.Found.class);
  }
}
