package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Submission;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What began under the second format goes on under this one. */
class AcrossTheThirdFormatTest {
  @Test
  void aRunningWorkflowSendsItsWrite() {
    assertThat(heldAcrossTheUpgrade("{'name':'cart'}").writes).hasSize(1);
  }

  @Test
  void aRunningWorkflowSendsAWriteWithAnArgumentThatItsToolNeverUsed() {
    Story story = heldAcrossTheUpgrade("{'name':'cart','ready':false}");

    assertThat(story.writes).as(() -> story.get("a").steps().toString()).hasSize(1);
  }

  private static Story heldAcrossTheUpgrade(String input) {
    var story = new Story("steps: [{id: act, tool: page, args: '${{ input }}'}]");
    story.stage.redefine("page", "body", Map.of("pod", "${{ args.name }}"));
    story.stage.holding = true;
    story.underFormat(Formats.SECOND, () -> story.ask(Story.submission("a", input)));

    story.stage.holding = false;
    story.pass(1000);
    return story;
  }

  @Test
  void aLoopThatWasResumedBeforeSendsTheRest() {
    assertThat(resumedBeforeTheUpgrade("incident").writes).hasSize(1);
  }

  @Test
  void aLoopThatWasResumedBeforeSendsTheRestThoughItReadsItsId() {
    Story story = resumedBeforeTheUpgrade("${{ workflow.id }}");

    assertThat(story.writes).as(() -> story.get("a:r1").steps().toString()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "${{ workflow.started_at }}",
        "${{ int(workflow.started_at) }}",
        "item ${{ item }} of ${{ workflow.id }}, at ${{ workflow.started_at }}.",
        "${{ workflow.id + string(item) }}"
      })
  void andHoweverItsArgumentsReadItsWorkflow(String why) {
    assertThat(resumedBeforeTheUpgrade(why).writtenArgs())
        .singleElement()
        .asString()
        .contains("'n':2");
  }

  @Test
  void andThoughItsListReadsItsWorkflowToo() {
    Story story =
        resumedBeforeTheUpgrade("[1, 2].filter(n, workflow.id != '')", "${{ workflow.id }}");

    assertThat(story.writtenArgs()).containsExactly("{'n':2,'why':'a:r1'}");
  }

  @Test
  void andThoughItsItemsHoldItsWorkflow() {
    String list = "[1, 2].map(n, {'n': n, 'id': workflow.id, 'at': workflow.started_at})";

    assertThat(resumedWithArgs(list, "'${{ item }}'").writtenArgs())
        .singleElement()
        .asString()
        .contains("'n':2");
  }

  @Test
  void andThoughItsArgumentsAreOneExpression() {
    String args = "\"${{ {'n': item, 'at': int(workflow.started_at)} }}\"";

    assertThat(resumedWithArgs("[1, 2]", args).writtenArgs())
        .singleElement()
        .asString()
        .contains("'n':2");
  }

  @Test
  void andThoughItsItemsHoldATimeThatIsWorkedOutFromItsStart() {
    String list = "[1, 2].map(n, {'n': n, 'until': workflow.started_at + duration('1h')})";

    assertThat(resumedWithArgs(list, "'${{ item }}'").writes).hasSize(1);
  }

  @Test
  void butNotIfThatTimeIsAllThatTellsThemApart() {
    String list =
        "(workflow.id == 'a' ? [1, 2] : [2, 1]).map(n, {'at': int(workflow.started_at) + n})";

    assertThat(resumedWithArgs(list, "'${{ item }}'").writes).isEmpty();
  }

  @Test
  void butNotIfItsListNowHasAnotherOrder() {
    String list = "workflow.id == 'a' ? [1, 2] : [2, 1]";

    assertThat(resumedBeforeTheUpgrade(list, "${{ workflow.id }}").writes).isEmpty();
  }

  @Test
  void norIfOnlyAnExpressionThatReadsItsIdWouldShowThat() {
    String list = "workflow.id == 'a' ? [1, 2] : [2, 1]";
    String args = "{what: '${{ workflow.id + string(item) }}'}";

    assertThat(resumedWithArgs(list, args).writes).isEmpty();
  }

  private static Story resumedBeforeTheUpgrade(String why) {
    return resumedBeforeTheUpgrade("[1, 2]", why);
  }

  private static Story resumedBeforeTheUpgrade(String list, String why) {
    return resumedWithArgs(list, "{n: '${{ item }}', why: '%s'}".formatted(why));
  }

  /** A leader finds a resume as the second release logged it: with no origin, and no write yet. */
  private static Story resumedWithArgs(String list, String args) {
    String runbook =
        "steps: [{id: act, tool: page, for_each: \"${{ %s }}\", args: %s}]".formatted(list, args);
    var before = new Story(runbook);
    before.stage.holding = true;
    before.underFormat(Formats.SECOND, () -> before.submit("a"));
    before.stage.holding = false;
    before.pass(1000);
    before.endWrite(Story.success("{}"));
    before.endWrite(new Outcome.Rejected("403", false));
    before.pass(5000);
    before.ask(new Request.Resume(Story.key("a"), "test"));

    var after = new Story(runbook);
    for (var batch : before.batches) {
      after.log(
          batch.facts().stream()
              .filter(it -> !(it instanceof Fact.WriteChanged || it instanceof Fact.WriteMoved))
              .map(it -> it instanceof Fact.Started(var s) ? new Fact.Started(withNoOrigin(s)) : it)
              .toArray(Fact[]::new));
    }
    after.failOver();
    after.pass(1000);
    return after;
  }

  private static Submission withNoOrigin(Submission it) {
    return new Submission(
        it.key(),
        it.nonce(),
        it.runbook(),
        it.program(),
        it.input(),
        it.mode(),
        it.dryRun(),
        it.startedAt(),
        it.by(),
        it.traceParent(),
        it.resumedFrom(),
        it.ticket(),
        it.priority(),
        it.preparedAt(),
        null,
        null,
        null,
        null);
  }
}
