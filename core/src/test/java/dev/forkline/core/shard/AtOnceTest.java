package dev.forkline.core.shard;

import static dev.forkline.core.shard.GroupStory.REFUSED;
import static dev.forkline.core.shard.GroupStory.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

class AtOnceTest {
  private static GroupStory started(String list, String more) {
    var group =
        new GroupStory(
            "steps: [{id: s, tool: page, for_each: %s, at_once: 2, args: {n: '${{ item + 0 }}'}%s}]"
                .formatted(list, more));
    group.submit();
    return group;
  }

  @Test
  void theNextBatchWaitsForAllOfTheLast() {
    var group = started("[1, 2, 3]", "");
    group.apply(2);
    group.story.failOver();
    assertThat(group.sent()).containsExactly(1, 2);
    group.apply(1, 3);

    assertThat(group.entries("w")).containsExactly("s COMPLETED [10,20,30]");
  }

  @Test
  void aFailureStopsLaterBatchesAndAResumeFillsTheGap() {
    var group = started("[1, 2, 3, 4, 5]", "");
    group.apply(1, 2, 4);
    group.end(3, REFUSED);
    assertThat(group.entries("w")).containsExactly("s FAILED [10,20,null,40]");
    assertThat(group.step(0).error()).isEqualTo("after 3 of 5 items: item 2 failed: HTTP 404");

    group.resume();
    group.apply(3, 5);
    assertThat(group.sent()).containsExactly(1, 2, 3, 4, 3, 5);
    assertThat(group.entries("w:r1")).containsExactly("s COMPLETED [10,20,30,40,50]");
  }

  @Test
  void anItemThatCannotBeEvaluatedFailsAlone() {
    var group = started("[x, 2, 3]", "");
    group.apply(2);

    assertThat(group.sent()).containsExactly(2);
    assertThat(group.entries("w")).containsExactly("s FAILED [null,20]");
  }

  @Test
  void aDoubtIsNamedByItsPlaceInTheListAndOnlyWithThat() {
    var group = started("[x, 2, 3, 4]", ", on_item_error: continue");
    group.end(2, REFUSED);
    group.end(3, UNKNOWN);
    group.end(4, UNKNOWN);
    assertThat(group.doubts()).containsExactly("s2#1", "s3#1");

    assertThat(((Reply.Refused) group.resolve("s", null, "7")).cause())
        .isEqualTo(Reply.Cause.INVALID);
    assertThat(((Reply.Refused) group.resolve("s", 1, "7")).cause())
        .isEqualTo(Reply.Cause.CONFLICT);
    group.resolve("s", 3, "7");
    assertThat(group.resolve("s", 3, null)).isInstanceOf(Reply.Refused.class);
    group.resolve("s", 2, null);
    group.apply(3);

    assertThat(group.sent()).containsExactly(2, 3, 4, 3);
    assertThat(requireNonNull(group.step(0).output()).tree().findValuesAsText("output"))
        .containsExactly("null", "null", "30", "7");
  }

  @Test
  void aCancelSendsNoLaterBatch() {
    var group = started("[1, 2, 3]", ", on_error: continue");
    group.cancel();
    group.apply(1, 2);

    assertThat(group.sent()).containsExactly(1, 2);
    assertThat(group.status()).isEqualTo(Status.CANCELLED);
    assertThat(group.step(0).error()).startsWith("after 2 of 3 items").contains("not sent");
    assertThat(group.step(0).carriedOn()).isFalse();
  }

  @Test
  void repliesThatAreTooLargeTogetherStopLaterBatches() {
    var group = started("[1, 2, 3, 4, 5]", "");
    for (int n = 1; n <= 4; n++) {
      group.end(n, Story.success("'" + "x".repeat(3_000_000) + "'"));
    }

    assertThat(group.sent()).hasSize(4);
    assertThat(group.step(0).error()).startsWith("after 4 of 5 items").contains("too large");
  }

  @Test
  void aListThatOneLeaderHasCutShortStaysSoUnderTheNext() {
    var group =
        new GroupStory(
            "steps: [{id: s, tool: page, for_each: [1, 2], at_once: 2, args: {n: '${{ item }}'}}]");
    group.submit(Mode.SERIAL, false);
    Fact.Advanced unstopped =
        group.story.batches.stream()
            .flatMap(it -> it.facts().stream())
            .filter(Fact.Advanced.class::isInstance)
            .map(Fact.Advanced.class::cast)
            .toList()
            .getLast();
    group.cancel();
    group.story.log(unstopped); // What is left is a write that was halted with no stop.
    group.story.failOver();
    group.apply(1);

    assertThat(group.sent()).containsExactly(1);
    assertThat(group.step(0).error()).contains("no longer has the items");
  }
}
