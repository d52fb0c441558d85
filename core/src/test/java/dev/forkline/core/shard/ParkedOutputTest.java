package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** What {@code resolve} makes of an output for a later item of a list. */
class ParkedOutputTest {
  /** The first item has answered 10, and the second is in doubt. A later step divides by one. */
  private static GroupStory secondItemInDoubt(int divisorRow) {
    var w =
        new GroupStory(
            """
            steps:
              - {id: a, tool: page, for_each: "[1, 2]", args: {n: "${{ item }}"}}
              - {id: b, tool: page, args: {n: "${{ 100 / steps.a[%d] }}"}}
            """
                .formatted(divisorRow));
    w.submit();
    w.apply(1);
    w.end(2, GroupStory.UNKNOWN);
    return w;
  }

  @Test
  void itIsNotTakenForTheFirstItems() {
    GroupStory w = secondItemInDoubt(0);
    w.story.failOver();

    assertThat(w.resolve("a", null, "0")).isNotInstanceOf(Reply.Refused.class);
    assertThat(w.sent()).containsExactly(1, 2, 10);
  }

  @Test
  @KnownBug("parked-item")
  void norWhileItsWorkflowIsParked() {
    GroupStory w = secondItemInDoubt(0);
    w.story.park("w");

    assertThat(w.resolve("a", null, "0")).isNotInstanceOf(Reply.Refused.class);
  }

  @Test
  void itIsTriedInItsOwnRow() {
    GroupStory w = secondItemInDoubt(1);
    w.story.failOver();

    assertThat(w.resolve("a", null, "0")).isInstanceOf(Reply.Refused.class);
  }

  @Test
  @KnownBug("parked-item")
  void soItIsWhileItsWorkflowIsParked() {
    GroupStory w = secondItemInDoubt(1);
    w.story.park("w");

    assertThat(w.resolve("a", null, "0")).isInstanceOf(Reply.Refused.class);
  }
}
