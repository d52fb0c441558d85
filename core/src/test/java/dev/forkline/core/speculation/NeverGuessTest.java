package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Drill.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The tool {@code users} marks its {@code token}, which must stay with the workflow that got it.
 */
class NeverGuessTest {
  private static final String ROWS = "on_item_error: continue";

  /** Trains on Ann's token, and returns the calls of a workflow that gets Bob's. */
  private static List<Sent> bobsCalls(Drill drill) {
    drill.answers("login", "{'name':'ann','token':'of-ann'}").train(10);
    assertThat(drill.planner.gossip()).asString().doesNotContain("of-ann");
    drill.guessing = new Guessing(true, null, true);
    return drill.answers("login", "{'name':'ann','token':'of-bob'}").run().calls();
  }

  private static void assertNothingOfAnn(Drill drill) {
    assertThat(bobsCalls(drill)).extracting(Sent::args).noneMatch(args -> args.contains("of-ann"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[0].output.token", "[0].output", "[0]", ".map(r, r.output.token)"})
  void aRowsOutputKeepsItsMark(String path) {
    assertNothingOfAnn(
        new Drill(
            """
            steps:
              - {id: login, tool: users, for_each: [eu], %s}
              - {id: find, tool: logs, args: {of: "${{ steps.login%s }}"}}
            """
                .formatted(ROWS, path)));
  }

  @Test
  void theRestOfARowIsStillGuessed() {
    var drill =
        new Drill(
            """
            steps:
              - {id: login, tool: users, for_each: [eu], %s}
              - {id: find, tool: logs, args: {of: "${{ steps.login[0].output.name }}"}}
            """
                .formatted(ROWS));

    assertThat(bobsCalls(drill)).filteredOn(Sent::guessed).extracting(Sent::step).contains("find");
  }

  @Test
  void anItemKeepsItsMarkThroughAnyNumberOfSteps() {
    assertNothingOfAnn(
        new Drill(
            """
            steps:
              - {id: login, tool: users}
              - {id: once, tool: logs, for_each: "[steps.login.token]", %1$s}
              - {id: twice, tool: logs, for_each: "steps.once.map(r, r.item)", %1$s}
              - {id: find, tool: logs, args: {of: "${{ steps.twice[0].item }}"}}
            """
                .formatted(ROWS)));
  }

  @Test
  void aMarkedValueInArgumentsIsNoPartOfALesson() {
    assertNothingOfAnn(
        new Drill(
                """
                steps:
                  - {id: login, tool: users}
                  - {id: check, tool: logs, args: {with: "${{ steps.login.token }}"}}
                  - {id: find, tool: logs, args: {of: "${{ steps.check.team }}"}}
                """)
            .answers("check", "{'team':'cart'}"));
  }

  @Test
  void anObjectWhoseSizeIsAskedIsNoLesson() {
    assertNothingOfAnn(
        new Drill(
            """
            steps:
              - {id: login, tool: users}
              - {id: find, tool: logs, if: "size(steps.login) > 1 && steps.login.name == 'ann'"}
            """));
  }

  @Test
  void aReplyThatMayEchoAMarkedArgumentIsMarked() {
    assertNothingOfAnn(
        new Drill(
                """
              steps:
                - {id: login, tool: users}
                - {id: once, tool: logs, args: {with: "${{ steps.login.token }}"}}
                - {id: twice, tool: logs, args: {with: "Bearer ${{ steps.once.with }}"}}
                - {id: find, tool: logs, args: {of: "${{ steps.twice.with }}"}}
              """)
            .answers("once", args -> args)
            .answers("twice", args -> args));
  }

  @Test
  void aMarkedValueThatAWrongGuessFetchedGoesNoFurther() {
    var drill =
        new Drill(
                """
              steps:
                - {id: who, tool: logs}
                - {id: login, tool: users, args: {name: "${{ steps.who.name }}"}}
                - {id: find, tool: logs, args: {of: "${{ steps.login.token }}"}}
              """)
            .takes("who", () -> 5_000)
            .answers(
                "login",
                args -> args.contains("ann") ? "{'token':'of-ann'}" : "{'token':'of-bob'}");
    drill.answers("who", "{'name':'ann'}").train(10);

    List<Sent> calls = drill.answers("who", "{'name':'bob'}").run().calls();

    assertThat(calls)
        .extracting(Sent::args)
        .contains("{'name':'ann'}")
        .noneMatch(args -> args.contains("of-ann"));
  }
}
