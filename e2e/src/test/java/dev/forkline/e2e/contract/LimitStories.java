package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tool's limits hold for the whole cluster, whichever coordinators lead its callers. */
abstract class LimitStories extends Story {
  private List<Workflow> startMany(Tool tool, int count, int values) {
    String runbook = runbook("steps: [{id: 'a', tool: '%s', args: {v: '${{ input.v }}'}}]", tool);
    return IntStream.range(0, count)
        .mapToObj(i -> start(runbook, "input: {v: %d}", i % values))
        .toList();
  }

  /** Delays on the way can bunch calls up, but cannot make the nth come sooner. */
  private static void assertPaced(List<Call> calls, long startNanos, double rate, int burst) {
    for (int i = burst; i < calls.size(); i++) {
      assertThat(calls.get(i).since(startNanos))
          .isGreaterThan(Duration.ofMillis((long) ((i + 1 - burst) * 1000 / rate) - 10));
    }
  }

  @ParameterizedTest
  @CsvSource({"read,1", "read,2", "read,5", "write,1"})
  void noMoreCallsAreOpenThanMaxConcurrency(String effect, int limit) {
    Tool tool = tool("effect: '%s', max_concurrency: %d, timeout: '5m'", effect, limit).hold();
    List<Workflow> workflows = startMany(tool, 12, 12);
    tool.awaitCalls(limit);
    pause(1500);
    tool.release();
    workflows.forEach(workflow -> workflow.ends("completed"));
    assertThat(tool.mostOpen()).isEqualTo(limit);
  }

  @Test
  void toolsThatShareAServerKeepItsOneLimitTogether() {
    try (var server = new ToolServer(0)) {
      Tool behind = server.tool("behind").hold();
      String address = URI.create(behind.url()).getAuthority();
      assertThat(cluster.forkline("limit", address, 3).exits(0)).contains(address);
      api.ask("PUT", "/v1/cluster/servers/" + address, json("{max_concurrency: 0}")).is(400);
      api.ask("PUT", "/v1/cluster/servers/no-port", json("{max_concurrency: 3}")).is(400);
      var workflows = new ArrayList<Workflow>();
      for (String fields : List.of("'read'", "'read', max_concurrency: 2", "'write'")) {
        String name = fresh("tool");
        api.put(
                "/tools/" + name,
                json("{url: '%s', effect: %s, timeout: '5m'}", behind.url(), fields))
            .isCreated();
        String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", name);
        IntStream.range(0, 4).forEach(_ -> workflows.add(start(runbook)));
      }
      behind.awaitCalls(3);
      pause(1500);
      assertThat(behind.calls()).hasSize(3);

      assertThat(cluster.forkline("limit", address, "none").exits(0)).doesNotContain(address);
      behind.awaitCalls(10);
      behind.release();
      workflows.forEach(workflow -> workflow.ends("completed"));
    }
  }

  @Test
  void aCallThatIsNoLongerWantedCountsUntilItsReply() {
    Tool tool = tool("effect: 'read', max_concurrency: 1, timeout: '5m'").hold();
    Workflow unwanted = call(tool);
    tool.awaitCalls(1);
    unwanted.cancel();
    Workflow next = call(tool);
    pause(3000);
    assertThat(tool.calls()).hasSize(1);
    tool.release();
    next.ends("completed");
  }

  @Test
  void aCallThatIsNoLongerWantedStopsCountingAtItsTimeout() {
    Tool tool =
        tool("effect: 'read', max_concurrency: 1, timeout: '5s'").answers(Reply.SILENCE, ok("1"));
    Workflow unwanted = call(tool);
    tool.awaitCalls(1);
    unwanted.cancel();
    call(tool).ends("completed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"max_rate: 2, max_burst: 3|2|3|12", "max_rate: 2|2|2|10", "max_rate: 0.5|0.5|1|4"})
  void callsComeNoFasterThanTheBucketFills(String fields, double rate, int burst, int count) {
    Tool tool = tool("effect: 'read', " + fields);
    long started = System.nanoTime();
    startMany(tool, count, count).forEach(workflow -> workflow.ends("completed"));
    assertPaced(tool.calls(), started, rate, burst);
  }

  @ParameterizedTest
  @CsvSource({"read", "write"})
  void aFullToolServesByPriority(String effect) {
    Tool tool = tool("effect: '%s', max_concurrency: 1, timeout: '5m'", effect).hold();
    String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", tool);
    Workflow first = start(runbook);
    tool.awaitCalls(1);
    Workflow low = start(runbook, "priority: 'low'");
    Workflow normal = start(runbook, "priority: 'normal'");
    Workflow high = start(runbook, "priority: 'high'");
    pause(1500);

    tool.release();

    assertAt(low.ends("completed"), "/priority", "'low'");
    assertThat(tool.awaitCalls(4))
        .extracting(Call::workflow)
        .startsWith(first.id(), high.id())
        .contains(normal.id(), low.id());
    api.put(high.path(), json("{runbook: '%s', priority: 'high'}", runbook)).is(200);
    api.put(high.path(), json("{runbook: '%s'}", runbook)).is(409);
    api.put(high.path(), json("{runbook: '%s', priority: 'urgent'}", runbook)).is(400);
  }

  @Test
  void aWholeBurstNeedsNoWait() {
    Tool tool = tool("effect: 'read', max_rate: 0.001, max_burst: 7");
    startMany(tool, 7, 7).forEach(workflow -> workflow.ends("completed"));
    Workflow eighth = call(tool);
    pause(2000);
    assertThat(tool.calls()).hasSize(7);
    eighth.cancel();
  }

  @Test
  void eachValueOfTheArgumentHasABucketOfItsOwn() {
    Tool tool = tool("effect: 'write', max_rate: 0.001, max_burst: 2, max_rate_per: 'v'");
    List<Workflow> workflows = startMany(tool, 12, 3);
    tool.awaitCalls(6);
    pause(2000);
    assertThat(tool.calls())
        .extracting(call -> call.args().path("v").intValue())
        .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2);
    workflows.forEach(Workflow::cancel);
  }
}
