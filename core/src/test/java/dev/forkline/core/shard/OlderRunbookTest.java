package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A workflow whose runbook has been replaced makes the requests that it was written for. */
class OlderRunbookTest {
  private static final String STEP = "steps: [{id: act, tool: page}]";
  private static final String NOTICE =
      "steps: [{id: no1, end: failed, reason: x}]\non_failure: {tool: page}";

  @ParameterizedTest
  @ValueSource(strings = {STEP, NOTICE})
  void aHeldWriteKeepsItsLastRequestAndGoesToTheCurrentHost(String runbook) {
    var story = new Story(runbook);
    story.stage.holding = true;
    story.submit("a");

    story.stage.redefine("page", "path", "/mended");
    story.stage.retireRunbook();
    story.stage.redefine("page", "path", "/for-the-new-runbook");
    story.stage.redefine("page", "url", "http://127.0.0.2/v2");
    story.failOver();
    story.stage.holding = false;
    story.pass(1_000);

    JsonNode sent = story.writes.getLast().call().tool().tree();
    assertThat(sent.path("path").asText()).isEqualTo("/mended");
    assertThat(sent.path("url").asText()).isEqualTo("http://127.0.0.2/page");
  }

  @ParameterizedTest
  @ValueSource(strings = {STEP, NOTICE})
  void aVersionThatTheCatalogHasForgottenKeepsTheRequestWithWhichItBegan(String runbook) {
    var story = new Story(runbook);
    story.stage.holding = true;
    story.submit("a");

    story.stage.forgetRunbook();
    story.stage.redefine("page", "path", "/for-the-new-runbook");
    story.stage.holding = false;
    story.pass(1_000);

    assertThat(story.writes.getLast().call().tool().tree().has("path")).isFalse();
  }

  @Test
  void anEarlyReadStillCountsAndALaterOneIsReadAsBefore() {
    var story = new Story("steps: [{id: look, tool: logs}, {id: next, tool: owners}]");
    story.submit("a");
    story.guess("a", "next", "{}");

    story.stage.retireRunbook();
    story.stage.redefine("owners", "output", "body.team");
    story.stage.redefine("logs", "output", "body.lines");
    story.end(story.readsOf("look").getLast(), new Outcome.Unknown("HTTP 500", 0));
    story.pass(1_000);
    story.reply("look", "1");

    assertThat(story.readsOf("look")).hasSize(2);
    assertThat(story.readsOf("next")).hasSize(1);
    assertThat(story.reads).noneMatch(read -> read.call().tool().tree().has("output"));
  }
}
