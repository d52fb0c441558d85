package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever decides a group's doubts sees each one's write, and is judged by the others' replies. */
class GroupDoubtsTest {
  private static GroupStory list(String items, String more) {
    var group =
        new GroupStory(
            "steps:\n- {id: l, tool: page, for_each: %s, at_once: 3, args: {n: '${{ item + 0 }}'}%s"
                .formatted(items, more));
    group.submit();
    return group;
  }

  private static GroupStory twoInDoubt() {
    GroupStory group = list("[1, 2]", "}");
    group.end(1, GroupStory.UNKNOWN);
    group.end(2, GroupStory.UNKNOWN);
    return group;
  }

  private static List<NextStep.Doubted> described(Reply state) {
    return Stream.ofNullable(((Reply.Found) state).remarks().next())
        .flatMap(next -> requireNonNull(next.doubts()).stream())
        .toList();
  }

  @Test
  void anOutputIsTriedBesideTheReplyOfALaterItem() {
    GroupStory group = list("[1, 2]", "}\noutput: ${{ steps.l[0] + steps.l[1] }}");
    group.end(1, GroupStory.UNKNOWN);
    group.apply(2);

    assertThat(group.resolve("l", 0, "'2'")).isInstanceOf(Reply.Refused.class);
    group.resolve("l", 0, "2");
    assertThat(group.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void alsoIfAnEarlierItemHasNoCall() {
    GroupStory group =
        list(
            "[x, 1, 2]",
            ", on_item_error: continue}\noutput: ${{ steps.l[1].output + steps.l[2].output }}");
    group.end(1, GroupStory.UNKNOWN);
    group.apply(2);

    assertThat(group.resolve("l", 1, "'2'")).isInstanceOf(Reply.Refused.class);
    group.resolve("l", 1, "2");
    assertThat(group.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aTrueOutputIsTakenThoughOnlyALaterItemHasWhatIsSought() {
    GroupStory group = list("[1, 2]", "}\noutput: ${{ steps.l.filter(r, r > 10)[0] }}");
    group.end(1, GroupStory.UNKNOWN);
    group.apply(2);

    group.resolve("l", 0, "2");

    assertThat(group.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anOutputDoesNotStandForAnEarlierItemThatIsStillOpen() {
    GroupStory group = list("[1, 2]", "}\noutput: ${{ steps.l[0] + size(steps.l[1]) }}");
    group.end(2, GroupStory.UNKNOWN);

    group.resolve("l", 1, "'ab'");
    group.apply(1);

    assertThat(group.status()).isEqualTo(Status.COMPLETED);
  }

  @Test
  void anItemThatSharesAnothersWriteShowsThatWrite() {
    GroupStory group =
        list("[1, 2]", ", idempotency_key: '${{ item > 0 }}', idempotency_window: 1h}");
    group.end(1, GroupStory.UNKNOWN);

    List<NextStep.Doubted> both = described(group.story.get("w"));

    assertThat(both)
        .extracting(NextStep.Doubted::args)
        .hasSize(2)
        .containsOnly(Story.json("{'n':1}"));
    assertThat(both.getLast().write()).isNotNull().isEqualTo(both.getFirst().write());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void doubtsKeepTheirWritesWhileTheirEndsAreUncommitted(int settled) {
    GroupStory group = twoInDoubt();

    Reply shown =
        group.story.askWhile(
            Request.Get.now(GroupStory.W),
            () -> group.apply(IntStream.rangeClosed(1, settled).toArray()));

    assertThat(((Reply.Found) shown).progress().doubts()).hasSize(2);
    assertThat(described(shown))
        .extracting(NextStep.Doubted::args)
        .containsExactly(Story.json("{'n':1}"), Story.json("{'n':2}"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soTheyDoUnderALeaderThatHasNotBegunTheirTurn(boolean parked) {
    GroupStory group = twoInDoubt();
    List<NextStep.Doubted> before = described(group.story.get("w"));

    if (parked) {
      group.story.park("w");
    } else {
      group.story.time.ration = -1;
      group.story.failOver();
    }

    assertThat(described(group.story.get("w"))).hasSize(2).isEqualTo(before);
  }
}
