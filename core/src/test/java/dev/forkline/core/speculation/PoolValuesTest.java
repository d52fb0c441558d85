package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Drill.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value from one pool is never a guess for another pool's call. */
class PoolValuesTest {
  /** Each step passes on the name that the one before it gave. */
  private static Drill chain(String... tools) {
    var steps = new StringBuilder("steps:\n  - {id: s0, tool: %s}\n".formatted(tools[0]));
    for (int i = 1; i < tools.length; i++) {
      steps.append(
          "  - {id: s%d, tool: %s, args: {of: '${{ steps.s%d.name }}'}}\n"
              .formatted(i, tools[i], i - 1));
    }
    var drill = new Drill(steps.toString());
    drill.guessing = new Guessing(true, null, true);
    return drill.answers("s0", "{'name':'cart'}").answers("s1", "{'name':'cart'}").train(10);
  }

  @ParameterizedTest
  @CsvSource({
    "acme acme, s1",
    "acme logs, s1",
    "logs acme, s1",
    "acme zeta, ''",
    "acme logs zeta, s1",
    "acme zeta zeta, ''"
  })
  void onlyTheseCallsAreGuessed(String tools, String guessed) {
    assertThat(chain(tools.split(" ")).run().guessed().stream().map(Sent::step))
        .isEqualTo(guessed.isEmpty() ? List.of() : List.of(guessed));
  }

  @Test
  void aConditionOnAnotherPoolMayBeGuessed() {
    var drill =
        new Drill("steps: [{id: a, tool: acme}, {id: b, tool: zeta, if: steps.a.hits > 1}]");

    assertThat(drill.answers("a", "{'hits':2}").train(10).run().guessed())
        .extracting(Sent::step)
        .containsExactly("b");
  }

  @Test
  void toolsThatMoveToAnotherPoolLeaveTheirLessonsBehind() {
    Drill drill = chain("acme", "acme");
    drill.redefine("{'kind':'tool','name':'acme','effect':'read','url':'http://a/','pool':'zeta'}");

    assertThat(drill.answers("s0", "{'name':'search'}").run().calls())
        .extracting(Sent::args)
        .noneMatch(args -> args.contains("cart"));
  }

  @ParameterizedTest
  @CsvSource({"acme, 1", "zeta, 0"})
  void aWorkflowThatSeesAToolMoveStopsGuessing(String pool, int guesses) {
    var drill =
        new Drill(
            """
            steps:
              - {id: first, tool: acme}
              - {id: barrier, tool: scale}
              - {id: a, tool: logs}
              - {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}
            """);
    drill.answers("a", "{'name':'cart'}").train(10);
    drill.answers(
        "first",
        _ -> {
          drill.redefine(
              "{'kind':'tool','name':'acme','effect':'read','url':'http://127.0.0.1/','pool':'%s'}"
                  .formatted(pool));
          return "{}";
        });

    assertThat(drill.run().guessed()).hasSize(guesses);
  }

  @Test
  void aGuessEchoesNothingOfAnotherPool() {
    var drill =
        new Drill(
            """
            steps:
              - {id: a, tool: acme}
              - {id: use, tool: acme, args: {of: "${{ steps.a.name }}"}}
              - {id: pause, wait: 1s}
              - {id: b, tool: zeta}
              - {id: c, tool: zeta, args: {of: "${{ steps.b.name }}"}}
            """);
    for (int run = 0; run < 20; run++) {
      String reply = "{'name':'both%d'}".formatted(run);
      drill.answers("a", reply).answers("b", reply).run();
    }

    assertThat(drill.answers("a", "{'name':'private'}").run().of("c"))
        .extracting(Sent::args)
        .noneMatch(args -> args.contains("private"));
  }

  /** What {@code b} says is always what {@code a} has said, so a guess at it is an echo. */
  private static Drill echoAcrossAWait(String pool) {
    var drill =
        new Drill(
            """
            steps:
              - {id: start, tool: scale}
              - {id: a, tool: acme}
              - {id: use, tool: logs, args: {of: "${{ steps.a.name }}"}}
              - {id: act, tool: scale}
              - {id: pause, wait: 5s}
              - {id: b, tool: %1$s, args: {later: true}}
              - {id: c, tool: %1$s, args: {of: "${{ steps.b.name }}"}}
            """
                .formatted(pool));
    moveAcme(drill, pool);
    for (int run = 0; run < 20; run++) {
      String reply = "{'name':'both%d'}".formatted(run);
      drill.answers("a", reply).answers("b", reply).run();
    }
    moveAcme(drill, "acme");
    return drill.answers("a", "{'name':'private'}");
  }

  private static String moveAcme(Drill drill, String pool) {
    drill.redefine(
        "{'kind':'tool','name':'acme','effect':'read','url':'http://127.0.0.1/','pool':'%s'}"
            .formatted(pool));
    return "{}";
  }

  @ParameterizedTest
  @CsvSource({"acme, zeta", "zeta, acme"})
  void norAfterAWaitOfAPoolThatTheToolHasLeft(String readAt, String movedTo) {
    Drill drill = echoAcrossAWait(movedTo);
    drill.answers("start", _ -> moveAcme(drill, readAt));
    drill.answers("act", _ -> moveAcme(drill, movedTo));

    assertThat(drill.run().of("c"))
        .extracting(Sent::args)
        .isNotEmpty()
        .noneMatch(args -> args.contains("private"));
  }

  @ParameterizedTest
  @CsvSource({"acme, true", "zeta, false"})
  void onlyAMoveEndsTheGuessesAfterAWait(String beganAt, boolean guesses) {
    Drill drill = echoAcrossAWait("acme").train(30);
    moveAcme(drill, beganAt);
    drill.answers("act", _ -> moveAcme(drill, "acme"));

    assertThat(drill.run().guessed().stream().anyMatch(call -> call.step().equals("c")))
        .isEqualTo(guesses);
  }
}
