package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Each wasted call is given as its step's index, and that of the step that refuted it. */
class RefutationsTest {
  private final Drill drill =
      new Drill(
              """
              steps:
                - {id: a, tool: logs}
                - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
                - {id: stop, if: steps.b.name == 'none', end: completed}
                - {id: c, tool: logs, args: {of: "${{ steps.b.name }}"}}
              """)
          .answers("a", "{'name': 'cart', 'hits': 1}")
          .answers("b", args -> args.replace("of", "name"))
          .train(30);

  private List<String> waste() {
    return drill.run().discarded().stream()
        .map(call -> call.step() + " by " + call.refutedBy())
        .distinct()
        .toList();
  }

  @Test
  void theFirstWrongGuessRefutesEveryCallUnderIt() {
    drill.answers("a", "{'name': 'db'}");
    assertThat(waste()).containsExactly("1 by 0", "3 by 0");
  }

  @Test
  void aResultThatDiffersOnlyWhereNothingReadsItRefutesNothing() {
    drill.answers("a", "{'name': 'cart', 'hits': 2}").answers("b", "{'name': 'db'}");
    assertThat(waste()).containsExactly("3 by 1");
  }

  @Test
  void aCallOfAStepThatIsNeverReachedIsExplainedToo() {
    drill.answers("b", "{'name': 'none'}");
    assertThat(waste()).containsExactly("3 by 1");
  }
}
