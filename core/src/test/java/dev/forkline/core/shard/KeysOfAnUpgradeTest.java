package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.expression.Dialect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fifth format's dialect changes the text of no shared key. */
class KeysOfAnUpgradeTest {
  private static final String LOOP = "{'b': 1, 'a': 2}.map(k, k).join(',')";
  private static final String KEYED = "tool: page, idempotency_window: 1h, idempotency_key:";

  @ParameterizedTest
  @ValueSource(strings = {LOOP, "string(size(','.split(',', -1)))"})
  void aKeyThatReadsItsItemHolds(String item) {
    var story =
        upgradedLater(
            "steps: [{id: p, for_each: \"[%s]\", %s '${{ item }}'}]".formatted(item, KEYED));
    story.submit("before");
    story.endWrite(Story.success("1"));

    story.stage.format = Formats.FIFTH;
    story.submit("after");

    assertThat(story.writes).hasSize(1);
    assertThat(story.get("after").steps().getFirst().sharedFrom()).isEqualTo("before");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{id: a, tool: logs}",
        "{id: z, tool: logs}, {id: a, tool: owners, args: {n: '${{ steps.z }}'}}",
        "{id: a, tool: owners, args: {n: \"${{ LOOP }}\"}}"
      })
  void theCallsThatAKeyReadsKeepTheirDialect(String reads) {
    assertThat(dialectOf(reads)).isEqualTo(Dialect.REVISED);
  }

  @Test
  void aLoopThatNoKeyReadsIsSorted() {
    assertThat(dialectOf("{id: z, tool: logs}, {id: a, tool: owners}")).isEqualTo(Dialect.SORTING);
  }

  @Test
  void orWhoseReplyMayRepeatALoopOfItsArguments() {
    var story =
        new Story("steps: [{id: p, args: {n: \"${{ %s }}\"}, %s k}]".formatted(LOOP, KEYED));
    story.submit("w");

    assertThat(story.writtenArgs()).containsExactly("{'n':'b,a'}");
  }

  @Test
  void aSharedWriteHasOneDialectThoughItsToolGainsALoopMeanwhile() {
    var story = new Story("steps: [{id: a, tool: logs}, {id: p, %s k}]".formatted(KEYED));
    story.submit("w");

    story.stage.redefine("page", "output", "${{ " + LOOP + " }}");
    story.reply("a", "1");

    assertThat(Dialect.of(story.writes.getFirst().call().rules())).isEqualTo(Dialect.REVISED);
  }

  @Test
  void soDoesAWriteWhoseReplyAnotherRunbooksKeyMayRead() {
    var story = new Story("steps: [{id: p, %s k}]".formatted(KEYED));
    story.stage.redefine("page", "output", "${{ " + LOOP + " }}");
    story.submit("w");

    assertThat(Dialect.of(story.writes.getFirst().call().rules())).isEqualTo(Dialect.REVISED);
  }

  /** The output of the tool "logs" has the loop, and a page's key reads the step "a". */
  private static Dialect dialectOf(String reads) {
    var story =
        new Story(
            "steps: [%s, {id: p, %s '${{ steps.a }}'}]"
                .formatted(reads.replace("LOOP", LOOP), KEYED));
    story.stage.redefine("logs", "output", "${{ " + LOOP + " }}");
    story.submit("w");
    return Dialect.of(story.reads.getFirst().call().rules());
  }

  private static Story upgradedLater(String runbook) {
    var story = new Story(runbook);
    story.stage.format = Formats.FOURTH;
    return story;
  }
}
