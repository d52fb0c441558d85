package dev.forkline.core.speculation;

import static dev.forkline.core.speculation.GuessingTest.chain;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Drill.Trace;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgingTest {
  private final Random random = new Random(1);

  /** Always within the time-out, so that a second call is never a retry. */
  private long erraticMillis() {
    return (long) Math.min(25_000, 4_000 * Math.exp(random.nextGaussian()));
  }

  private long secondOrStall() {
    return random.nextInt(50) == 0 ? 20_000 : 1_000;
  }

  private static LongSupplier stallsOnce() {
    PrimitiveIterator.OfLong times = LongStream.iterate(20_000, _ -> 1_000).iterator();
    return times::nextLong;
  }

  private Drill erratic() {
    return chain().takes("a", this::erraticMillis);
  }

  /** In how many of twenty runs. Trials alone would give one at most. */
  private static long hedgedAtStart(Drill drill, String step) {
    return Stream.generate(drill::run)
        .limit(20)
        .filter(trace -> trace.of(step).stream().filter(call -> call.at() == 0).count() == 2)
        .count();
  }

  @Test
  void erraticReadIsHedgedAtItsStartOnceThatIsSeenToPay() {
    Drill drill = erratic();
    assertThat(hedgedAtStart(drill.train(10), "a")).as("soon").isGreaterThan(4);

    assertThat(hedgedAtStart(drill.train(500), "a")).isGreaterThan(4);
    assertThat(hedgedAtStart(drill, "b")).isLessThan(2);
  }

  @Test
  void readWhoseAttemptsAlwaysTakeTheSameTimeIsOnlyTriedNowAndThen() {
    Drill drill = chain().train(5);
    int calls = 0;
    for (int run = 0; run < 1_000; run++) {
      long millis = erraticMillis();
      calls += drill.takes("a", () -> millis).callsOf(1);
    }

    assertThat(calls - 3_000).isBetween(1, 29);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tool: logs", "tool: health", "tool: logs, for_each: [1]"})
  void readThatStallsIsHedgedLate(String read) {
    Drill drill = new Drill("steps: [{id: a, %s}]".formatted(read)).takes("a", this::secondOrStall);
    assertThat(drill.train(1_000).callsOf(500)).isLessThan(525);

    Trace trace = drill.takes("a", stallsOnce()).run();

    assertThat(trace.calls()).hasSize(2);
    assertThat(trace.waited()).isLessThan(3_500);
  }

  @Test
  void firstStallAtAToolIsHedgedWithNoEvidence() {
    assertThat(chain().train(50).takes("a", stallsOnce()).run().waited()).isLessThan(5_100);
  }

  @Test
  void nothingIsHedgedBeforeItHasAHistory() {
    assertThat(erratic().callsOf(4)).isEqualTo(3 * 4);
    assertThat(chain().train(20).takes("a", stallsOnce()).run().calls()).hasSize(3);
  }

  @Test
  void writeThatStallsIsNeverHedged() {
    Drill drill = new Drill("steps: [{id: a, tool: scale}]").takes("a", this::secondOrStall);

    assertThat(drill.callsOf(1_000)).isEqualTo(1_000);
  }

  @Test
  void nothingIsHedgedWhileGuessingIsOff() {
    Drill drill = chain().train(50).takes("a", stallsOnce());
    drill.guessing = new Guessing(false, null, false);

    assertThat(drill.run().calls()).hasSize(3);
  }

  @Test
  void toolThatSlowsDownAsAWholeGetsFewHedges() {
    String items = LongStream.range(0, 200).boxed().toList().toString();
    Drill drill =
        new Drill(
                "steps: [{id: a, tool: logs, for_each: %s, args: {n: '${{ item }}'}}]"
                    .formatted(items))
            .train(30);

    assertThat(drill.takes("a", () -> 25_000).callsOf(1)).isBetween(201, 220);
  }

  @Test
  void otherCoordinatorAndRestartedOneKnowWhereHedgesPay() {
    Drill teacher = erratic();
    Drill peer = erratic();
    for (int run = 0; run < 500; run++) {
      peer.planner.absorb(requireNonNull(teacher.train(1).planner.gossip()), 0);
    }
    Drill restarted = erratic();
    restarted.planner.load(teacher.planner.save());

    assertThat(hedgedAtStart(peer, "a")).isGreaterThan(4);
    assertThat(hedgedAtStart(restarted, "a")).isGreaterThan(4);
  }
}
