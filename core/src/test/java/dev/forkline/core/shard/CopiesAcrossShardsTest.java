package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.testkit.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read fails in one shard, and another shard may have had a copy of its request open. */
class CopiesAcrossShardsTest {
  private static final String RUNBOOK =
      "steps: [{id: judge, tool: owners}, {id: look, tool: logs, retry_for: 1s}]";
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final Outcome BUSY = new Outcome.Rejected("HTTP 400: it is running", false);
  private static final Outcome NOT_FOUND = new Outcome.Rejected("HTTP 404", false);
  private static final Outcome REFUSED = new Outcome.Unknown("HTTP 503", 0);
  private static final Outcome DOWN = new Outcome.Unknown("HTTP 502", 0);
  private static final Outcome UNREACHED = Outcome.noConnection("logs:80", "refused");

  private Story asker = new Story(RUNBOOK, 0, 2);
  private final Story other = new Story(RUNBOOK, 1, 2);
  private boolean carriesMail = true;

  CopiesAcrossShardsTest() {
    asker.deliveringKeyMail = false;
    other.deliveringKeyMail = false;
  }

  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      asker.pass(10);
      other.pass(10);
      carry(asker, other);
      carry(other, asker);
    }
  }

  private void carry(Story from, Story to) {
    while (!from.copyMail.isEmpty()) {
      var message = from.copyMail.remove().message();
      if (carriesMail) {
        to.on(new Event.Consulted(message));
      }
    }
  }

  private ToWorker.Read guess(String id) {
    other.submit(id);
    other.guess(id, "look", "{}");
    asker.pass(1);
    pass(10);
    return other.reads.getLast();
  }

  private void look() {
    asker.submit("a");
    asker.reply("judge", "1");
  }

  private void lookAndGet(Outcome outcome) {
    look();
    asker.end(asker.reads.getLast(), outcome);
  }

  private void assertItIsSentAgainAndCompletes(int attempts) {
    assertThat(asker.readsOf("look")).hasSize(attempts);
    asker.reply("look", "1");
    assertThat(asker.status("a")).isEqualTo(Status.COMPLETED);
  }

  static Stream<Outcome> refusals() {
    return Stream.of(
        BUSY,
        new Outcome.Rejected("HTTP 409", true),
        new Outcome.Unknown("HTTP 503", 0),
        new Outcome.NotApplied("HTTP 429", 0, true),
        new Outcome.NotApplied("HTTP 429", 5_000, true));
  }

  @ParameterizedTest
  @MethodSource("refusals")
  void itWaitsForTheGuessAndIsSentAgainWhateverTheStatus(Outcome refusal) {
    ToWorker.Read guess = guess("b");
    look();
    for (int tick = 0; tick < 80; tick++) {
      asker.end(asker.reads.getLast(), refusal);
      pass(100);
    }
    int tries = asker.readsOf("look").size();

    other.end(guess, Story.success("1"));
    pass(300);

    assertItIsSentAgainAndCompletes(tries + 1);
  }

  @Test
  void alsoIfTheGuessHasEndedBeforeTheQuestionCame() {
    ToWorker.Read guess = guess("b");
    look();
    pass(10);
    other.end(guess, Story.success("1"));

    asker.end(asker.reads.getLast(), BUSY);
    pass(30);

    assertItIsSentAgainAndCompletes(2);
  }

  @Test
  void aSuccessSendsNoMessage() {
    lookAndGet(Story.success("1"));
    asker.pass(5_000);

    assertThat(asker.copyMail).isEmpty();
  }

  @Test
  void aFailureStandsAfterOneRoundIfNoCopyOverlappedIt() {
    other.end(guess("b"), Story.success("1"));
    pass(10);

    lookAndGet(NOT_FOUND);
    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
    pass(10);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(1);
  }

  @Test
  void orIfTheCopyWasInItsTurn() {
    other.submit("b");
    other.reply("judge", "1");

    lookAndGet(BUSY);
    pass(10);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void orIfItsGuessesFailInTheSameWayThoughTheyWouldNeverCease() {
    ToWorker.Read guess = guess("b");
    lookAndGet(NOT_FOUND);
    pass(10);

    guess("c");
    assertThat(other.readsOf("look")).containsExactly(guess);
    other.end(guess, NOT_FOUND);
    pass(300);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(1);
  }

  @Test
  void noGuessHasItsRequestUntilItHasItsResult() {
    ToWorker.Read guess = guess("b");
    lookAndGet(BUSY);
    pass(10);
    other.end(guess, Story.success("1"));
    pass(10_000);

    guess("c");
    assertThat(other.readsOf("look")).hasSize(1);
    assertItIsSentAgainAndCompletes(2);
    pass(3_000);
    guess("d");
    assertThat(other.readsOf("look")).hasSize(2);
  }

  @Test
  void soItsSecondFailureStandsThoughTheClocksDiffer() {
    other.skewMillis = 400;
    other.failOver();
    pass(1_000);
    ToWorker.Read guess = guess("b");
    lookAndGet(NOT_FOUND);
    other.end(guess, Story.success("1"));
    pass(10);

    asker.end(asker.reads.getLast(), NOT_FOUND);
    pass(50);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(2);
  }

  @Test
  void unlessItsDelayHasMadeItMeetACallInItsTurn() {
    ToWorker.Read guess = guess("b");
    lookAndGet(BUSY);
    other.end(guess, Story.success("1"));
    other.submit("c");
    other.reply("judge", "1");
    pass(10);

    asker.end(asker.reads.getLast(), BUSY);
    pass(1_000);
    other.reply("look", "1");
    pass(1_000);

    assertItIsSentAgainAndCompletes(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{'pod':1}"})
  void aNewLeaderAnswersForTheDroppedGuessOfTheLastOne(String args) {
    other.submit("b");
    other.guess("b", "look", args);
    ToWorker.Read guess = other.reads.getLast();
    other.ask(new Request.Cancel(Story.key("b"), "test"));
    other.failOverBesideDropped(guess, null);
    pass(100);

    lookAndGet(BUSY);
    pass(1_000);
    other.report(new FromWorker.ReadDropped(guess.call().id(), Story.success("1"), 1_000));
    pass(300);

    assertThat(asker.status("a")).isEqualTo(args.equals("{}") ? Status.RUNNING : Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(args.equals("{}") ? 2 : 1);
  }

  @Test
  void oneThatAnOlderWorkerDoesNotNameMayBeAnyOfItsTools() {
    ToWorker.Read guess = guess("b");
    other.elect();
    other.reportOpen(guess);
    pass(100);

    lookAndGet(BUSY);
    pass(1_000);
    other.report(new FromWorker.ReadDropped(guess.call().id(), Story.success("1"), 1_000));
    pass(300);

    assertItIsSentAgainAndCompletes(2);
  }

  @Test
  void aLeaderThatIsYoungerThanTheAttemptCostsOneTry() {
    look();
    pass(100);
    other.failOver();

    asker.end(asker.reads.getLast(), NOT_FOUND);
    pass(50);
    asker.end(asker.reads.getLast(), NOT_FOUND);
    pass(50);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGuessThatWasLostCountsForATimeOutAndTheReadBacksOff(boolean withItsLeader) {
    guess("b");
    if (withItsLeader) {
      other.stage.losses().lost(new WorkerId("w1", "first"));
      other.failOver();
    } else {
      other.on(new Event.WorkerLost(Story.WORKER));
    }
    look();

    for (long millis : List.of(TIMEOUT_MILLIS - 1_000, 2_000L)) {
      assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
      for (long passed = 0; passed < millis; passed += 100) {
        asker.end(asker.reads.getLast(), BUSY);
        pass(100);
      }
    }

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSizeBetween(5, 15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfItsNewLeaderNeverKnewItsWorker(boolean anotherDid) {
    guess("b");
    if (anotherDid) {
      asker.stage.losses().lost(new WorkerId("w1", "first"));
    } else {
      other.stage.losses().supposeOne();
    }
    other.failOver();
    look();

    failFor(TIMEOUT_MILLIS - 1_000, BUSY);

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void itCountsForItsOwnTimeOutThoughTheToolNowHasAShorterOne() {
    guess("b");
    List.of(asker, other).forEach(story -> story.stage.redefine("logs", "timeout", "2s"));
    other.stage.losses().lost(new WorkerId("w1", "first"));
    other.failOver();
    look();

    for (int tick = 0; tick < 200; tick++) {
      asker.end(asker.reads.getLast(), BUSY);
      pass(100);
    }

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aReadWhoseFailureIsJudgedKeepsNoPlaceAtItsTool() {
    look();
    asker.permits.full = true;
    asker.on(new Event.WorkerLost(Story.WORKER));
    assertThat(asker.permits.open).isEqualTo(2);

    asker.end(asker.reads.getLast(), NOT_FOUND);
    asker.admit();

    assertThat(asker.permits.open).isZero();
  }

  @Test
  void whileAShardIsSilentItIsSentAgainOnceInEachTimeOut() {
    carriesMail = false;
    lookAndGet(NOT_FOUND);

    pass(TIMEOUT_MILLIS - 100);
    assertThat(asker.readsOf("look")).hasSize(1);
    pass(500);
    asker.end(asker.reads.getLast(), NOT_FOUND);
    pass(TIMEOUT_MILLIS - 1_000);
    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
    carriesMail = true;
    pass(300);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(2);
  }

  @Test
  void forThatShardMayGoOnGuessing() {
    carriesMail = false;
    look();

    refuseWhileGuessesFollowEachOther();

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
    asker.reply("look", "1");
    assertThat(asker.status("a")).isEqualTo(Status.COMPLETED);
  }

  /** For three time-outs. It ends once the read has been sent again. */
  private void refuseWhileGuessesFollowEachOther() {
    for (int round = 0; round < 9; round++) {
      ToWorker.Read guess = guess("b" + round);
      failFor(TIMEOUT_MILLIS / 3, BUSY);
      other.end(guess, Story.success("1"));
    }
    awaitRetry(TIMEOUT_MILLIS + 15_000);
  }

  @Test
  void aGuessOfAnotherNamespaceIsACopyToo() {
    var stranger = new WorkflowKey("other", "b");
    other.ask(
        new Request.Submit(
            stranger, "story", Story.json("{}"), Mode.SPECULATIVE, false, "test", null));
    other.stage.guess(stranger, "look", Story.json("{}"));
    pass(10);

    lookAndGet(BUSY);
    pass(1_000);
    other.end(other.readsOf("look").getLast(), Story.success("1"));
    pass(300);

    assertItIsSentAgainAndCompletes(2);
  }

  @Test
  void aLeaderThatCannotCommitMayBeDeposedAndDoesNotAnswer() {
    other.replicating = false;
    lookAndGet(NOT_FOUND);

    pass(1_000);
    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
    other.replicating = true;
    pass(20);
    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
  }

  @Test
  void untilEveryNodeKnowsTheQuestionNoneIsAskedAndACopyIsSupposedForOneTimeOut() {
    asker.stage.format = Formats.FIFTH;
    lookAndGet(NOT_FOUND);
    asker.pass(100);
    assertThat(asker.copyMail).isEmpty();

    assertThat(failFor(60_000, NOT_FOUND)).isBetween(TIMEOUT_MILLIS - 100, TIMEOUT_MILLIS + 100);
    assertThat(asker.readsOf("look")).hasSizeBetween(5, 15);
  }

  @Test
  @KnownBug("copies-in-an-upgrade")
  void guessesThatFollowEachOtherInAnUpgradeFailNoStep() {
    asker.stage.format = Formats.FIFTH;
    look();

    refuseWhileGuessesFollowEachOther();

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  @KnownBug("unseen-copy")
  void aGuessThatReachesTheToolByAnotherAddressFailsNoStep() {
    other.stage.redefine("logs", "url", "http://alias.test/logs");
    guess("b");

    lookAndGet(BUSY);
    pass(1_000);

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  @KnownBug("unseen-copy")
  void norDoesOneThatOutlivesItsTimeOut() {
    ToWorker.Read guess = guess("b");
    pass(TIMEOUT_MILLIS);
    other.end(guess, new Outcome.Unknown("timed out", 0));
    pass(2 * TIMEOUT_MILLIS);

    lookAndGet(BUSY);
    pass(1_000);

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  private Story askWith(String steps) {
    var story = new Story("steps: [" + steps + "]", 0, 2);
    story.deliveringKeyMail = false;
    return story;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'a':1,'b':{'c':'x','d':[1,2]}} | RUNNING",
        "{'a':1,'b':{'c':'y','d':[1,2]}} | FAILED"
      })
  void theOrderOfItsArgumentsHidesNoCopy(String args, Status status) {
    asker =
        askWith(
            "{id: judge, tool: owners}, {id: look, tool: logs, args: {b: {d: [1, 2], c: x}, a: 1}}");
    other.submit("b");
    other.guess("b", "look", args);

    lookAndGet(BUSY);
    pass(1_000);

    assertThat(asker.status("a")).isEqualTo(status);
  }

  static Stream<Arguments> wrappings() {
    return Stream.of(
        Arguments.of("effect", "live-read"), Arguments.of("headers", Map.of("X-Team", "b")));
  }

  @ParameterizedTest
  @MethodSource("wrappings")
  void norDoesWhatIsNoPartOfItsQuery(String field, Object value) {
    asker.stage.redefine("logs", field, value);
    ToWorker.Read guess = guess("b");

    lookAndGet(BUSY);
    pass(1_000);
    other.end(guess, Story.success("1"));
    pass(300);

    assertItIsSentAgainAndCompletes(2);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aLongPauseThatItCausedFailsNoStep(boolean early, boolean crowded) {
    ToWorker.Read guess = guess("b");
    asker.permits.crowded = crowded;
    getALongPause(early);

    other.end(guess, Story.success("1"));
    pass(1_000);

    assertItIsSentAgainAndCompletes(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatNoCopyCausedDoes(boolean early) {
    getALongPause(early);

    assertThat(asker.status("a")).isEqualTo(Status.FAILED);
    assertThat(asker.readsOf("look")).hasSize(1);
  }

  private void getALongPause(boolean early) {
    var refusal = new Outcome.NotApplied("HTTP 429", 3_600_000, true);
    if (early) {
      asker.stage.sure = true;
      asker.submit("a");
      asker.guess("a", "look", "{}");
      asker.end(asker.readsOf("look").getLast(), refusal);
      pass(100);
      asker.reply("judge", "1");
    } else {
      lookAndGet(refusal);
    }
    pass(1_000);
  }

  @Test
  void refusalsForACopyLeaveItItsRetries() {
    ToWorker.Read guess = guess("b");
    look();
    for (int tick = 0; tick < 80; tick++) {
      asker.end(asker.reads.getLast(), new Outcome.Unknown("HTTP 503", 0));
      pass(100);
    }
    other.end(guess, Story.success("1"));
    pass(300);

    asker.end(asker.reads.getLast(), new Outcome.Unknown("HTTP 502", 0));
    pass(300);

    assertThat(asker.status("a")).isEqualTo(Status.RUNNING);
  }

  private void lookFor(String fields) {
    asker = askWith("{id: judge, tool: owners}, {id: look, tool: logs, " + fields + "}");
    look();
  }

  /** Fails every attempt for so long, or until the workflow fails. Returns the time that passed. */
  private long failFor(long millis, Outcome outcome) {
    long passed = 0;
    for (; passed < millis && asker.status("a") == Status.RUNNING; passed += 50) {
      asker.end(asker.reads.getLast(), outcome);
      pass(50);
    }
    return passed;
  }

  /** It may end early in the retries, just before their last, or long after. */
  @ParameterizedTest
  @ValueSource(longs = {0, 3_000, 9_000, 22_000})
  void aTrueOutageAfterACopyGetsItsWholeRetryForAndNoMore(long copyMillis) {
    lookFor("retry_for: 10s");
    ToWorker.Read guess = guess("b");
    failFor(copyMillis, REFUSED);
    other.end(guess, Story.success("1"));

    assertThat(failFor(60_000, DOWN)).isBetween(9_900L, 10_600L);
  }

  @Test
  void soDoesOneAfterALostCopy() {
    guess("b");
    other.on(new Event.WorkerLost(Story.WORKER));
    lookFor("retry_for: 10s");
    failFor(TIMEOUT_MILLIS, REFUSED);

    assertThat(failFor(60_000, DOWN)).isBetween(9_900L, 15_000L);
  }

  @Test
  void butNoCopyCanHaveRefusedAConnection() {
    lookFor("retry_for: 15s");

    assertThat(failThroughLosses(UNREACHED)).isBetween(14_900L, 25_000L);
  }

  @Test
  void soThatWaitsForNoSilentShard() {
    carriesMail = false;
    lookFor("retry_for: 10s");

    assertThat(failFor(60_000, UNREACHED)).isBetween(9_900L, 10_600L);
  }

  @Test
  void theRefusalsBeforeItAreStillGivenBack() {
    lookFor("retry_for: 10s");
    ToWorker.Read guess = guess("b");
    failFor(6_000, REFUSED);
    other.end(guess, Story.success("1"));

    assertThat(failFor(60_000, UNREACHED)).isBetween(9_900L, 10_600L);
  }

  /** The tool may instead have come back just in time to take each lost attempt. */
  @Test
  @KnownBug("copies-without-end")
  void norDoLossesLengthenTheRetriesAtAToolThatOnlyEverRefuses() {
    lookFor("retry_for: 15s");

    assertThat(failThroughLosses(REFUSED)).isLessThan(15_000 + 2 * TIMEOUT_MILLIS);
  }

  /** Its leader is lost with a worker every few seconds, for minutes or until the read fails. */
  private long failThroughLosses(Outcome outcome) {
    long passed = failFor(4_000, outcome);
    for (int loss = 0; loss < 40 && asker.status("a") == Status.RUNNING; loss++) {
      asker.stage.losses().lost(new WorkerId("gone", "i" + loss));
      asker.failOver();
      passed += failFor(4_000, outcome);
    }
    return passed;
  }

  @Test
  void aPollGetsItsTimeBackToo() {
    ToWorker.Read guess = guess("b");
    lookFor("until: '${{ output == 1 }}', every: 1s, for: 5s");
    failFor(8_000, REFUSED);
    other.end(guess, Story.success("1"));
    pass(300);

    asker.reply("look", "0");
    pass(3_000);
    asker.reply("look", "0");
    pass(1_100);
    asker.reply("look", "1");

    assertThat(asker.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void soDoesOneAfterACopyThatItsShardHasForgotten() {
    lookFor("retry_for: 10s");
    ToWorker.Read guess = guess("b");
    failFor(6_000, REFUSED);
    other.end(guess, Story.success("1"));
    other.failOver();

    assertThat(failFor(60_000, DOWN)).isBetween(9_900L, 10_600L);
  }

  @Test
  void orAfterOneThatOnlyItsLastLeaderHadHeardOf() {
    lookFor("retry_for: 10s");
    ToWorker.Read guess = guess("b");
    failFor(6_000, REFUSED);
    other.end(guess, Story.success("1"));
    other.failOver();
    asker.failOver();

    assertThat(failFor(60_000, DOWN)).isBetween(9_900L, 10_600L);
  }

  @Test
  void aLongPauseForAShortCopyIsNotCharged() {
    lookFor("retry_for: 10s");
    ToWorker.Read guess = guess("b");
    asker.end(asker.reads.getLast(), new Outcome.NotApplied("HTTP 429", 9_000, true));
    other.end(guess, Story.success("1"));
    awaitRetry();

    assertThat(failFor(60_000, DOWN)).isBetween(9_900L, 10_600L);
  }

  @Test
  void norDoesItFailTheStepUnderANewLeader() {
    ToWorker.Read guess = guess("b");
    getALongPause(false);
    asker.failOver();
    other.end(guess, Story.success("1"));
    pass(1_000);

    assertItIsSentAgainAndCompletes(2);
  }

  @Test
  void anOptionalReadUnderADeadlineGetsItsWholeRetryForAfterACopy() {
    String steps = RUNBOOK.replace("retry_for: 1s", "retry_for: 1s, on_error: continue");
    asker = new Story("deadline: 2s\n" + steps, 0, 2);
    asker.deliveringKeyMail = false;
    var full = new Outcome.NotApplied("HTTP 429", 0, true);
    ToWorker.Read guess = guess("b");
    lookAndGet(full);
    long turnAt = asker.now();
    pass(10);
    other.end(guess, Story.success("1"));

    while (asker.status("a") == Status.RUNNING) {
      asker.end(asker.reads.getLast(), full);
      pass(10);
    }

    assertThat(asker.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(asker.now() - turnAt).isBetween(1_000L, 1_300L);
  }

  @Test
  void aPassingRefusalSendsNoMessage() {
    lookAndGet(DOWN);
    asker.pass(199);
    asker.reply("look", "1");
    asker.pass(5_000);

    assertThat(asker.copyMail).isEmpty();
  }

  @Test
  void aNewLeaderGivesNoTimeBackThatTheLastHasAnsweredFor() {
    lookFor("retry_for: 10s");
    failFor(9_900, DOWN);
    other.failOver();

    assertThat(failFor(60_000, DOWN)).isLessThan(1_000);
  }

  @Test
  void norDoesACopyThatFailedInTheSameWay() {
    ToWorker.Read guess = guess("b");
    lookFor("retry_for: 10s");
    failFor(9_000, DOWN);
    other.end(guess, DOWN);

    assertThat(failFor(60_000, DOWN)).isLessThan(1_500);
  }

  @Test
  void aTruePauseHoldsInTheTimeThatIsGivenBack() {
    ToWorker.Read guess = guess("b");
    lookFor("retry_for: 10s");
    failFor(4_000, REFUSED);
    other.end(guess, Story.success("1"));
    int tries = awaitRetry();

    asker.end(asker.reads.getLast(), new Outcome.NotApplied("HTTP 429", 6_500, true));
    pass(6_400);
    assertThat(asker.readsOf("look")).hasSize(tries);
    pass(300);

    assertItIsSentAgainAndCompletes(tries + 1);
  }

  private int awaitRetry() {
    return awaitRetry(10_000);
  }

  private int awaitRetry(long millis) {
    int tries = asker.readsOf("look").size();
    for (int tick = 0; tick < millis / 10 && asker.readsOf("look").size() == tries; tick++) {
      pass(10);
    }
    return tries + 1;
  }

  @ParameterizedTest
  @CsvSource({"true, RUNNING", "false, FAILED"})
  void aTimeOutEndsItOnlyIfNoCopyTookItsTime(boolean copied, Status status) {
    ToWorker.Read guess = guess("b");
    if (!copied) {
      other.end(guess, Story.success("1"));
    }
    lookFor("timeout: 7s, retry_for: 10s");
    failFor(4_000, REFUSED);
    other.end(guess, Story.success("1"));
    awaitRetry();

    pass(7_000);
    asker.report(new FromWorker.ReadEnded(asker.reads.getLast().call().id(), DOWN, 7_001));
    pass(50);

    assertThat(asker.status("a")).isEqualTo(status);
  }
}
