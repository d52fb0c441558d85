package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No backup has a secret, so a restored cluster cannot know the bytes that one was part of. */
class RestoredSecretTest {
  private final Story story = new Story("steps: [{id: act, tool: ticket}]");

  /** Only that key can stop a second page, if the old cluster did send the first. */
  @ParameterizedTest
  @ValueSource(strings = {"headers", "body"})
  void aRestoredWriteKeepsItsKey(String place) {
    sendAgainAfterARestore(place);

    assertThat(story.writes).hasSize(2);
    assertThat(story.writes.stream().map(it -> it.call().idempotencyKey()).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "body, 409, IN_DOUBT",
    "body, 422, IN_DOUBT",
    "body, 400, FAILED",
    "headers, 422, FAILED"
  })
  void aRefusalThatMayBeAboutARotatedSecretPutsItBackInDoubt(
      String place, int code, Status status) {
    sendAgainAfterARestore(place);

    story.endWrite(new Outcome.Rejected("HTTP " + code, code == 409));

    assertThat(story.status("a")).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"422, refused, IN_DOUBT", "400, HTTP 422, FAILED"})
  void itsStatusOutranksItsWords(int code, String words, Status status) {
    sendAgainAfterARestore("body");

    story.endWrite(new Outcome.Rejected(words, false, code));

    assertThat(story.status("a")).isEqualTo(status);
  }

  @Test
  void soItDoesWithNoRestore() {
    submitWithASecretIn("body");
    story.stage.holding = true;
    story.endWrite(new Outcome.Unknown("HTTP 502", 0));
    story.pass(120_000);
    story.stage.holding = false;
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);

    story.endWrite(new Outcome.Rejected("HTTP 422", false));

    assertThat(story.doubt("a").reason()).contains("another secret");
  }

  private void sendAgainAfterARestore(String place) {
    submitWithASecretIn(place);
    story.restore(story.batches.size());
    story.resolve("a", "act", story.doubt("a").attempt(), null, false);
  }

  private void submitWithASecretIn(String place) {
    story.stage.redefine("ticket", place, Map.of("key", "${{ secrets.ROUTING }}"));
    story.submit("a");
  }
}
