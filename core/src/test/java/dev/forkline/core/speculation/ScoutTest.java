package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Drill.Sent;
import dev.forkline.core.speculation.Drill.Trace;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which scouts the planner sends. Each read takes a second, and gives a new name in each run. */
class ScoutTest {
  private static final String WRITE = "{id: fix, tool: scale}";

  private static Drill chainBehind(String barrier) {
    var drill =
        new Drill(
            """
            steps: [%s, {id: a, tool: logs},
              {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}},
              {id: c, tool: logs, args: {of: "${{ steps.b.name }}"}}]
            """
                .formatted(barrier));
    return drill
        .takes("fix", () -> 3_000)
        .answers("a", _ -> drill.newName("a"))
        .answers("b", _ -> drill.newName("b"));
  }

  @ParameterizedTest
  @ValueSource(strings = {WRITE, "{id: fix, wait: 3s}"})
  void aChainThroughNewValuesStartsAllAtOnceWhenItsBarrierEnds(String barrier) {
    Trace trace = chainBehind(barrier).train(1).run();

    assertThat(trace.waited()).isBetween(4_000L, 4_010L);
    assertThat(trace.glimpses()).extracting(Sent::step).containsExactly("a", "b");
    assertThat(trace.discarded())
        .extracting(Phase.Discarded::glimpse)
        .filteredOn(Glimpse.SCOUT::equals)
        .hasSize(2);
  }

  @Test
  void theyPassAPoll() {
    Drill drill = chainBehind("{id: fix, tool: logs, until: output.done, every: 2s}");

    assertThat(drill.answers("fix", "{'done':true}").train(1).run().waited()).isEqualTo(4_000);
  }

  @Test
  void theySetOutShortlyBeforeALongWaitEnds() {
    Trace trace = chainBehind("{id: fix, wait: 10m}").train(1).run();

    assertThat(trace.glimpses()).hasSize(2).allMatch(call -> call.at() > 590_000);
    assertThat(trace.waited()).isLessThan(601_010);
  }

  @Test
  void noneIsSentUntilAReplyHasShownThatThereIsNoCache() {
    assertThat(chainBehind(WRITE).run().glimpses()).isEmpty();
  }

  @Test
  void aStepThatHasOnceShownACacheIsNotScoutedHereOrAtAnotherNode() {
    Drill drill = chainBehind(WRITE).train(1);
    var other = new Speculator(drill);
    drill.cacheable = true;
    drill.run();
    drill.cacheable = false;

    assertThat(drill.train(1).run().glimpses()).isEmpty();
    other.absorb(requireNonNull(drill.planner.gossip()), 0);
    drill.planner = other;
    assertThat(drill.train(1).run().glimpses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'effect':'live-read'",
        "'effect':'read','fresh_for':'0s'",
        "'effect':'read','method':'GET','uncached':false,'query':'${{ args }}'",
        "'effect':'read','share_for':'fresh'",
        "'effect':'read','never_guess':{'output':true}"
      })
  void noneGoesToSuchATool(String fields) {
    Drill drill = chainBehind(WRITE);
    drill.redefine("{'kind':'tool','name':'logs','url':'http://a/',%s}".formatted(fields));

    assertThat(drill.train(2).run().glimpses()).isEmpty();
  }

  @Test
  void aScoutsReplyFillsNoMarkedArgument() {
    Drill drill = chainBehind(WRITE);
    drill.redefine(
        "{'kind':'tool','name':'logs','url':'http://a/','effect':'read','never_guess':{'args':['of']}}");

    assertThat(drill.train(2).run().guessed()).isEmpty();
  }

  @Test
  void noneIsSentInAnotherModeWithoutABudgetOrDuringAnUpgrade() {
    Drill drill = chainBehind(WRITE).train(2);

    drill.mode = Mode.PARALLEL;
    assertThat(drill.run().glimpses()).isEmpty();
    drill.mode = Mode.SPECULATIVE;
    drill.guessing = new Guessing(true, 0.0, false);
    assertThat(drill.run().glimpses()).isEmpty();
    drill.guessing = Guessing.DEFAULT;
    drill.format = Formats.FIFTH;
    assertThat(drill.run().glimpses()).isEmpty();
  }

  @Test
  void nonePassesAnApprovalThoughThatIsAlwaysSkipped() {
    Drill drill = chainBehind(WRITE + ", {id: ask, if: has(input.x), approval: {message: Sure}}");

    assertThat(drill.train(2).run().glimpses()).isEmpty();
  }

  @Test
  void whatThePredictorKnowsIsNotScouted() {
    Drill drill = chainBehind(WRITE).answers("a", "{'name':'cart'}").train(60);

    assertThat(drill.run().glimpses()).extracting(Sent::step).containsExactly("b");
  }

  @Test
  void theyAllButStopWhereTheWriteAlwaysChangesTheAnswer() {
    var calls = new int[1];
    Drill drill = chainBehind(WRITE).answers("a", _ -> "{'name':%d}".formatted(calls[0]++ * 7919));
    drill.train(60);

    assertThat(IntStream.range(0, 20).map(_ -> drill.run().glimpses().size()).sum()).isLessThan(5);
  }

  @Test
  void norOnTheWordOfAWorkerThatCannotTell() {
    Drill drill = chainBehind(WRITE);
    drill.cacheable = null;

    assertThat(drill.train(2).run().glimpses()).isEmpty();
  }

  @Test
  void aGetIsScoutedIfItsToolIsUncached() {
    Drill drill = chainBehind(WRITE);
    drill.cacheable = null;
    drill.redefine(
        "{'kind':'tool','name':'logs','url':'http://a/','effect':'read','method':'GET','query':'${{ args }}','uncached':true}");

    assertThat(drill.train(1).run().glimpses()).hasSize(2);
  }
}
