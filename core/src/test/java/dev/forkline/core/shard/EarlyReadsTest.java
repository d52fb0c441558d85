package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At the real gate, a read that needs no guess is an extra call until its turn comes. */
class EarlyReadsTest {
  private static final String JUDGE_LOOK_PAGE =
      "steps: [{id: judge, tool: owners}, {id: look, tool: logs}, {id: act, tool: page}]";

  private Story story = new Story(JUDGE_LOOK_PAGE);
  private LoneGuard guard = guarded(story);

  private static LoneGuard guarded(Story story) {
    story.stage.sure = true;
    return new LoneGuard(story);
  }

  private void tell(String runbook) {
    story = new Story(runbook);
    guard = guarded(story);
  }

  private void pass(long millis) {
    guard.pass(millis, () -> {});
  }

  /** Its planner wants so many reads of the step {@code look}, for half a second. */
  private void readEarly(String id, int items) {
    guard.pass(
        500,
        () -> {
          for (int item = 0; item < items; item++) {
            String args = item == 0 ? "{}" : "{'item':" + item + "}";
            story.stage.guess(Story.key(id), "look", Story.json(args));
          }
        });
  }

  private List<ToWorker.Read> looksOf(String id) {
    return story.readsOf("look").stream()
        .filter(read -> read.call().workflow().equals(Story.key(id)))
        .toList();
  }

  private void limit(String field, int size) {
    story.stage.redefine("logs", field, size);
    if (field.equals("max_burst")) {
      story.stage.redefine("logs", "max_rate", 0.01);
    }
  }

  private void comeToLook(String id) {
    story.submit(id);
    pass(100);
    story.reply("judge", "1");
    pass(100);
  }

  @ParameterizedTest
  @CsvSource({
    "max_concurrency, 1, 0",
    "max_concurrency, 2, 1",
    "max_concurrency, 4, 3",
    "max_concurrency, 16, 14",
    "max_burst, 1, 0",
    "max_burst, 6, 3"
  })
  void theyLeaveTheReserveToCallsInTheirTurn(String field, int size, int early) {
    limit(field, size);
    for (String older : List.of("x", "y")) {
      story.submit(older);
      readEarly(older, 20);
    }
    assertThat(story.readsOf("look")).hasSize(early);

    comeToLook("w");

    assertThat(looksOf("w")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"8, 2", "0, 1"})
  void aFailureBeforeTheFirstViewOfItsServerWaitsToHearIfTheyFilledIt(int early, int attempts) {
    tell("steps: [{id: judge, tool: owners}, {id: look, tool: logs, retry_for: 0s}]");
    for (int item = 0; item < early; item++) {
      story.stage.guess(Story.key("x"), "look", Story.json("{'item':" + item + "}"));
    }
    story.submit("x");
    story.submit("w");
    story.reply("judge", "1");
    assertThat(looksOf("x")).hasSize(early);

    story.end(looksOf("w").getFirst(), new Outcome.Unknown("503", 0));
    pass(1_000);

    assertThat(looksOf("w")).hasSize(attempts);
    assertThat(story.status("w")).isEqualTo(early > 0 ? Status.RUNNING : Status.FAILED);
  }

