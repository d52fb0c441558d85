package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large values live in the store, and a leader reads them when an expression asks. */
class StoredValuesTest {
  private static final String LIST = "[" + "'0123456789',".repeat(15_000) + "'last']";
  private static final String GATED =
      """
      steps:
        - {id: look, tool: logs}
        - {id: ask, approval: {message: "${{ size(steps.look) }} and ${{ size(input.all) }}"}}
        - {id: act, tool: page, args: {a: "${{ steps.look[15000] }}", b: "${{ input.all[0] }}"}}
      """;

  private static Story waiting(int format) {
    var story = new Story(GATED);
    story.storedAs = new OlderRecords(format);
    story.ask(Story.submission("a", "{'all': %s}".formatted(LIST)));
    story.reply("look", LIST);
    story.pass(10);
    return story;
  }

  @ParameterizedTest
  @ValueSource(ints = {Formats.FIRST, Formats.SECOND})
  void aNewLeaderReadsAWaitingWorkflowsValuesOnlyWhenItGoesOn(int storedIn) {
    Story story = waiting(storedIn);
    story.storedAs = null;
    story.piecesRead = 0;

    story.failOver();
    story.pass(60_000);
    assertThat(story.piecesRead).isZero();
    assertThat(story.get("a").progress().phase().toString()).contains("15001 and 15001");

    story.ask(new Request.Decide(Story.key("a"), "ask", true, "", "test"));
    story.pass(10);
    assertThat(story.writtenArgs()).containsExactly("{'a':'last','b':'0123456789'}");
  }

  @Test
  void aRunningWorkflowLetsGoOfAnOutputOnceItIsCommitted() {
    var story =
        new Story(
            """
            steps:
              - {id: look, tool: logs}
              - {id: more, tool: logs, args: {n: "${{ size(steps.look) }}"}}
              - {id: act, tool: page, args: {n: "${{ size(steps.look) + steps.more }}"}}
            """);
    story.submit("a");
    WeakReference<byte[]> text = replyUnwired(story);
    story.pass(10);

    story.forOperators.clear();
    System.gc();
    assertThat(text.get()).isNull();
    story.reply("more", "1");
    story.pass(10);
    assertThat(story.writtenArgs()).containsExactly("{'n':15002}");
  }

  private static WeakReference<byte[]> replyUnwired(Story story) {
    var outcome = new Outcome.Succeeded(Story.json(LIST), null);
    var ended = new FromWorker.ReadEnded(story.reads.getFirst().call().id(), outcome, 1);
    story.on(new Event.Reported(Story.WORKER, ended));
    return new WeakReference<>(outcome.output().bytes());
  }

  @Test
  void aWritesArgumentsAreLoggedOnceHoweverOftenItIsTried() {
    var story = new Story("steps: [{id: act, tool: page, args: {all: '${{ input.all }}'}}]");
    story.ask(Story.submission("a", "{'all': %s}".formatted(LIST)));
    story.pass(10);
    story.batches.clear();

    for (int attempt = 1; attempt <= 3; attempt++) {
      story.endWrite(new Outcome.NotApplied("no connection", 0, false));
      story.failOver();
      story.pass(1000);
    }

    assertThat(story.writes).hasSize(4);
    assertThat(story.writes)
        .map(write -> write.call().args())
        .containsOnly(story.writes.getFirst().call().args());
    assertThat(story.batches.stream().mapToInt(batch -> Codec.encode(batch).length).sum())
        .isLessThan(LIST.length() / 10);
  }

  @Test
  void largeItemsAndADoubtSurviveANewLeader() {
    var story =
        new Story(
            "steps: [{id: act, tool: page, for_each: [1, 2], args: {all: '${{ input.all }}'}}]");
    story.ask(Story.submission("a", "{'all': %s}".formatted(LIST)));
    story.pass(10);
    story.endWrite(Story.success(LIST));
    story.endWrite(new Outcome.Unknown("500", 0));
    story.failOver();
    story.pass(10);
    assertThat(story.doubt("a").args()).isEqualTo(story.writes.getLast().call().args());

    story.resolve("a", "act", story.doubt("a").attempt(), null, true);
    story.ask(new Request.Cancel(Story.key("a"), "test"));
    story.endWrite(Story.success("2"));

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(story.get("a").steps().getFirst().output())
        .isEqualTo(Story.json(List.of(LIST, "2").toString()));
  }
}
