package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Drill.Sent;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Two runbooks make the same call in steps of different names, so they share no topic. */
class LatestReplyTest {
  private final Drill first = asking("who");
  private final Drill second = asking("culprit");

  private static Drill asking(String step) {
    var drill =
        new Drill(
            """
            steps:
              - id: %1$s
                tool: users
                args: {of: "${{ input.service }}", run: "${{ workflow.id }}"}
              - {id: look, tool: logs, args: {at: "${{ steps.%1$s.name }}"}}
              - {id: enter, tool: logs, args: {with: "${{ steps.%1$s.token }}"}}
            """
                .formatted(step));
    drill.id = step;
    drill.input = "{'service':'cart'}";
    drill.guessing = new Guessing(true, null, true);
    return drill.answers(step, "{'name':'db-7','token':'of-%s'}".formatted(step));
  }

  /** The second runs on another node, once that has heard from the first's. */
  private List<String> guessesOfSecond() {
    first.run();
    second.planner.absorb(requireNonNull(first.planner.gossip()), 0);
    return second.run().guessed().stream().map(Sent::args).toList();
  }

  @Test
  void aRunbooksFirstRunGuessesAllButTheMarkedPartOfTheOthersReply() {
    assertThat(guessesOfSecond()).containsExactly("{'at':'db-7'}");
  }

  @Test
  void notForOtherArguments() {
    second.input = "{'service':'search'}";

    assertThat(guessesOfSecond()).isEmpty();
  }

  @Test
  void notInAnotherNamespace() {
    second.namespace = "other";

    assertThat(guessesOfSecond()).isEmpty();
  }

  @Test
  void notOnceItsNamespaceHasBeenDeleted() {
    first.run();
    first.planner.forget("default"::equals);
    second.planner = first.planner;

    assertThat(second.run().guessed()).isEmpty();
  }

  @Test
  void aTopicStopsHeedingRepliesThatHoldOnlyByChance() {
    var random = new Random(1);
    var persistence = new ReplyStickiness(null);
    for (int i = 0; i < 2_000; i++) {
      persistence.score(0, 0.3, random.nextDouble() < 0.86);
      persistence.score(1, 0.3, random.nextDouble() < 0.3);
    }

    assertThat(persistence.of(0)).isBetween(0.7, 0.85);
    assertThat(persistence.of(1)).isZero();
  }
}