  @Test
  void aPlaceThatComesFreeGoesToTheCallInItsTurnThoughItIsYounger() {
    limit("max_concurrency", 2);
    story.submit("x");
    readEarly("x", 20);
    comeToLook("v");
    comeToLook("w");
    assertThat(looksOf("w")).isEmpty();

    story.end(looksOf("x").getFirst(), Story.success("1"));
    readEarly("x", 20);

    assertThat(looksOf("w")).hasSize(1);
    assertThat(looksOf("x")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max_concurrency", "max_burst"})
  void noneGoesToALimitThatAShortDeadlineDependsOn(String field) {
    limit(field, 20);
    story.stage.othersDeadlineMillis = 20_000;
    story.submit("x");

    readEarly("x", 1);
    assertThat(looksOf("x")).isEmpty();

    story.reply("judge", "1");
    pass(100);
    assertThat(looksOf("x")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 1.5", "true, 0"})
  void theyNeedNeitherGuessingNorItsBudget(boolean enabled, double budget) {
    story.stage.guessing = new Guessing(enabled, budget, false);
    story.submit("x");

    readEarly("x", 2);

    assertThat(looksOf("x")).hasSize(2).noneMatch(read -> read.call().speculative());
  }

  @Test
  void aRateThatTheySpentCostsAnotherWorkflowNoRetries() {
    story.submit("x");
    readEarly("x", 3);
    looksOf("x").forEach(read -> story.end(read, Story.success("1")));
    comeToLook("w");

    story.end(looksOf("w").getLast(), new Outcome.NotApplied("HTTP 429", 18_000, true));
    pass(18_100);

    assertThat(story.status("w")).isEqualTo(Status.RUNNING);
    assertThat(looksOf("w")).hasSize(2);
  }

  @Test
  void aLaterStepTakesNoPlaceThatAHungStepsRetryNeeds() {
    tell(
        """
        on_failure: {tool: page}
        steps: [{id: a, tool: logs, timeout: 1s, args: {of: a}}, {id: look, tool: logs}]
        """);
    limit("max_concurrency", 2);
    story.submit("w");
    readEarly("w", 1);

    for (int second = 0; second < 10; second++) {
      story.report(new FromWorker.ReadOverdue(story.readsOf("a").getLast().call().id()));
      pass(1_000);
    }

    assertThat(story.readsOf("a")).hasSize(2);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aRetryIsNotChargedForThePlaceOfAnotherWorkflowsEarlyRead() {
    tell("steps: [{id: judge, tool: owners}, {id: look, tool: logs, timeout: 1s}]");
    limit("max_concurrency", 2);
    story.submit("x");
    readEarly("x", 1);
    comeToLook("w");
    story.report(new FromWorker.ReadOverdue(looksOf("w").getLast().call().id()));
    pass(20_000);
    assertThat(looksOf("w")).hasSize(1);

    story.end(looksOf("x").getFirst(), Story.success("1"));
    pass(100);

    assertThat(looksOf("w")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"logs, RUNNING", "owners, FAILED"})
  void onlyOneAtItsOwnToolExcusesARetrysWait(String tool, Status status) {
    tell(
        """
        steps:
          - {id: a, tool: logs, timeout: 1s, args: {of: a}}
          - {id: look, tool: %s}
        """
            .formatted(tool));
    limit("max_concurrency", tool.equals("logs") ? 3 : 1);
    story.submit("w");
    readEarly("w", 1);
    assertThat(looksOf("w")).hasSize(1);

    for (int second = 0; second < 20; second++) {
      story.report(new FromWorker.ReadOverdue(story.readsOf("a").getLast().call().id()));
      pass(1_000);
    }

    assertThat(story.status("w")).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsFailureIsNeverTheStepsLast(boolean rejected) {
    story.stage.redefine("logs", "retry_for", "0s");
    story.submit("w");
    readEarly("w", 1);
    story.reply("judge", "1");

    story.end(
        looksOf("w").getLast(),
        rejected ? new Outcome.Rejected("HTTP 403", false) : new Outcome.Unknown("HTTP 503", 0));
    pass(100);

    assertThat(story.status("w")).isEqualTo(Status.RUNNING);
    assertThat(looksOf("w")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"'', 30000, 30000", "deadline: 100s, 9000, 9000", "deadline: 100s, 30000, 0"})
  void itsPauseHoldsInItsTurnIfADeadlineCanSpareTheWait(String deadline, long pause, long wait) {
    tell(deadline + "\n" + JUDGE_LOOK_PAGE);
    story.submit("w");
    readEarly("w", 1);
    story.end(looksOf("w").getLast(), new Outcome.NotApplied("HTTP 429", pause, true));
    long refusedAt = story.now();

    story.reply("judge", "1");
    while (looksOf("w").size() < 2 && story.now() < refusedAt + 60_000) {
      pass(10);
    }

    assertThat(story.now() - refusedAt).isBetween(wait, wait + 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOptionalStepDoesNotWaitOutTwoTimeOutsUnderADeadline(boolean sure) {
    tell(
        """
        deadline: 8s
        steps:
          - {id: judge, tool: owners}
          - {id: look, tool: logs, timeout: 5s, retry_for: 0s, on_error: continue}
          - {id: act, tool: page}
        """);
    story.stage.sure = sure;
    story.submit("w");
    readEarly("w", 1);
    story.reply("judge", "1");
    pass(4_500);

    story.report(new FromWorker.ReadOverdue(looksOf("w").getLast().call().id()));
    pass(100);

    assertThat(story.writes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1s, 1", "1m, 0"})
  void aStepsLongerTimeOutIsWhatItCouldCostADeadline(String timeout, int early) {
    tell("steps: [{id: judge, tool: owners}, {id: look, tool: logs, timeout: " + timeout + "}]");
    limit("max_concurrency", 20);
    story.stage.redefine("logs", "timeout", "2s");
    story.stage.othersDeadlineMillis = 20_000;
    story.submit("x");

    readEarly("x", 1);

    assertThat(looksOf("x")).hasSize(early);
  }

  @Test
  void oneThatIsOverdueIsStillACopyThatTheSerialRunWouldNotMeet() {
    tell("steps: [{id: judge, tool: owners}, {id: look, tool: logs, timeout: 1s, retry_for: 0s}]");
    story.submit("w");
    readEarly("w", 1);
    ToWorker.Read early = looksOf("w").getFirst();
    story.report(new FromWorker.ReadOverdue(early.call().id()));
    pass(100);
    story.reply("judge", "1");

    story.end(looksOf("w").getLast(), new Outcome.Rejected("HTTP 409", true));
    pass(5_000);
    story.end(early, Story.success("1"));
    pass(500);

    assertThat(looksOf("w")).hasSize(3);
    story.reply("look", "1");
    assertThat(story.status("w")).isEqualTo(Status.COMPLETED);
  }

  @ParameterizedTest
  @CsvSource({"0, FAILED", "20, RUNNING"})
  void aStepsOwnTimeOutBehindThemIsNotCharged(int early, Status status) {
    tell("steps: [{id: judge, tool: owners}, {id: look, tool: logs, timeout: 1s, retry_for: 0s}]");
    story.submit("x");
    readEarly("x", early);
    comeToLook("w");

    story.report(new FromWorker.ReadOverdue(looksOf("w").getLast().call().id()));
    pass(1_000);

    assertThat(story.status("w")).isEqualTo(status);
  }
}
