package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A person's output for a write in doubt must be one that its readers can use. */
class ResolvedOutputTest {
  private static final String SHARED =
      "{id: wake, tool: flaky, idempotency_key: cart, idempotency_window: 1h%s}";
  private static final String COUNTS = "\noutput: ${{ steps.wake.count > 1 }}";
  private static final String TEXT = ", 'output': {'count': '2'}";
  private static final String NUMBER = ", 'output': {'count': 2}";

  private final String mark = UUID.randomUUID().toString();
  private final Client team = Rig.shared().namespace();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          steps.wake == null   | ``                         | lacks
          steps.wake == null   | , 'output': null           | lacks
          steps.wake.count > 1 | , 'output': {}             | /count
          steps.wake.count > 1 | , 'output': {'count': '2'} | steps.wake.count > 1
          """)
  void oneThatWillNotDoIsRefusedUnlessItIsForced(String condition, String output, String why) {
    define(
        "own",
        "steps: [{id: wake, tool: flaky}, {id: undo, tool: echo, if: %s}]".formatted(condition));
    team.run("w", "own");

    assertThat(resolve("w", output).detail(400)).contains(why);
    assertThat(status("w")).isEqualTo("in_doubt");

    resolve("w", output + ", 'force': true").expect(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", on_doubt: continue"})
  void aRunbookThatMayShareItsKeyIsAReaderToo(String sender) {
    define("sends", "steps: [%s]".formatted(SHARED.formatted(sender)));
    define("counts", "steps: [%s]".formatted(SHARED.formatted("")) + COUNTS);
    team.run("sender", "sends");

    assertThat(resolve("sender", "").detail(400)).contains("lacks", "counts");
    assertThat(resolve("sender", TEXT).detail(400)).contains("would fail", "counts");

    resolve("sender", NUMBER).expect(200);
    assertThat(team.run("sharer", "counts").get("output").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", on_doubt: continue"})
  void aSharerThatWaitsIsJudgedWithItsOwnValues(String sender) {
    define("sends", "steps: [%s]".formatted(SHARED.formatted(sender)));
    define(
        "counts", "steps: [%s]".formatted(SHARED.formatted("")) + COUNTS.replace("1", "input.min"));
    team.run("sender", "sends");
    team.put("/workflows/sharer", "{'runbook': 'counts', 'input': {'min': 1}}").expect(201);
    assertThat(status("sharer")).isEqualTo("in_doubt");

    assertThat(resolve("sender", TEXT).detail(400)).contains("sharer", "input.min");

    resolve("sender", NUMBER).expect(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", by: \"${{ steps.ask }}\""})
  void aLaterStepsToolMustBeAbleToMakeItsRequest(String unknown) {
    team.put(
            "/tools/close",
            "{'effect': 'write', 'url': 'http://127.0.0.1/never-called', 'path': '/${{ args.of.count }}'}")
        .expect(201);
    define(
        "own",
        "steps: [{id: wake, tool: flaky}, {id: ask, approval: {message: Go}}, {id: close, tool: close, args: {of: \"${{ steps.wake }}\"%s}}]"
            .formatted(unknown));
    team.run("w", "own");

    assertThat(resolve("w", ", 'output': {}").detail(400)).contains("close", "args.of");

    resolve("w", NUMBER).expect(200);
  }

  @Test
  void oneThatFailsWhateverALaterStepGivesIsRefused() {
    defineComparison("steps.wake.count - steps.later.limit > 0");
    team.run("w", "own");

    assertThat(resolve("w", TEXT).detail(400)).contains("would fail step \"page\"");

    resolve("w", NUMBER).expect(200);
    assertThat(status("w")).isEqualTo("completed");
    assertThat(pages()).isOne();
  }

  /** It would have been right, had the limit been text too. */
  @Test
  void oneThatOnlyALaterReplyShowsToBeWrongFailsAloudAndSendsNoWrite() {
    defineComparison("steps.wake.count > steps.later.limit");
    team.run("w", "own");

    resolve("w", TEXT).expect(200);

    assertThat(status("w")).isEqualTo("failed");
    assertThat(team.settled("w").get("error").toString())
        .contains("steps.wake.count > steps.later.limit");
    assertThat(pages()).isZero();
  }

  private long pages() {
    return Rig.shared().tools.calls.stream()
        .filter(call -> new String(call.body(), UTF_8).contains(mark))
        .count();
  }

  private void defineComparison(String condition) {
    define(
        "own",
        """
        steps:
          - {id: wake, tool: flaky}
          - {id: later, tool: echo, args: {limit: 1}}
          - {id: page, tool: page, if: %s, args: {mark: m%s}}
        """
            .formatted(condition, mark));
  }

  @Test
  void theSenderIsAReaderOfWhatIsSaidThroughASharer() {
    define("counts", "steps: [%s]".formatted(SHARED.formatted("")) + COUNTS);
    define("shares", "steps: [%s]".formatted(SHARED.formatted("")));
    team.run("sender", "counts");
    team.run("sharer", "shares");

    resolve("sharer", TEXT).expect(400);

    assertThat(status("sender")).isEqualTo("in_doubt");
  }

  @Test
  void aBulkResolveIsJudgedAlike() {
    define("own", "steps: [{id: wake, tool: flaky}]" + COUNTS);
    team.run("w", "own");
    String body =
        "{'outcome': 'applied'%s, 'workflows': [{'id': 'w', 'step': 'wake', 'attempt': 1}]}"
            .formatted(TEXT);

    assertThat(team.post("/bulk/resolve", body).expect(200).findValuesAsText("error"))
        .singleElement()
        .asString()
        .contains("would fail");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {together: [{id: q, tool: flaky, if: 'false'}, {id: wake, tool: flaky}]}                           | (steps.q != null ? steps.q : steps.wake).n > 1 | '2' | 2
          {id: wake, tool: flaky, for_each: [a, a], idempotency_key: '${{ item }}', idempotency_window: 1h} | steps.wake[1].n > 1                            | '2' | 2
          """)
  void aMisfitThatIsReadByWayOfAnotherStepOrItemIsRefused(
      String steps, String condition, String wrong, String right) {
    define("own", "steps: [%s, {id: z, tool: echo, if: \"%s\"}]".formatted(steps, condition));
    team.run("w", "own");

    assertThat(resolve("w", ", 'output': {'n': " + wrong + "}").detail(400)).contains("would fail");
    resolve("w", ", 'output': {'n': " + right + "}").expect(200);
  }

  @Test
  void anItemIsNotBlamedForASkipThatNoOutputOfItsCouldPrevent() {
    define(
        "own",
        """
        steps:
          - {id: wake, tool: flaky, for_each: [a]}
          - {id: q, tool: echo, if: size(steps.wake) > 1}
          - {id: z, tool: echo, if: steps.q.team == 1}
        """);
    team.run("w", "own");

    resolve("w", ", 'output': {'n': 1}").expect(200);
  }

  @Test
  void aCancelledWorkflowReadsNothing() {
    define("own", "steps: [{id: wake, tool: flaky}]" + COUNTS);
    team.run("w", "own");
    team.post("/workflows/w/cancel", "").expect(200);

    resolve("w", "").expect(200);
  }

  private void define(String name, String runbook) {
    team.put("/runbooks/" + name, runbook).expect(201);
  }

  private Client.Response resolve(String id, String more) {
    return team.post(
        "/workflows/%s/resolve".formatted(id),
        "{'step': 'wake', 'attempt': 1, 'outcome': 'applied'%s}".formatted(more));
  }

  private String status(String id) {
    return team.settled(id).get("status").asText();
  }
}
