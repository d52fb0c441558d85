package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stored runbook passes its notice a whole object, which validation would now refuse. */
class MisspeltNoticeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      args.f.?selector | false | {'selecter':'a'} | false
      args.f.?selector | false | {'selecter':'a','more':1} | false
      args.f.?selector | false | {'selector':'a','more':1} | true
      args.f.?selector | true | {'selecter':'a'} | true
      args.f.n == 1 ? 1 : args.f.selector | false | {'n':1,'more':1} | true
      """)
  void itIsReportedLostIfAFieldMayBeMisspelt(
      String read, boolean ignoresSpare, String object, boolean sent) {
    var story =
        new Story(
            "steps: [{id: stop, end: failed, reason: x}]\non_failure: {tool: page, args: {f: '${{ input }}'}}");
    story.stage.redefine("page", "body", Map.of("s", "${{ " + read + " }}"));
    story.stage.redefine("page", "ignore_spare_args", ignoresSpare);

    story.ask(Story.submission("a", object));

    assertThat(story.writes).hasSize(sent ? 1 : 0);
    assertThat(story.forOperators)
        .filteredOn(Effect.NoticeLost.class::isInstance)
        .hasSize(sent ? 0 : 1);
  }
}
