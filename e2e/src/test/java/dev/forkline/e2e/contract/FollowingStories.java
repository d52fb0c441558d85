package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.strict;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long polls and event streams. */
abstract class FollowingStories extends Story {
  private record Event(String name, String id, JsonNode data) {}

  /** Three steps: one done, one skipped, and one at this tool. */
  private Workflow endingAt(Tool last) {
    return start(
        runbook(
            """
            steps: [{id: 'a', tool: '%1$s', args: {text: 'two\\n\\nlines'}},
                    {id: 'b', tool: '%1$s', if: 'false'}, {id: 'c', tool: '%2$s'}]
            """,
            read().answers(Reply.text("{\r\n\n  \"pretty\": true\n}\n")), last));
  }

  private static Event next(Iterator<String> lines) {
    var fields = new HashMap<String, String>();
    for (String line = lines.next();
        !(line.isEmpty() && fields.containsKey("data"));
        line = lines.next()) {
      String[] field = line.split(": ?", 2);
      fields.merge(field[0], field[field.length - 1], (before, more) -> before + "\n" + more);
    }
    return new Event(
        fields.getOrDefault("event", ""),
        fields.getOrDefault("id", ""),
        strict(fields.getOrDefault("data", "")));
  }

  @Test
  void aWaitEndsWhenItIsOverOrTheWorkflowStops() {
    Tool last = read().hold();
    Workflow workflow = endingAt(last);
    workflow.commits(2);
    for (String query : List.of("?wait=1500ms", "?wait=1.5s&after=2")) {
      long asked = System.nanoTime();
      assertAt(api.get(workflow.path() + query).is(200).json(), "/status", "'running'");
      assertThat(Duration.ofNanos(System.nanoTime() - asked))
          .isGreaterThan(Duration.ofMillis(1490));
    }
    // Longer than the test's patience, so only an early answer passes.
    assertThat(api.get(workflow.path() + "?wait=1h&after=1").is(200).json().path("steps"))
        .hasSize(2);
    assertAt(api.get(workflow.path() + "?wait=0s").is(200).json(), "/status", "'running'");
    last.release();
    assertAt(api.get(workflow.path() + "?wait=1h").is(200).json(), "/status", "'completed'");
    assertAt(
        api.get(workflow.path() + "?wait=1d&after=99").is(200).json(), "/status", "'completed'");
  }

  @Test
  void aWaitEndsWhenAStepCommits() {
    Tool first = read().hold();
    Tool second = read().hold();
    Workflow workflow =
        start(runbook("steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s'}]", first, second));
    Thread.startVirtualThread(
        () -> {
          pause(1000);
          first.release();
        });
    assertThat(api.get(workflow.path() + "?wait=10m&after=0").json().path("steps")).hasSize(1);
    second.release();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wait=soon", "wait=-1s", "wait=1s&after=x"})
  void aBadQueryIsRefused(String query) {
    api.get(call(read()).path() + "?" + query).isProblem(400);
  }

  @Test
  void aStreamShowsEachStepAsItCommitsAndThenTheEnd() {
    Tool last = read().hold();
    Workflow workflow = endingAt(last);
    try (Stream<String> stream = api.lines(workflow.path() + "/events")) {
      Iterator<String> lines = stream.iterator();
      var events = new ArrayList<>(List.of(next(lines), next(lines)));
      last.release();
      events.addAll(List.of(next(lines), next(lines)));
      JsonNode state = workflow.state();
      assertThat(events)
          .containsExactly(
              new Event("step", "1", state.at("/steps/0")),
              new Event("step", "2", state.at("/steps/1")),
              new Event("step", "3", state.at("/steps/2")),
              new Event("end", "", state));
      assertThat(lines).isExhausted();
    }
  }

  @Test
  void aStreamResumesAfterItsLastEventId() {
    Workflow workflow = endingAt(read().answers(Reply.status(400)));
    JsonNode state = workflow.ends("failed");
    for (int seen = 0; seen <= 3; seen++) {
      String id = Integer.toString(seen);
      Answer answer =
          api.ask(
              Api.DEFAULT + workflow.path() + "/events",
              request -> request.header("Last-Event-ID", id).header("Accept", "text/event-stream"));
      assertThat(answer.is(200).header("Content-Type")).startsWith("text/event-stream");
      Iterator<String> lines = answer.text().lines().iterator();
      for (int step = seen; step < 3; step++) {
        assertThat(next(lines))
            .isEqualTo(new Event("step", "" + (step + 1), state.at("/steps/" + step)));
      }
      assertThat(next(lines)).isEqualTo(new Event("end", "", state));
    }
  }

  @Test
  void aStreamOutlastsADoubt() {
    Workflow workflow = call(write().answers(Reply.status(500)));
    workflow.stops("in_doubt");
    try (Stream<String> stream = api.lines(workflow.path() + "/events")) {
      workflow.resolve("outcome: 'applied', output: 41").is(200);
      Iterator<String> lines = stream.iterator();
      assertAt(next(lines).data(), "/output", "41");
      assertAt(next(lines).data(), "/status", "'completed'");
    }
  }

  @Test
  void noNodeShowsLessThanAnotherHasShown() {
    Tool tool = read();
    String steps =
        IntStream.range(0, 60)
            .mapToObj(i -> fill("{id: 's%1$d', tool: '%2$s', args: {i: %1$d}}", i, tool))
            .collect(Collectors.joining(","));
    Workflow workflow = start(runbook("steps: [" + steps + "]"), "input: {}, mode: 'serial'");
    List<JsonNode> shown = List.of();
    while (shown.size() < 60) {
      JsonNode state = workflow.state();
      assertThat(Workflow.status(state)).isIn("running", "completed");
      List<JsonNode> now = state.path("steps").valueStream().toList();
      assertThat(now.stream().limit(shown.size()).toList()).isEqualTo(shown);
      shown = now;
    }
  }
}
