package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.speculation.Drill.Sent;
import dev.forkline.core.speculation.Drill.Trace;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which hints the planner sends. A search takes 4 s, and finds a new name in each run. */
class HintTest {
  private Drill drill = searches("", "logs", "{narrow: 1}");

  private Drill searches(String before, String hintTool, String hintArgs) {
    drill =
        new Drill(
            """
            steps: [%s {id: a, tool: logs, hint: {tool: %s, args: %s}},
              {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}]
            """
                .formatted(before, hintTool, hintArgs));
    drill.takes("a", () -> 4_000).takes("b", () -> 4_000).takes("hint", () -> 500);
    return hints(() -> drill.newName("a"));
  }

  private Drill hints(Supplier<String> reply) {
    return drill.answers("a", args -> args.equals("{}") ? drill.newName("a") : reply.get());
  }

  @Test
  void theNextReadStartsOnItFromTheFirstRun() {
    Trace trace = drill.run();

    assertThat(trace.waited()).isEqualTo(4_500);
    assertThat(trace.glimpses()).extracting(Sent::args).containsExactly("{'narrow':1}");
  }

  @Test
  void inARepeatEachRoundStartsOnTheLastOnesDraft() {
    drill =
        new Drill(
            """
            steps:
              - id: dig
                repeat: 2
                steps:
                  - id: think
                    tool: logs
                    args: {seen: "${{ rounds.map(r, [r.think.name, r.look.name]) }}"}
                    hint: {tool: logs, args: {narrow: "${{ rounds.map(r, [r.think.name, r.look.name]) }}"}}
                  - {id: look, tool: logs, args: {of: "${{ steps.think.name }}"}}
            """);
    for (String step : List.of("dig.0.think", "dig.0.look", "dig.1.think", "dig.1.look")) {
      drill
          .answers(step, _ -> drill.newName(step))
          .takes(step, () -> step.contains("think") ? 4_000 : 1_000);
    }
    drill.takes("hint", () -> 500).train(5);

    // A draft and a look, and then the second round's model. In turn it would take 10 s.
    assertThat(drill.run().waited()).isEqualTo(5_500);
  }

  @Test
  void aWrongOneCostsACallAndIsSoonNotAskedFor() {
    hints(() -> drill.newName("other"));

    Trace first = drill.run();
    assertThat(first.of("b")).extracting(Sent::guessed).containsExactly(true, false);
    assertThat(first.waited()).isEqualTo(8_000);
    assertThat(hintsOnceLearned()).isLessThan(5);
  }

  @Test
  void oneThatFindsNothingStartsNothing() {
    assertThat(hints(() -> "{}").run().of("b")).hasSize(1);
  }

  @Test
  void oneThatIsNoQuickerIsSoonNotAskedFor() {
    drill.takes("hint", () -> 4_100);

    assertThat(hintsOnceLearned()).isLessThan(5);
  }

  private int hintsOnceLearned() {
    drill.train(80);
    return IntStream.range(0, 20).map(_ -> drill.run().glimpses().size()).sum();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'effect':'live-read'",
        "'effect':'read','fresh_for':'0s'",
        "'effect':'read','pool':'acme'",
        "'effect':'read','never_guess':{'output':['name']}"
      })
  void noneGoesToSuchATool(String fields) {
    searches("", "acme", "{narrow: 1}");
    drill.redefine("{'kind':'tool','name':'acme','url':'http://a/',%s}".formatted(fields));

    assertThat(drill.run().guessed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"user, 1000", "team, 0"})
  void onlyItsMarkedArgumentsWaitForRealValues(String argument, long sentAt) {
    drill =
        new Drill(
            """
            steps:
            - {id: who, tool: logs}
            - id: a
              tool: logs
              args: &of {%s: "${{ steps.who.name }}"}
              hint: {tool: users, args: *of}
            - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
            """
                .formatted(argument));
    drill.takes("a", () -> 4_000).takes("b", () -> 4_000).takes("hint", () -> 500);
    drill.answers("who", "{'name':'ann'}").answers("a", _ -> drill.newName("a"));

    assertThat(drill.train(10).run().glimpses()).extracting(Sent::at).containsExactly(sentAt);
  }

  @Test
  void itFollowsTheWritesAndApprovalsThatItsStepDoes() {
    searches(
        "{id: say, tool: chat}, {id: ask, if: has(input.x), approval: {message: Sure}},",
        "logs",
        "{narrow: 1}");
    assertThat(drill.train(2).run().glimpses()).extracting(Sent::at).containsExactly(1_000L);

    searches("{id: fix, tool: scale},", "logs", "{narrow: 1}");
    assertThat(drill.run().glimpses()).extracting(Sent::at).containsExactly(1_000L);
  }

  @Test
  void oneThatCannotBeEvaluatedFailsNothing() {
    Trace trace = searches("", "logs", "{of: '${{ input.missing }}'}").run();

    assertThat(trace.calls()).extracting(Sent::step).containsExactly("a", "b");
  }
}
