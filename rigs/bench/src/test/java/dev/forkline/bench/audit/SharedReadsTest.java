package dev.forkline.bench.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrival;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.OwnWrites;
import dev.forkline.bench.workload.ReadMoment;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A workflow arrives at 100 s, reads, scales from 102 s to 103 s, and reads again. */
class SharedReadsTest {
  private static final String RUNBOOKS =
      """
      [{name: fix, output: {}, steps: [
        {id: before, tool: metrics, args: {query: p99, service: a}},
        {id: scale, tool: scale, args: {service: a}},
        {id: after, tool: metrics, args: {query: p99, service: a}}]}]
      """;
  private static final Map<String, Object> ARGS = Map.of("query", "p99", "service", "a");
  private static final Call NEIGHBOURS = new Call("neighbour", "metrics", ARGS);

  private World world = world("10");

  @Test
  void aNeighboursRecentRepliesPass() {
    assertThat(audit(read("before", 89, 91), read("after", 103.1, 104))).isEmpty();
  }

  @Test
  void aReplyOlderThanShareForFails() {
    assertThat(audit(read("before", 87, 88), read("after", 103.1, 104)))
        .containsExactly("step before: its reply was given too long before the workflow began");
  }

  @Test
  void aFreshReplyWasAskedForAfterTheSubmission() {
    world =
        new World(
            WorkloadFiles.load(
                "incident-moment", Map.of("share_fresh", "true", "runbooks", RUNBOOKS)),
            1);
    assertThat(audit(read("before", 100.1, 101), read("after", 103.1, 104))).isEmpty();
    assertThat(audit(read("before", 99.9, 101), read("after", 103.1, 104)))
        .containsExactly("step before: it was asked before the workflow began");
  }

  @Test
  void aCallThatWasOpenDuringTheWorkflowsWriteFails() {
    assertThat(audit(read("before", 99, 101), read("after", 102.9, 104)))
        .contains("step after: it was asked before step scale was answered");
  }

  @Test
  void aReplyForOtherArgumentsFails() {
    var other = new Call("neighbour", "metrics", Map.of("query", "p99", "service", "b"));
    assertThat(audit(entry("before", other, ARGS, 99, 101, true), read("after", 103.1, 104)))
        .contains("step before: the tool never gave this reply for these arguments");
  }

  @Test
  void aNeighboursReplyMustBeShownAsShared() {
    assertThat(audit(entry("before", NEIGHBOURS, ARGS, 99, 101, false), read("after", 103.1, 104)))
        .containsExactly("step before: the tool never gave this reply to this workflow");
  }

  @Test
  void aToolWithoutShareForSharesNothing() {
    world = world("null");
    assertThat(audit(read("before", 99, 101), read("after", 103.1, 104)))
        .contains("step before: it has another workflow's reply, and its tool has no share_for");
  }

  @Test
  void anAnswerFollowsTheMomentAndTheWritesButNotWhoAsks() {
    var answer = world.answer(NEIGHBOURS, OwnWrites.NONE, new ReadMoment(5_000, 0));
    assertThat(
            world.answer(
                new Call("me", "metrics", ARGS),
                new OwnWrites(Map.of("scale", 0.0), 1),
                new ReadMoment(5_000, 0)))
        .isEqualTo(answer);
    assertThat(world.answer(NEIGHBOURS, OwnWrites.NONE, new ReadMoment(35_000, 0)))
        .isNotEqualTo(answer);
    assertThat(world.answer(NEIGHBOURS, OwnWrites.NONE, new ReadMoment(5_000, 1)))
        .isNotEqualTo(answer);
  }

  @Test
  void theReadsThatDecideARemediationCanBeLeftUnshared() {
    var workload =
        WorkloadFiles.load("storm-moment", Map.of("share_for", "10", "remediation", "scale"));
    assertThat(workload.runbooks().get(1).steps())
        .filteredOn(step -> workload.shareFor(requireNonNull(step.tool())) != null)
        .extracting(step -> step.id())
        .containsExactly("latency", "pauses", "owner", "recheck");
  }

  private static World world(String shareFor) {
    return new World(
        WorkloadFiles.load("incident-moment", Map.of("share_for", shareFor, "runbooks", RUNBOOKS)),
        1);
  }

  private WorkflowState.Entry read(String step, double asked, double answered) {
    return entry(step, NEIGHBOURS, ARGS, asked, answered, true);
  }

  private WorkflowState.Entry entry(
      String step,
      Call call,
      Map<String, Object> shown,
      double asked,
      double answered,
      boolean shared) {
    var moment = new ReadMoment(Math.round(asked * 1e3), 0);
    var stamp = world.stamp(call, Micros.of(asked), Micros.of(answered), moment);
    var reply = world.reply(call, world.answer(call, OwnWrites.NONE, moment), step, stamp);
    return new WorkflowState.Entry(step, "completed", shown, reply, null, null, shared, null, null);
  }

  private List<String> audit(WorkflowState.Entry before, WorkflowState.Entry after) {
    var arrival =
        new Arrival("me", 0, world.workload().runbooks().getFirst(), "a", "g", false, false);
    var write = new Call("me", "scale", Map.of("service", "a"));
    long sent = Micros.of(102);
    var record =
        new CallRecord(
            "scale",
            "scale",
            Draw.hash(write.args()),
            null,
            false,
            sent,
            sent,
            Micros.of(103),
            200,
            true,
            "scale");
    var steps = List.of(before, entry("scale", write, write.args(), 102, 103, false), after);
    return new Auditor(new Oracle(world), 1)
        .audit(
            arrival,
            Micros.of(100),
            new WorkflowState("completed", steps, Map.of(), null, null, null),
            List.of(record))
        .problems();
  }
}
