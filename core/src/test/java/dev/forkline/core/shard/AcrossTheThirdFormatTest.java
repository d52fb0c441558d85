package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Submission;
import dev.forkline.testkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What began under the second format goes on under the third. */
class AcrossTheThirdFormatTest {
  @Test
  void aKeyMadeOfAnInputThatIsGivenHolds() {
    assertThat(pagesAcrossTheUpgrade("{'region':'eu'}")).isOne();
  }

  @Test
  @KnownBug("F22")
  void aKeyMadeOfAnInputThatIsNotGivenHolds() {
    assertThat(pagesAcrossTheUpgrade("{}")).isOne();
  }

  private static int pagesAcrossTheUpgrade(String input) {
    var story =
        new Story(
            """
            inputs: {region: {type: string, default: null}}
            steps:
              - {id: wake, tool: page, idempotency_window: 2h,
                 idempotency_key: "cart/${{ input.?region.orValue('all') }}"}
            """);
    story.stage.format = Formats.SECOND;
    story.ask(Story.submission("a", input));
    story.endWrite(Story.success("{}"));

    story.stage.format = Formats.THIRD;
    story.ask(Story.submission("b", input));
    return story.writes.size();
  }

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
    story.stage.format = Formats.SECOND;
    story.stage.holding = true;
    story.ask(Story.submission("a", input));

    story.stage.format = Formats.THIRD;
    story.stage.holding = false;
    story.pass(1000);
    return story;
  }

  @Test
  void aLoopThatWasResumedBeforeSendsTheRest() {
    assertThat(resumedBeforeTheUpgrade("incident").writes).hasSize(1);
  }

  @Test
  @KnownBug("F20")
  void aLoopThatWasResumedBeforeSendsTheRestThoughItReadsItsId() {
    Story story = resumedBeforeTheUpgrade("${{ workflow.id }}");

    assertThat(story.writes).as(() -> story.get("a:r1").steps().toString()).hasSize(1);
  }

  /** A leader finds a resume as the second release logged it: with no origin, and no write yet. */
  private static Story resumedBeforeTheUpgrade(String why) {
    String runbook =
        "steps: [{id: act, tool: page, for_each: [1, 2], args: {n: '${{ item }}', why: '%s'}}]"
            .formatted(why);
    var before = new Story(runbook);
    before.stage.format = Formats.SECOND;
    before.submit("a");
    before.endWrite(Story.success("{}"));
    before.endWrite(new Outcome.Rejected("403", false));
    before.stage.format = Formats.THIRD;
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
        it.rules());
  }
}
