package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read waits 12 s for a place at its tool. That is its step's time unless guesses were there. */
class QueuedBehindGuessesTest {
  private static Story submit(String fields, boolean guessed) {
    var story = new Story("steps: [{id: look, tool: scarce, " + fields + "}]");
    story.stage.planning = false;
    story.submit("a");
    story.permits.guessed = guessed;
    story.permits.full = true;
    return story;
  }

  private static void waitForAPlace(Story story) {
    for (int second = 0; second < 12; second++) {
      story.pass(1_000);
    }
    story.permits.full = false;
    story.admit();
  }

  @ParameterizedTest
  @CsvSource({"true, RUNNING", "false, FAILED"})
  void aPollKeepsItsRounds(boolean guessed, Status status) {
    Story story = submit("until: output == 1, every: 1s, for: 5s", guessed);
    story.reply("look", "0");
    waitForAPlace(story);
    story.reply("look", "0");

    assertThat(story.status("a")).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"true, RUNNING", "false, FAILED"})
  void aReadKeepsItsRetries(boolean guessed, Status status) {
    Story story = submit("retry_for: 5s", guessed);
    story.end(story.reads.getLast(), new Outcome.Unknown("503", 0));
    waitForAPlace(story);
    story.end(story.reads.getLast(), new Outcome.Unknown("503", 0));

    assertThat(story.status("a")).isEqualTo(status);
  }
}
