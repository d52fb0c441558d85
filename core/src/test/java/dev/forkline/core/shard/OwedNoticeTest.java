package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A notice that is dear to evaluate is worked out aside, and is still sent exactly once. */
class OwedNoticeTest {
  private static final String NOTICES =
      """
      on_failure: {tool: chat, args: {failed: "${{ failure.step + '!' }}"}}
      on_doubt: {tool: chat, args: {doubted: "${{ failure.step + '?' }}"}}
      """;

  private static Story dear(String steps) {
    var story = new Story(NOTICES + "steps: " + steps);
    story.submit("a");
    story.time.ration = -1;
    story.pass(1);
    return story;
  }

  private static Story refused() {
    Story story = dear("[{id: go, approval: {message: ok}}, {id: act, tool: page}]");
    story.ask(new Request.Decide(Story.key("a"), "go", false, "", "test"));
    return story;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusalHoldsWhileItsNoticeIsWorkedOut(boolean election) {
    Story story = refused();
    assertThat(story.writes).isEmpty();
    if (election) {
      story.time.jobs.clear();
      story.failOver();
    }
    assertThat(story.ask(new Request.Decide(Story.key("a"), "go", true, "", "test")))
        .isInstanceOf(Reply.Refused.class);

    story.workAside();

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{'failed':'go!'}");
  }

  @Test
  void aCancelDropsIt() {
    Story story = refused();

    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.workAside();

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.writes).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", on_doubt: continue"})
  void aDoubtsNoticeOutlivesItsLeader(String option) {
    Story story = dear("[{id: act, tool: page%s}]".formatted(option));
    story.endWrite(new Outcome.Unknown("500", 0));
    assertThat(story.writes).hasSize(1);

    story.time.jobs.clear();
    story.failOver();
    story.workAside();
    story.workAside();

    assertThat(story.writtenArgs()).containsExactly("{}", "{'doubted':'act?'}");
    assertThat(story.status("a")).isEqualTo(option.isEmpty() ? Status.IN_DOUBT : Status.COMPLETED);
  }
}
