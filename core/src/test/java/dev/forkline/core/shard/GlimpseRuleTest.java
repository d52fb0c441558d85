package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scout or a hint changes no answer, whichever one a planner asks for. */
class GlimpseRuleTest {
  private static ToWorker.Read glimpse(Story story, Glimpse kind) {
    story.stage.glimpse = kind;
    story.guess("a", "look", "{}");
    story.stage.glimpse = null;
    ToWorker.Read read = story.reads.getLast();
    assertThat(read.version().glimpse()).isEqualTo(kind);
    assertThat(read.call().speculative()).isTrue();
    return read;
  }

  private static Story behindAWrite() {
    var story = new Story("steps: [{id: fix, tool: page}, {id: look, tool: logs}]");
    story.submit("a");
    return story;
  }

  @ParameterizedTest
  @EnumSource
  void itsReplyIsNotCommittedThoughItsRequestIsTheRealOne(Glimpse kind) {
    var story =
        new Story("steps: [{id: slow, tool: owners}, {id: look, tool: logs, hint: {tool: logs}}]");
    story.submit("a");
    ToWorker.Read read = glimpse(story, kind);
    story.end(read, Story.success("'early'"));
    story.failOver(
        new FromWorker.HeldRead(
            read.call().id(), read.version(), true, 1, Story.success("'early'"), 1));

    story.reply("slow", "1");
    story.reply("look", "'real'");

    assertThat(story.get("a").steps())
        .last()
        .extracting(StepRecord::output)
        .isEqualTo(Story.json("'real'"));
  }

  @ParameterizedTest
  @EnumSource
  void norIsItShared(Glimpse kind) {
    var story =
        new Story(
            "steps: [{id: slow, tool: owners}, {id: look, tool: metrics, hint: {tool: metrics}}]");
    story.submit("a");
    story.end(glimpse(story, kind), Story.success("'early'"));

    story.submit("b");
    story.reply("slow", "1");
    story.pass(100);

    assertThat(story.status("b")).isEqualTo(Status.RUNNING);
    assertThat(story.reads.getLast().call().workflow()).isEqualTo(Story.key("b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheScoutIsAnEarlyCallUnderAnyLeader(boolean newLeader) {
    Story story = behindAWrite();
    story.end(glimpse(story, Glimpse.SCOUT), new Outcome.Rejected("HTTP 404", false));
    if (newLeader) {
      story.failOver();
    }

    story.endWrite(Story.success("1"));

    assertThat(story.readsOf("look"))
        .extracting(it -> it.call().isEarly())
        .containsExactly(true, false);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aReadThatIsRejectedBesideItsScoutIsTriedAgainAlone() {
    Story story = behindAWrite();
    ToWorker.Read scout = glimpse(story, Glimpse.SCOUT);
    story.endWrite(Story.success("1"));

    story.end(story.reads.getLast(), new Outcome.Rejected("it is already running", true));
    story.end(scout, Story.success("1"));
    story.pass(1_000);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.end(story.reads.getLast(), new Outcome.Rejected("HTTP 409", true));
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void aScoutsRejectionDoesNotExcuseOrFailTheRealRead() {
    Story story = behindAWrite();
    story.end(glimpse(story, Glimpse.SCOUT), new Outcome.Rejected("HTTP 404", false));
    story.endWrite(Story.success("1"));
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);

    story.end(story.reads.getLast(), new Outcome.Rejected("HTTP 404", false));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
  }
}
