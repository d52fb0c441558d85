package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Workflows that use one another's calls. A dozen ids reach the shards of every coordinator. */
abstract class SharedReadStories extends Story {
  private static final int CROWD = 12;

  /** Each reply is the number of its call. */
  private Tool shared() {
    return tool("effect: 'read', share_for: '1m'").answers(call -> ok("%d", call.number()));
  }

  private List<Workflow> crowd(String runbook) {
    return Stream.generate(() -> start(runbook, "input: {}, mode: 'parallel'"))
        .limit(CROWD)
        .toList();
  }

  private String reading(Tool tool) {
    return runbook("steps: [{id: 'load', tool: '%s'}]", tool);
  }

  @Test
  void oneCallServesTheClusterAndEachEntrySaysWhetherItIsShared() {
    Tool tool = shared().hold();
    List<Workflow> all = crowd(reading(tool));
    tool.awaitCalls(1);
    tool.release();

    for (Workflow workflow : all) {
      JsonNode entry = workflow.ends("completed").at("/steps/0");
      String caller = tool.calls().get(entry.path("output").intValue()).workflow();
      boolean shared = !caller.equals(workflow.id());
      assertThat(entry.has("shared")).isEqualTo(shared);
      assertThat(entry.toString()).doesNotContain(caller);
      assertAt(api.get(workflow.path() + "/timeline").json(), "/steps/0/shared", "%s", shared);
    }
    // A coordinator that stalls for a moment may make a call of its own.
    assertThat(tool.calls()).hasSizeLessThan(CROWD / 2);
  }

  @Test
  void aReadAfterAWriteTakesNoCallThatWasOpenBeforeIt() {
    Tool tool = shared().hold();
    Workflow neighbour = start(reading(tool), "input: {}, mode: 'parallel'");
    tool.awaitCalls(1);
    var readsBefore = new AtomicInteger();
    Tool write =
        write()
            .answers(
                _ -> {
                  readsBefore.set(tool.calls().size());
                  return Reply.ok("{}");
                });

    List<Workflow> fixers =
        crowd(
            runbook(
                "steps: [{id: 'fix', tool: '%s', idempotency_key: 'k', idempotency_window: '1h'}, {id: 'load', tool: '%s'}]",
                write, tool));
    fixers.forEach(fixer -> fixer.commits(1));
    tool.release();

    JsonNode own = neighbour.ends("completed").at("/steps/0/output");
    assertThat(tool.calls()).anyMatch(call -> own.isInt() && own.intValue() == call.number());
    assertThat(fixers)
        .allSatisfy(
            fixer ->
                assertThat(fixer.ends("completed").at("/steps/1/output").intValue())
                    .isPositive()
                    .isGreaterThanOrEqualTo(readsBefore.get()));
  }

  @Test
  void theOthersGoOnWhenTheCallerIsCancelledOrItsCallIsRefused() {
    Tool tool = shared().answers(Reply.status(400), ok("1")).hold();
    String runbook = reading(tool);
    Workflow first = start(runbook, "input: {}, mode: 'parallel'");
    tool.awaitCalls(1);
    List<Workflow> others = crowd(runbook);

    first.cancel();
    tool.release();

    others.forEach(other -> assertAt(other.ends("completed"), "/steps/0/output", "1"));
  }
}
