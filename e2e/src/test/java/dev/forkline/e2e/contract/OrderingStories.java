package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may be sent early, and what may not. */
abstract class OrderingStories extends Story {
  /** Long enough for a call that would be sent too early to arrive. */
  private static final long WINDOW_MILLIS = 1500;

  /** Other stories fail at the shared server, and one that has seemed full gets few early reads. */
  @BeforeEach
  final void useAServerOfItsOwn() {
    tools = new ToolServer(0);
  }

  @AfterEach
  final void closeThatServer() {
    tools.close();
  }

  private Workflow both(Tool first, Tool second, String mode) {
    return start(
        runbook("steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s'}]", first, second),
        "input: {}, mode: '%s'",
        mode);
  }

  @ParameterizedTest
  @CsvSource({
    "read,read,serial",
    "read,live-read,speculative",
    "read,write,speculative",
    "read,write,parallel",
    "write,read,speculative",
    "write,read,parallel",
    "write,write,speculative"
  })
  void aStepWaitsForTheOneBefore(String firstEffect, String secondEffect, String mode) {
    Tool first = tool("effect: '%s'", firstEffect).hold();
    Tool second = tool("effect: '%s'", secondEffect);
    Workflow workflow = both(first, second, mode);
    first.awaitCalls(1);
    pause(WINDOW_MILLIS);
    assertThat(second.calls()).isEmpty();
    first.release();
    workflow.ends("completed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parallel", "speculative"})
  void aReadThatNeedsNothingStartsAtOnceAndIsShownInItsTurn(String mode) {
    Tool first = read().hold();
    Tool second = read();
    Workflow workflow = both(first, second, mode);
    assertThat(second.awaitCalls(1)).noneMatch(Call::isSpeculative);
    assertAt(workflow.state(), "/steps", "[]");
    first.release();
    workflow.ends("completed");
    assertThat(second.calls()).hasSize(1);
  }

  @Test
  void aReadPassesOnlyAWriteThatCannotAffectIt() {
    Tool affected = read();
    Tool unaffected = read();
    Tool write = tool("effect: 'write', affects: ['%s']", affected).hold();
    Workflow workflow =
        start(
            runbook(
                "steps: [{id: 'w', tool: '%s'}, {id: 'a', tool: '%s'}, {id: 'u', tool: '%s'}]",
                write, affected, unaffected));
    unaffected.awaitCalls(1);
    pause(WINDOW_MILLIS);
    assertThat(affected.calls()).isEmpty();
    write.release();
    workflow.ends("completed");
  }

  @Test
  void aReadThatHasGoneStaleIsMadeAgain() {
    Tool first = read().hold();
    Tool second = tool("effect: 'read', fresh_for: '1s'").answers(call -> ok("%d", call.number()));
    Workflow workflow = both(first, second, "parallel");
    second.awaitCalls(1);
    pause(WINDOW_MILLIS);
    long released = System.nanoTime();
    first.release();
    int committed = workflow.ends("completed").at("/steps/1/output").intValue();
    assertThat(second.calls().get(committed).since(released)).isGreaterThan(Duration.ofSeconds(-1));
  }

  @Test
  void aReadThatIsSlowerThanItsFreshForStillCommitsInItsTurn() {
    Tool tool = tool("effect: 'read', fresh_for: '100ms'").hold();
    Workflow workflow = call(tool);
    tool.awaitCalls(1);
    pause(WINDOW_MILLIS);
    tool.release();
    workflow.ends("completed");
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void anEarlyFailureWaitsForItsTurn() {
    Tool first = read().hold();
    Tool second = read().answers(Reply.status(400));
    Workflow workflow = both(first, second, "parallel");
    second.awaitCalls(1);
    assertAt(api.get(workflow.path() + "?wait=1s").json(), "/status", "'running'");
    first.release();
    assertThat(workflow.ends("failed").path("steps").findValuesAsText("status"))
        .containsExactly("completed", "failed");
  }

  @Test
  void aWriteFindsEveryEarlierStepCommitted() {
    Tool write =
        write().answers(call -> Reply.text(new Workflow(api, call.workflow()).state().toString()));
    JsonNode state = both(read(), write, "speculative").ends("completed");
    assertAt(state, "/steps/1/output/steps", "[%s]", state.at("/steps/0"));
  }

  @Test
  void aRightGuessIsNotCommittedAndAWrongOneLeavesNoTrace() {
    // The owner is Alice, except in every second workflow that is seen to have guessed so.
    var guessed = new ConcurrentHashMap<String, String>();
    Tool details =
        read()
            .answers(
                call -> {
                  if (call.isSpeculative()) {
                    guessed.putIfAbsent(call.workflow(), guessed.size() % 2 == 0 ? "alice" : "bob");
                  }
                  return "bob".equals(guessed.get(call.workflow())) && call.body().contains("alice")
                      ? Reply.status(404)
                      : Reply.text(call.body());
                });
    Tool owner =
        read()
            .answers(
                call -> {
                  pause(400);
                  String name = guessed.computeIfAbsent(call.workflow(), _ -> "alice");
                  return ok("{name: '%s', asked_by: '%s'}", name, call.workflow());
                });
    Tool page = write();
    String runbook =
        runbook(
            """
            steps: [{id: 'owner', tool: '%s'},
                    {id: 'details', tool: '%s', args: {name: '${{ steps.owner.name }}'}},
                    {id: 'page', tool: '%s', args: {name: '${{ steps.details.name }}'}}]
            """,
            owner, details, page);
    await("a right guess and a wrong one")
        .until(
            () -> {
              for (Workflow workflow : Stream.generate(() -> start(runbook)).limit(6).toList()) {
                JsonNode state = workflow.ends("completed");
                String name = Objects.requireNonNull(guessed.get(workflow.id()));
                assertAt(
                    state, "/steps/0/output", "{name: '%s', asked_by: '%s'}", name, workflow.id());
                assertAt(state, "/steps/1/output", "{name: '%s'}", name);
                assertThat(page.callsOf(workflow))
                    .extracting(Call::args)
                    .containsExactly(json("{name: '%s'}", name));
              }
              return details.calls().stream()
                      .filter(Call::isSpeculative)
                      .map(call -> guessed.get(call.workflow()))
                      .distinct()
                      .count()
                  == 2;
            });
    assertThat(details.calls())
        .filteredOn(Call::isSpeculative)
        .allMatch(call -> call.header("Forkline-Speculative").equals("true"));
    assertThat(page.calls()).noneMatch(Call::isSpeculative);

    Workflow parallel = start(runbook, "input: {}, mode: 'parallel'");
    parallel.ends("completed");
    assertThat(details.callsOf(parallel)).noneMatch(Call::isSpeculative);
  }

  @Test
  void noReadPassesAnApprovalOrAWait() {
    Tool tool = read();
    Workflow workflow =
        start(
            runbook(
                "steps: [{id: 'ask', approval: {message: 'Go?'}}, {id: 'nap', wait: '2s'},"
                    + " {id: 'look', tool: '%s'}]",
                tool));
    workflow.stops("waiting");
    long approved = System.nanoTime();
    api.post(workflow.path() + "/approve", json("{step: 'ask', comment: 'mine'}")).isDecided();
    assertAt(workflow.ends("completed"), "/steps/0/output/comment", "'mine'");
    assertThat(tool.calls().getFirst().since(approved)).isGreaterThan(Duration.ofMillis(1500));
  }
}
