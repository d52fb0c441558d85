package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A workflow that ends while it is set aside shows each write that may have taken effect. */
class UnrecordedWritesTest {
  private static final String EACH =
      """
      deadline: 1m
      steps: [{id: wake, tool: page, for_each: [ann, bob, cy], args: {who: "${{ item }}"}%s}]
      """;

  private static Story story(String runbook) {
    var story = new Story(runbook);
    story.stage.planning = false;
    story.quarantine = new Quarantine(UncheckedIOException.class::isInstance, _ -> {});
    story.failOver();
    return story;
  }

  /** The first page is applied, and the second is at its tool. */
  private static Story atTheSecondPage() {
    Story story = story(EACH.formatted(""));
    story.submit("a");
    story.endWrite(Story.success("1"));
    return story;
  }

  private static void cancel(Story story) {
    story.ask(new Request.Cancel(Story.key("a"), "test"));
  }

  private static Reply resume(Story story) {
    return story.ask(new Request.Resume(Story.key("a"), "test"));
  }

  private static Phase.Ended end(Story story) {
    return (Phase.Ended) story.get("a").progress().phase();
  }

  private static List<String> shown(Story story) {
    story.failOver();
    assertThat(end(story).setAside()).isTrue();
    assertThat(end(story).error()).contains("members");
    return story.get("a").progress().items().stream()
        .map(it -> "%s %s %s".formatted(it.result(), it.args(), it.output()).replace('"', '\''))
        .toList();
  }

  @Test
  void aWriteThatEndsMeanwhileFollowsTheItemsBeforeIt() {
    Story story = atTheSecondPage();
    story.park("a");
    story.endWrite(Story.success("2"));

    story.pass(61_000);

    assertThat(shown(story))
        .containsExactly("COMPLETED {'who':'ann'} 1", "COMPLETED {'who':'bob'} 2");
    assertThat(resume(story)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void oneThatWasRefusedIsLeftToAResume() {
    Story story = atTheSecondPage();
    story.park("a");
    story.endWrite(new Outcome.NotApplied("429", 0, true));

    story.pass(61_000);

    assertThat(shown(story)).containsExactly("COMPLETED {'who':'ann'} 1");
    resume(story);
    assertThat(story.writtenArgs().getLast()).isEqualTo("{'who':'bob'}");
  }

  @Test
  void oneThatIsSetAsideItselfIsShownInDoubt() {
    Story story = atTheSecondPage();
    story.quarantine.note(Story.bugOf("a"), story.writes.getLast().write());
    story.failOver();

    cancel(story);

    assertThat(shown(story))
        .containsExactly("COMPLETED {'who':'ann'} 1", "IN_DOUBT {'who':'bob'} null");
  }

  @Test
  void theMembersOfAGroupKeepTheirNumbersAndOnlyTheFirstTheirLargeValues() {
    Story story = story(EACH.formatted(", at_once: 3"));
    story.submit("a");
    story.park("a");
    String large = "'%s'".formatted("x".repeat(200_000));
    List.copyOf(story.writes).forEach(write -> story.end(write, Story.success(large)));

    cancel(story);

    assertThat(shown(story)).endsWith("COMPLETED null null", "COMPLETED null null");
    List<StepRecord> items = story.get("a").progress().items();
    assertThat(items).extracting(StepRecord::item).containsExactly(0, 1, 2);
    assertThat(items.getFirst().output()).isEqualTo(Story.json(large));
  }
}
