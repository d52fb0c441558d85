package dev.forkline.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.WorkloadFiles;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Map<String, String> RELIABLE =
      Map.of("tools.ticket", "{fails: 0, loses: 0}", "tools.scale.loses", "0");

  private final Simulation tools =
      new Simulation(
          new Setup(
              WorkloadFiles.load("incident", RELIABLE),
              1,
              1,
              Map.of("logs", 1, "metrics", 1),
              0,
              false));

  @Test
  void aFullToolThatQueuesStartsTheNextCallWhenTheFirstEnds() {
    var first = call("a", "logs", 0).record();
    assertThat(call("b", "logs", 1).record().started()).isEqualTo(first.ended());
  }

  @Test
  void aFullToolThatRefusesAnswers429UntilItsCallEnds() {
    var first = call("a", "metrics", 0).record();
    assertThat(call("b", "metrics", first.ended() - 1).record().status()).isEqualTo(429);
    assertThat(call("b", "metrics", first.ended()).record().status()).isEqualTo(200);
  }

  @Test
  void ticketAnswersAResendWithoutASecondEffect() {
    var first = call("a", "ticket", 0).record();
    assertThat(call("a", "ticket", first.ended() - 1).record().status()).isEqualTo(409);
    assertThat(call("a", "ticket", first.ended()).record().requestId())
        .isEqualTo(first.requestId());
    assertThat(tools.recordOf("a").calls()).hasSize(3).filteredOn(CallRecord::applied).hasSize(1);
  }

  @Test
  void scaleTakesEffectEachTimeWhateverTheKey() {
    call("a", "scale", 0);
    call("a", "scale", 0);
    assertThat(tools.recordOf("a").calls()).filteredOn(CallRecord::applied).hasSize(2);
  }

  @Test
  void aProbeSeesItsOwnWorkflowsFixOnlyOnceThatHasFinished() {
    var fixes = IntStream.range(0, 200).mapToObj(i -> call("w" + i, "scale", 0)).toList();
    assertThat(passingProbes("w")).isLessThan(60);
    fixes.forEach(fix -> fix.finish().run());
    assertThat(passingProbes("w")).isGreaterThan(160);
    assertThat(passingProbes("other")).isLessThan(60);
  }

  @Test
  void aRecordStaysUntilItsReceiptComes() {
    call("a", "page", 0);
    var lost = tools.recordOf("a");
    assertThat(tools.recordOf("a").calls()).hasSize(1).isEqualTo(lost.calls());

    tools.forget("a", lost.receipt());
    assertThat(tools.leftovers("a")).isEmpty();
  }

  @Test
  void noReceiptHidesAWriteThatCameAfterItsRecord() {
    call("a", "page", 0);
    var first = tools.recordOf("a").receipt();
    var crossing = call("a", "page", 1).record();
    tools.forget("a", first);
    tools.forget("a", first);
    assertThat(tools.leftovers("a").get("a")).containsExactly(crossing);

    tools.forget("a", tools.recordOf("a").receipt());
    var later = call("a", "page", 2).record();
    tools.forget("a", first);
    assertThat(tools.leftovers("a").get("a")).containsExactly(later);
  }

  private long passingProbes(String prefix) {
    return IntStream.range(0, 200)
        .filter(
            i ->
                Boolean.TRUE.equals(
                    call(prefix + i, "check", Map.of("query", "probe"), 0).answer().get("passing")))
        .count();
  }

  private Simulation.Work call(String workflow, String tool, long now) {
    return call(workflow, tool, Map.of(), now);
  }

  private Simulation.Work call(String workflow, String tool, Map<String, Object> args, long now) {
    return tools.accept(
        new Simulation.Request(new Call(workflow, tool, args), "step", false, workflow), now);
  }
}
