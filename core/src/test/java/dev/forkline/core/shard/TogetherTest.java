package dev.forkline.core.shard;

import static dev.forkline.core.shard.GroupStory.REFUSED;
import static dev.forkline.core.shard.GroupStory.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TogetherTest {
  private static final String THREE =
      """
      deadline: 1h
      steps:
        - together:
            - {id: a, tool: page, args: {n: 1}}
            - {id: none, tool: page, if: "false"}
            - {id: b, tool: chat, args: {n: 2}, on_error: continue}
            - {id: c, tool: page, args: {n: 3}}
        - {id: after, tool: page, args: {n: 4, sum: "${{ steps.a + steps.c }}"}}
      """;
  private static final String KEYED =
      """
      steps:
        - together:
            - {id: a, tool: chat, args: {n: 1}}
            - {id: b, tool: page, args: {n: 2}, idempotency_key: k, idempotency_window: 1m}
      """;

  @Test
  void oneCommitCarriesAllIntentsAndNothingFollowsUntilAllAreSettled() {
    var group = new GroupStory(THREE);
    group.submit();

    assertThat(group.sent()).containsExactly(1, 2, 3);
    assertThat(
            group.story.batches.stream()
                .filter(
                    batch -> batch.facts().stream().anyMatch(Fact.WriteChanged.class::isInstance)))
        .hasSize(1);
    assertThat(group.story.writes)
        .extracting(it -> it.call().idempotencyKey())
        .doesNotHaveDuplicates();

    group.apply(3, 1);
    group.story.failOver();
    assertThat(group.sent()).containsExactly(1, 2, 3);
    group.apply(2, 4);

    assertThat(group.entries("w"))
        .containsExactly(
            "a COMPLETED 10",
            "none SKIPPED null",
            "b COMPLETED 20",
            "c COMPLETED 30",
            "after COMPLETED 40");
    assertThat(group.story.store().writes()).isEmpty();
  }

  @Test
  void aFailureShowsEveryMemberAndAResumeSendsOnlyThatOne() {
    var group = new GroupStory(THREE);
    group.submit();
    group.end(1, REFUSED);
    group.end(2, REFUSED);
    assertThat(group.status()).isEqualTo(Status.RUNNING);
    group.apply(3);

    assertThat(group.status()).isEqualTo(Status.FAILED);
    assertThat(group.entries("w"))
        .containsExactly("a FAILED null", "none SKIPPED null", "b FAILED null", "c COMPLETED 30");

    group.resume();
    group.story.failOver();
    group.apply(1, 4);
    assertThat(group.sent()).containsExactly(1, 2, 3, 1, 4);
    assertThat(group.story.writtenArgs().getLast()).isEqualTo("{'n':4,'sum':40}");
  }

  @Test
  void oneThatCannotBeEvaluatedFailsAloneAndNoneSeesAnother() {
    var group =
        new GroupStory(
            """
        steps:
          - together:
              - {id: a, tool: page, args: {n: "${{ input.missing }}"}, on_error: continue}
              - {id: b, tool: page, args: {n: "${{ size(steps) }}"}}
        """);
    group.submit();
    group.end(0, REFUSED);
    group.resume();
    group.apply(0);

    assertThat(group.sent()).containsExactly(0, 0);
    assertThat(group.entries("w:r1")).containsExactly("a FAILED null", "b COMPLETED 0");
  }

  @Test
  void eachDoubtIsShownToldOfOnceAndResolvedByItself() {
    var group = new GroupStory(THREE + "on_doubt: {tool: ticket, args: {n: 9}}");
    group.submit();
    group.end(3, UNKNOWN);
    group.end(1, UNKNOWN);
    group.story.failOver();
    assertThat(group.doubts()).containsExactly("a#1", "c#1");

    group.resolve("c", null, null);
    assertThat(group.doubts()).containsExactly("a#1");
    assertThat(group.sent()).containsExactly(1, 2, 3, 9, 9, 3);
    group.end(3, UNKNOWN);
    assertThat(group.resolve("c", null, null)).isInstanceOf(Reply.Refused.class);
    group.apply(3, 2);
    assertThat(group.resolve("a", null, "'no number'")).isInstanceOf(Reply.Refused.class);
    group.resolve("a", null, "5");

    assertThat(group.story.writtenArgs().getLast()).isEqualTo("{'n':4,'sum':35}");
  }

  @Test
  void aCancelShowsAHeldMemberAsUnsentOnceTheOthersAreSettled() {
    var group = new GroupStory(THREE);
    group.story.stage.heldTool = "chat";
    group.submit();
    group.apply(1);
    group.cancel();
    assertThat(group.status()).isEqualTo(Status.RUNNING);
    group.story.stage.heldTool = null;
    group.story.failOver();
    group.apply(3);

    assertThat(group.status()).isEqualTo(Status.CANCELLED);
    assertThat(group.sent()).containsExactly(1, 3);
    assertThat(group.entries("w")).hasSize(4).contains("b FAILED null");
    assertThat(group.step(2).error()).contains("not sent");
  }

  @Test
  void aCancelBeforeAnyHasLeftShowsNone() {
    var group = new GroupStory(THREE);
    group.story.stage.holding = true;
    group.submit();
    group.cancel();

    assertThat(group.status()).isEqualTo(Status.CANCELLED);
    assertThat(group.entries("w")).isEmpty();
  }

  @Test
  void aResumeSendsWhatADeadlineStoppedWhateverItsOnError() {
    var group = new GroupStory(THREE);
    group.story.stage.heldTool = "chat";
    group.submit();
    group.apply(1, 3);
    assertThat(group.status()).isEqualTo(Status.WAITING);
    group.story.pass(3_600_000);
    assertThat(group.status()).isEqualTo(Status.FAILED);

    group.story.stage.heldTool = null;
    group.resume();
    group.apply(2);
    assertThat(group.sent()).containsExactly(1, 3, 2, 4);
  }

  @Test
  void inSerialModeTheNextLeavesOnceTheLastIsSettledOrInDoubt() {
    var group = new GroupStory(THREE);
    group.submit(Mode.SERIAL, false);
    assertThat(group.sent()).containsExactly(1);
    group.end(1, UNKNOWN);
    assertThat(group.sent()).containsExactly(1, 2);
    group.end(2, REFUSED);
    assertThat(group.sent()).containsExactly(1, 2, 3);
  }

  @Test
  void aDryRunStopsAtTheFirstMemberThatIsNotSkipped() {
    var group = new GroupStory(THREE.replace("id: a,", "id: a, if: 'false',"));
    group.submit(Mode.SPECULATIVE, true);

    assertThat(group.sent()).isEmpty();
    assertThat(((Phase.Ended) group.story.get("w").progress().phase()).output())
        .isEqualTo(Story.json("{'step':'b','tool':'chat','args':{'n':2}}"));
  }

  @Test
  void aKeyIsSettledWithItsOwnWriteAndASharedReplyOutlastsItsWindow() {
    var group = new GroupStory(KEYED);
    group.story.submit("holder");
    group.end(1, UNKNOWN);
    group.apply(2);
    group.submit();
    group.end(1, UNKNOWN);
    group.story.pass(120_000);
    group.story.failOver();
    group.resolve("a", null, "0");

    assertThat(group.sent()).containsExactly(1, 2, 1);
    assertThat(group.step(1).sharedFrom()).isEqualTo("holder");
  }

  @Test
  void afterARestoreAWordOnOneMemberCoversNoOther() {
    var group = new GroupStory(KEYED);
    group.story.stage.holding = true;
    group.submit();
    group.story.restore(group.story.batches.size());
    group.story.stage.heldTool = "page";
    group.story.stage.holding = false;
    group.story.pass(2000);
    group.story.ask(new Request.Resolve(GroupStory.W, "a", 1, null, false, "test", true));
    group.story.stage.heldTool = null;
    group.story.failOver();

    assertThat(group.sent()).containsExactly(1);
    assertThat(group.doubts()).containsExactly("b#1");
  }

  @Test
  void largeRepliesAreAllKept() {
    var group = new GroupStory(THREE.replace("steps.a + steps.c", "size(steps.c)"));
    group.submit();
    for (int n = 3; n > 0; n--) {
      group.end(n, Story.success("'" + "x".repeat(3_000_000 + n) + "'"));
    }

    assertThat(group.story.writtenArgs().getLast()).isEqualTo("{'n':4,'sum':3000003}");
    assertThat(group.step(0).bytes()).isGreaterThan(3_000_000);
  }

  @Test
  void aMemberThatTheCancelsOwnLeaderCouldNotHaltIsHaltedByTheNext() {
    var group = new GroupStory(THREE);
    group.story.stage.heldTool = "chat";
    group.submit();
    Reply.Found state = group.story.get("w");
    Progress was = state.progress();
    var stop = new Progress.Stop("test", group.story.now());
    group.story.log(
        new Fact.Advanced(
            GroupStory.W,
            "story",
            state.submission().startedAt(),
            was.movedTo(0, was.phase(), was.items(), stop, was.turn())));
    group.story.stage.heldTool = null;
    group.story.failOver();

    assertThat(group.sent()).containsExactly(1, 3);
  }

  private static List<String> doubted(Reply reply) {
    return Stream.ofNullable(((Reply.Found) reply).remarks().next())
        .flatMap(next -> requireNonNull(next.doubts()).stream())
        .map(
            it ->
                it.tool() + " " + it.args() + " " + it.neededOutput() + " " + (it.write() != null))
        .toList();
  }

  @Test
  void aNewLeaderTellsOfADoubtInFullBeforeItHasWorkedOutTheGroup() {
    var group = new GroupStory(KEYED.replace("n: 1", "n: \"${{ size([7].map(x, x)) }}\""));
    group.submit();
    group.end(2, UNKNOWN);
    var before = requireNonNull(group.story.get("w").remarks().next());

    group.story.time.ration = 0;
    group.story.failOver();

    assertThat(group.story.time.jobs).isNotEmpty();
    assertThat(group.story.get("w").remarks().next()).isEqualTo(before);
    assertThat(doubted(group.story.get("w"))).containsExactly("page {\"n\":2} [] true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDoubtKeepsItsArgumentsWhileItsLateOutcomeIsUncommitted(boolean last) {
    var group = new GroupStory(THREE);
    group.submit();
    group.apply(last ? new int[] {1, 2} : new int[] {1});
    group.end(3, UNKNOWN);

    Reply shown = group.story.askWhile(Request.Get.now(GroupStory.W), () -> group.apply(3));

    assertThat(((Reply.Found) shown).progress().status()).isEqualTo(Status.IN_DOUBT);
    assertThat(doubted(shown)).containsExactly("page {\"n\":3} [] true");
  }
}
