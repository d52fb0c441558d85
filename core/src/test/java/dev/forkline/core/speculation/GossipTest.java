package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import org.junit.jupiter.api.Test;

class GossipTest {
  private final Drill drill =
      new Drill(
              """
              steps:
                - {id: owner, tool: logs, args: {of: "${{ input.service }}"}}
                - {id: rota, tool: logs, args: {of: "${{ steps.owner.team }}"}}
              """)
          .answers("owner", args -> "{'team':'team%d'}".formatted(args.hashCode()));

  /** Runs it for these services in turn, and counts the answers that the others are then told. */
  private long toldAfter(int runs, String prefix, int services) {
    for (int run = 0; run < runs; run++) {
      drill.input = "{'service':'%s%d'}".formatted(prefix, run % services);
      drill.run();
    }
    return Codec.decode(requireNonNull(drill.planner.gossip()), News.class).lessons().stream()
        .filter(Lesson.Answered.class::isInstance)
        .count();
  }

  @Test
  void othersHearAllThatIsNewAndLittleOfTheRest() {
    assertThat(toldAfter(100, "old", 10)).as("cold").isEqualTo(100);
    toldAfter(500, "old", 10);

    assertThat(toldAfter(100, "old", 10)).as("busy").isLessThan(20);
    assertThat(toldAfter(5, "old", 10)).as("quiet").isEqualTo(5);
    assertThat(toldAfter(40, "new", 20)).as("new services").isEqualTo(40);
  }

  @Test
  void inALargeClusterEachBusyNodeTellsLessOfTheRest() {
    drill.planner.shareGossipAmong(17);
    toldAfter(600, "old", 10);

    assertThat(toldAfter(100, "old", 10)).as("busy").isEqualTo(2);
    toldAfter(5, "old", 10);
    assertThat(toldAfter(5, "old", 10)).as("quiet").isEqualTo(5);
    assertThat(toldAfter(40, "new", 20)).as("new services").isEqualTo(40);
  }
}
