package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows each thing that can happen to a call, for each kind of tool. */
abstract class RetryStories extends Story {
  private static final String READ = "effect: 'read'";
  private static final String WRITE = "effect: 'write'";
  private static final String DEDUPLICATING = "effect: 'write', deduplicates: '1h'";
  private static final Reply DONE = ok("{done: true}");

  private static Reply mishap(String name) {
    return switch (name) {
      case "hang-up" -> Reply.HANG_UP;
      case "time-out" -> Reply.SILENCE;
      default -> Reply.status(Integer.parseInt(name));
    };
  }

  private Tool tool(String kind, String mishap, Reply... then) {
    return tool(kind + (mishap.equals("time-out") ? ", timeout: '5s'" : ""))
        .answers(Stream.concat(Stream.of(mishap(mishap)), Stream.of(then)).toArray(Reply[]::new));
  }

  private void assertResent(Tool tool, int attempts) {
    assertAt(call(tool).ends("completed"), "/steps/0/output", "{done: true}");
    assertThat(tool.calls()).hasSizeGreaterThanOrEqualTo(attempts);
    assertThat(tool.calls().stream().map(call -> call.key() + call.body()).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, "effect: 'live-read'", WRITE, DEDUPLICATING})
  void a429IsRetriedNoSoonerThanItsRetryAfter(String kind) {
    Tool tool = tool(kind).answers(Reply.status(429).with("Retry-After", 3), DONE);
    assertResent(tool, 2);
    assertThat(tool.calls().get(1).since(tool.calls().get(0).nanos()))
        .isGreaterThan(Duration.ofMillis(2990));
  }

