package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.state.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read that leaves after a change of its tool was answered uses that change. */
class CurrentDefinitionTest {
  private static final String MENDED = "http://127.0.0.1/mended";

  private static String url(ToWorker.Read read) {
    return read.call().tool().tree().path("url").asText();
  }

  @Test
  void aNodeThatMayLackAChangeStartsNoReadUntilItIsCurrent() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: next, tool: owners}]");
    story.stage.planning = false;
    story.submit("a");
    story.stage.stale = true;
    story.stage.guess(Story.key("a"), "next", Story.json("{}"));
    story.reply("look", "1");
    story.pass(60_000);
    assertThat(story.readsOf("next")).isEmpty();

    story.stage.redefine("owners", "url", MENDED);
    story.stage.stale = false;
    story.pass(Backoff.RECHECK_MILLIS);
    assertThat(story.readsOf("next")).extracting(read -> url(read)).containsExactly(MENDED);
  }

  @Test
  void thatWaitUsesUpNoRetryTime() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    story.end(story.reads.getLast(), new Outcome.Unknown("HTTP 500", 0));
    story.stage.stale = true;
    story.pass(60_000);
    story.stage.stale = false;
    story.pass(Backoff.RECHECK_MILLIS);
    story.end(story.reads.getLast(), new Outcome.Unknown("HTTP 500", 0));
    story.pass(1_000);
    story.reply("look", "1");

    assertThat(story.reads).hasSize(3);
    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void readsThatQueueAtALimitGoToTheMendedUrl() {
    var story =
        new Story(
            "steps: [{id: look, tool: scarce, for_each: [1, 2, 3], args: {n: '${{ item }}'}}]");
    story.stage.planning = false;
    story.permits.full = true;
    story.submit("a");
    story.stage.redefine("scarce", "url", MENDED);
    story.permits.full = false;
    story.admit();
    story.pass(10);

    assertThat(story.reads).extracting(read -> url(read)).containsExactly(MENDED, MENDED, MENDED);
    assertThat(story.permits.open).isEqualTo(3);
  }

  @Test
  void aReadWhoseArgumentItsToolNoLongerUsesFailsUnsent() {
    var story =
        new Story("steps: [{id: pause, wait: 1s}, {id: look, tool: logs, args: {app: cart}}]");
    story.submit("a");
    story.stage.redefine("logs", "method", "GET");
    story.stage.redefine("logs", "query", Map.of("app", "${{ args.?service }}"));
    story.pass(1_100);

    assertThat(story.reads).isEmpty();
    assertThat(story.get("a").steps().getLast().error()).contains("\"app\"");
  }

  @Test
  void aReadThatWaitsForTheLogIsNotSentToTheOldUrl() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: next, tool: scarce}]");
    story.submit("a");
    story.replicating = false;
    story.reply("look", "1");
    story.stage.redefine("scarce", "url", MENDED);
    story.replicating = true;
    story.pass(10);

    assertThat(story.readsOf("next")).extracting(read -> url(read)).containsExactly(MENDED);
  }

  @ParameterizedTest
  @CsvSource({"description, new, 3", "timeout, 3m, 4", "output, body.hits, 6"})
  void aChangeInAStepsTurnRepeatsOnlyTheReadsThatItConcerns(String field, String value, int calls) {
    var story =
        new Story("steps: [{id: look, tool: logs, for_each: [1,2,3], args: {n: '${{ item }}'}}]");
    story.submit("a");
    story.end(story.reads.getFirst(), Story.success("1"));

    story.stage.redefine("logs", field, value);
    for (int read = 1; read < story.reads.size(); read++) {
      story.end(story.reads.get(read), Story.success("2"));
    }

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.reads).hasSize(calls);
  }

  @Test
  void aRaisedLimitGivesAReadNoMoreTime() {
    var story = new Story("steps: [{id: look, tool: logs}]");
    story.submit("a");
    for (int tick = 0; tick < 60; tick++) {
      if (tick == 30) {
        story.stage.redefine("logs", "max_concurrency", 20);
      }
      story.end(story.reads.getLast(), new Outcome.Unknown("HTTP 500", 0));
      story.pass(100);
    }

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.reads.getLast().call().tool().toString()).contains("max_concurrency");
  }
}
