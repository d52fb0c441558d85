package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write leaves with all that it was given, or not at all, and as often as its tool allows. */
class WriteAsGivenTest {
  private static final String WHOLE_INPUT = "steps: [{id: act, tool: page, args: '${{ input }}'}]";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'name':'cart','ready':false} | 1",
        "{'name':null,'ready':false} | 1",
        "{'nmae':'cart'} | 0"
      })
  void aWholeObjectMayHaveSpareFieldsIfItHasAllThatTheToolReads(String input, int writes) {
    var story = new Story(WHOLE_INPUT);
    story.stage.redefine("page", "body", Map.of("pod", "${{ args.?name }}"));

    story.ask(Story.submission("a", input));

    assertThat(story.writes).hasSize(writes);
  }

  @Test
  void anInputThatIsGivenAsNullIsSentUnderAComputedNameToo() {
    var story =
        new Story("steps: [{id: act, tool: page, args: {to: '${{ input[?input.field] }}'}}]");

    story.ask(Story.submission("a", "{'assignee':null,'field':'assignee'}"));

    assertThat(story.writtenArgs()).containsExactly("{'to':null}");
  }

  @Test
  void anInputThatIsGivenAsNullIsSent() {
    var story = new Story("steps: [{id: act, tool: page, args: {to: '${{ input.?assignee }}'}}]");

    story.ask(Story.submission("a", "{'assignee':null}"));

    assertThat(story.writtenArgs()).containsExactly("{'to':null}");
  }

  @Test
  void aWriteWithASecretBeginsAgainIfItsPausedWorkerNeverSentIt() {
    var story = new Story("steps: [{id: act, tool: ticket}]");
    story.stage.redefine("ticket", "body", Map.of("key", "${{ secrets.ROUTING }}"));
    story.submit("a");
    story.pass(8000);
    assertThat(story.writes).hasSize(2);

    story.end(story.writes.getFirst(), new Outcome.NotSent());
    story.endWrite(new Outcome.NotApplied("its worker has no digest of the original", 0, false));
    story.pass(2000);

    var last = story.writes.getLast().call();
    assertThat(story.writes).hasSize(3);
    assertThat(last.original()).isEqualTo(last.id());
  }

  @Test
  void anArgumentThatOnlyTheOutputReadsCountsAsDropped() {
    var story = new Story(WHOLE_INPUT);
    story.stage.redefine("page", "body", Map.of("labels", "${{ args.?selector }}"));
    story.stage.redefine("page", "output", Map.of("asked", "${{ args }}"));

    story.ask(Story.submission("a", "{'selecter':'cart'}"));

    assertThat(story.writtenArgs()).isEmpty();
  }

  @Test
  void aMisspeltNameInsideAnArgumentCountsAsDropped() {
    var story = new Story(WHOLE_INPUT);
    story.stage.redefine("page", "body", Map.of("labels", "${{ args.filter.?selector }}"));

    story.ask(Story.submission("a", "{'filter':{'selecter':'cart'}}"));

    assertThat(story.writtenArgs()).isEmpty();
  }
}
