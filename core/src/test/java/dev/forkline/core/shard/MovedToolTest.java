package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A workflow of an older version never calls a tool at a site that the tool has left. */
class MovedToolTest {
  private static void move(Story story, String tool, String effect) {
    story.stage.retireRunbook();
    story.stage.replace(tool, "'effect':'%s','pool':'dc2','command':'run'".formatted(effect));
  }

  private static void assertThatItFailedUnsent(Story story) {
    assertThat(story.writes).isEmpty();
    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.get("a").steps().getLast().error()).contains("the call was not made");
  }

  @ParameterizedTest
  @CsvSource({"page, write", "logs, read", "page, read", "logs, write"})
  void aLaterStepFailsUnsent(String tool, String effect) {
    var story = new Story("steps: [{id: nap, wait: 1s}, {id: act, tool: %s}]".formatted(tool));
    story.submit("a");
    move(story, tool, effect);
    story.pass(2000);

    assertThat(story.reads).isEmpty();
    assertThatItFailedUnsent(story);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesAWriteThatIsHeldOrWhoseIntentIsOnItsWay(boolean held) {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.stage.holding = held;
    story.replicating = held;
    story.send(Story.submission("a", "{}"));
    move(story, "page", "write");
    story.stage.holding = false;
    story.replicating = true;
    story.pass(2000);

    assertThatItFailedUnsent(story);
  }

  @Test
  void soDoesAWriteThatCannotBeMadeWithTheNewCredentials() {
    var story = new Story("steps: [{id: nap, wait: 1s}, {id: act, tool: page, args: {who: me}}]");
    story.stage.redefine("page", "headers", Map.of("Authorization", "${{ args.who }}"));
    story.submit("a");
    story.stage.retireRunbook();
    story.stage.replace(
        "page",
        """
        'effect':'write','url':'https://new.test',
        'oauth':{'token_url':'https://new.test/token','client_id':'ID','client_secret':'SECRET'}
        """);
    story.pass(2000);

    assertThatItFailedUnsent(story);
  }

  @Test
  void aNoticeIsReportedLost() {
    var story = new Story("steps: [{id: no1, end: failed, reason: x}]\non_failure: {tool: page}");
    story.stage.holding = true;
    story.submit("a");
    move(story, "page", "write");
    story.stage.holding = false;
    story.pass(2000);

    assertThat(story.writes).isEmpty();
    assertThat(story.forOperators).anyMatch(Effect.NoticeLost.class::isInstance);
  }

  @Test
  void anEarlyReplyOfTheOldSiteIsNotCommitted() {
    var story = new Story("steps: [{id: first, tool: owners}, {id: act, tool: logs}]");
    story.submit("a");
    story.guess("a", "act", "{}");
    story.reply("act", "{}");
    move(story, "logs", "read");
    story.reply("first", "{}");

    assertThatItFailedUnsent(story);
  }

  @Test
  void aWriteThatMayHaveLeftKeepsItsPlace() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.submit("a");
    move(story, "ticket", "write");
    story.endWrite(GroupStory.UNKNOWN);
    story.pass(2000);

    assertThat(story.writes).hasSize(2);
    assertThat(story.writes.getLast().call().tool())
        .isEqualTo(story.writes.getFirst().call().tool());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatItsOldSiteHasNotAppliedIsNotSentThereAgain(boolean onAPersonsWord) {
    var story = new Story("steps: [{id: act, tool: page}]");
    story.submit("a");
    story.stage.redefine("page", "pool", "dc2");
    story.endWrite(
        onAPersonsWord ? GroupStory.UNKNOWN : new Outcome.NotApplied("refused", 0, false));
    if (onAPersonsWord) {
      story.resolve("a", "act", 1, null, false);
    }
    story.pass(2000);

    assertThat(story.writes).hasSize(1);
    assertThat(story.get("a").steps().getLast().error()).contains("another pool");
  }
}