  @Test
  void retryAfterMayBeADateAndMayComeWithA503() {
    var due = new AtomicLong();
    Tool tool =
        read()
            .answers(
                call -> {
                  if (call.number() > 0) {
                    return Instant.now().toEpochMilli() >= due.get() - 50
                        ? DONE
                        : Reply.status(400);
                  }
                  var date = ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(4).withNano(0);
                  due.set(date.toInstant().toEpochMilli());
                  return Reply.status(503)
                      .with("Retry-After", DateTimeFormatter.RFC_1123_DATE_TIME.format(date));
                });
    assertResent(tool, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE, DEDUPLICATING})
  void aCallIsRetriedUntilAConnectionIsMade(String kind) throws IOException {
    String name = fresh("late");
    int port = FreePorts.one();
    api.put("/tools/" + name, json("{url: 'http://127.0.0.1:%d/%s/call', %s}", port, name, kind))
        .isCreated();
    Workflow workflow = start(runbook("steps: [{id: 'a', tool: '%s'}]", name));
    assertAt(api.get(workflow.path() + "?wait=2s").json(), "/status", "'running'");
    try (var server = new ToolServer(port, name)) {
      workflow.stops("completed");
      assertThat(server.tool(name).calls()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"time-out", "hang-up", "408", "499", "500", "503"})
  void aReadWhoseOutcomeIsUnknownIsRetried(String mishap) {
    assertResent(tool(READ, mishap, DONE), 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"time-out", "hang-up", "408", "499", "500", "503", "302"})
  void aWriteThatItsToolDeduplicatesIsResentWithTheSameKeyAndBytes(String mishap) {
    assertResent(tool(DEDUPLICATING, mishap, Reply.status(409), Reply.status(409), DONE), 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"time-out", "hang-up", "408", "499", "500", "503", "302", "307"})
  void anyOtherWriteWhoseOutcomeIsUnknownIsInDoubt(String mishap) {
    Tool tool = tool(WRITE, mishap, DONE);
    Workflow workflow = call(tool);
    JsonNode state = workflow.stops("in_doubt");
    assertAt(state, "/steps", "[]");
    assertAt(state, "/in_doubt/step", "'only'");
    assertThat(state.at("/in_doubt/attempt").isInt()).isTrue();
    assertThat(state.at("/in_doubt/sender_stopped").isBoolean()).isTrue();
    pause(1500);
    workflow.stops("in_doubt");
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void aReadThatStallsGetsASecondAttemptLongBeforeItsTimeOut() {
    // On the shared server, the other stories' 429s and time-outs rightly hold every hedge back.
    try (var server = new ToolServer(0)) {
      Tool tool = define(server.tool(fresh("tool")), READ + ", timeout: '10m'");
      String runbook = runbook("steps: [{id: 'a', tool: '%s'}]", tool);
      Stream.generate(() -> start(runbook)).limit(40).toList().forEach(w -> w.stops("completed"));
      pause(3000); // Each coordinator hears from the others how long the step takes.
      var stalled = new AtomicBoolean();
      tool.answers(_ -> stalled.getAndSet(true) ? DONE : Reply.SILENCE);

      Workflow workflow = start(runbook);

      assertAt(workflow.stops("completed"), "/steps/0/output", "{done: true}");
      assertThat(tool.callsOf(workflow)).hasSize(2);
    }
  }

  @Test
  void aRedirectIsNotFollowedWithAWrite() {
    Tool elsewhere = write();
    call(write().answers(Reply.status(307).with("Location", elsewhere.url()))).stops("in_doubt");
    assertThat(elsewhere.calls()).isEmpty();
  }

  @Test
  void aWriteIsResentOnlyWhileItsToolRemembersTheKey() {
    Tool tool = tool("effect: 'write', deduplicates: '12s'").answers(Reply.status(500));
    call(tool).stops("in_doubt");
    assertThat(tool.calls().getLast().since(tool.calls().getFirst().nanos()))
        .isLessThan(Duration.ofSeconds(12));
  }

  @Test
  void aWriteIsResentThoughItsTimeoutIsLongerThanThatWindow() {
    Tool tool =
        tool("effect: 'write', deduplicates: '1h', timeout: '2h'").answers(Reply.status(500), DONE);
    assertResent(tool, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {WRITE, DEDUPLICATING})
  void aToolMaySayWhichStatusesMeanThatNothingHappened(String kind) {
    assertResent(tool(kind + ", not_applied: [503, 409]", "503", Reply.status(409), DONE), 3);
    call(tool(kind + ", not_applied: [503]", "429", DONE)).ends("failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE, DEDUPLICATING})
  void anyOther4xxFailsTheStep(String kind) {
    for (String status : List.of("400", "404", "409", "422")) {
      // A new leader may ask a read again, so a read's tool refuses every call.
      boolean read = kind.equals(READ);
      Tool tool = tool(kind, status, read ? Reply.status(Integer.parseInt(status)) : DONE);
      JsonNode state = call(tool).stops("failed");
      assertAt(state, "/steps/0/status", "'failed'");
      assertAt(state, "/steps/0/args", "{n: 1}");
      assertThat(state.at("/steps/0/error").asText()).contains(status).doesNotContain("gave up");
      if (!read) {
        assertThat(tool.calls()).hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE, DEDUPLICATING})
  void retriesEndWithRetryFor(String kind) {
    long started = System.nanoTime();
    Tool tool = tool(kind + ", retry_for: '4s'", "429");
    assertAt(call(tool).stops("failed"), "/steps/0/status", "'failed'");
    assertThat(Duration.ofNanos(System.nanoTime() - started)).isGreaterThan(Duration.ofSeconds(2));
    assertThat(tool.calls()).as("retries back off").hasSizeLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 409, 429, 500})
  void aWriteNeverFailsOnceAnAttemptsOutcomeIsUnknown(int later) {
    call(tool(DEDUPLICATING + ", retry_for: '6s'", "500", Reply.status(later))).stops("in_doubt");
  }

  @Test
  void aRefusalAfterTheTimeOutIsShownAndLeavesTheDoubt() {
    Tool tool = tool(WRITE + ", timeout: '2s'", "422").hold();
    Workflow workflow = call(tool);
    workflow.stops("in_doubt");

    tool.release();

    await("the refusal is shown")
        .until(
            () -> workflow.stops("in_doubt").at("/in_doubt/reason").asText().contains("HTTP 422"));
    assertThat(tool.calls()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {READ, WRITE})
  void anEmptyBodyIsNull(String kind) {
    for (String status : List.of("200", "202", "204")) {
      assertAt(
          call(tool(kind, status)).ends("completed"),
          "/steps/0",
          "{id: 'only', status: 'completed', args: {n: 1}, output: null}");
    }
  }

  @Test
  void aBodyThatCannotBeUsedFailsAReadButNotAWrite() {
    for (String body : List.of("ok", "{\"a\": 1} x", "\"" + "x".repeat(20 << 20) + "\"")) {
      assertAt(
          call(read().answers(Reply.text(body))).stops("failed"), "/steps/0/status", "'failed'");
      JsonNode state = call(write().answers(Reply.text(body))).stops("completed");
      assertAt(state, "/steps/0/output", "null");
      assertThat(state.at("/steps/0/error").asText()).isNotBlank();
    }
  }

  @Test
  void aJsonBodyCountsWhateverItsContentTypeSays() {
    assertResent(read().answers(DONE.with("Content-Type", "text/html")), 1);
  }

  @Test
  void allAttemptsOfAWriteUseOneDefinition() {
    Tool tool = tool(DEDUPLICATING, "500", DONE).hold();
    Workflow workflow = call(tool);
    tool.awaitCalls(1);
    Tool moved = write();
    api.put("/tools/" + tool, json("{effect: 'write', url: '%s'}", moved.url())).is(200, 201);
    tool.release();
    assertAt(workflow.stops("completed"), "/steps/0/output", "{done: true}");
    assertThat(moved.calls()).isEmpty();
  }

  @Test
  void aToolThatClosesEachConnectionPutsNoWriteInDoubt() {
    Tool tool = write().answers(DONE.with("Connection", "close"));
    String runbook = runbook("steps: [{id: 'a', tool: '%1$s'}, {id: 'b', tool: '%1$s'}]", tool);
    Stream.generate(() -> start(runbook))
        .limit(8)
        .toList()
        .forEach(each -> each.stops("completed"));
    assertThat(tool.calls()).hasSize(16);
  }
}
