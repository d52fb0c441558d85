package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.forkline.core.speculation.Drill.Sent;
import dev.forkline.core.speculation.Drill.Trace;
import dev.forkline.core.state.Mode;
import org.junit.jupiter.api.Test;

class SureReadsTest {
  private static Drill parallel(String steps) {
    var drill = new Drill(steps);
    drill.mode = Mode.PARALLEL;
    return drill;
  }

  @Test
  void readStartsWhenItsOwnInputsLandAndSerialModeWaitsItsTurn() {
    Drill drill =
        parallel(
                """
                steps:
                  - {id: slow, tool: logs}
                  - {id: pods, tool: logs}
                  - {id: each, tool: logs, for_each: "${{ steps.pods.names }}", args: {pod: "${{ item }}"}}
                  - {id: last, tool: logs, args: {n: "${{ steps.each[1].n }}"}}
                """)
            .takes("slow", () -> 9_000)
            .answers("pods", "{'names':['a','b']}")
            .answers("each", "{'n':7}")
            .train(5);

    assertThat(drill.run().calls())
        .extracting(Sent::step, Sent::at, Sent::guessed)
        .containsExactly(
            tuple("slow", 0L, false),
            tuple("pods", 0L, false),
            tuple("each", 1_000L, false),
            tuple("each", 1_000L, false),
            tuple("last", 2_000L, false));

    drill.mode = Mode.SERIAL;
    assertThat(drill.run().waited()).isEqualTo(12_000);
  }

  @Test
  void readPassesOnlyWritesThatAreSkippedOrCannotAffectIt() {
    Trace trace =
        parallel(
                """
                steps:
                  - {id: first, tool: logs}
                  - {id: tell, tool: chat}
                  - {id: never, tool: scale, if: "false"}
                  - {id: before, tool: logs, args: {n: 1}}
                  - {id: live, tool: health}
                  - {id: fix, tool: scale}
                  - {id: after, tool: logs, args: {n: 2}}
                """)
            .run();

    assertThat(trace.of("before")).extracting(Sent::at).containsExactly(0L);
    assertThat(trace.of("live")).extracting(Sent::at).containsExactly(2_000L);
    assertThat(trace.of("after")).extracting(Sent::at).containsExactly(4_000L);
  }

  @Test
  void nothingIsCalledPastAStepThatIsSureToFail() {
    Trace trace =
        parallel(
                """
                steps:
                  - {id: first, tool: logs}
                  - {id: broken, tool: logs, args: {n: "${{ input.missing }}"}}
                  - {id: beyond, tool: logs}
                """)
            .run();

    assertThat(trace.calls()).extracting(Sent::step).containsExactly("first");
  }
}
