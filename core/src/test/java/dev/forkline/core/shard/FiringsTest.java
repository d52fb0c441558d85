package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.testkit.KnownBug;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FiringsTest {
  private static final WorkflowKey ALERT = Story.key("c6eadffa33fcdf37");
  private static final Firing.Response PAGED = new Firing.Response("r", "r.c6.1", Status.RUNNING);
  private static final Firing.Delivery DELIVERY = new Firing.Delivery(Story.json("{}"), "test");
  private static final long MINUTE = 60_000;

  /** The story's clock starts here. */
  private static final long START = 1_000_000;

  private enum Answer {
    PAGE,
    REPEAT,
    DEFERRED,
    ASK_AGAIN
  }

  private final Story story = new Story("steps: [{id: wake, tool: page}]");

  @ParameterizedTest
  @ValueSource(longs = {0, -10 * MINUTE, MINUTE})
  void aStartTimeFromWhileItWasSeenFiringIsARepeatAndALaterOneIsNot(long skew) {
    long began = START + skew;
    fires(began, began);
    story.pass(2 * MINUTE);
    fires(began, began + 2 * MINUTE);
    story.failOver();
    story.pass(60 * MINUTE);

    assertThat(fires(began + MINUTE, null)).as("a restart").isEqualTo(Answer.REPEAT);
    assertThat(fires(began + 3 * MINUTE, null)).as("a relapse").isEqualTo(Answer.PAGE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 6, 600})
  void aRepeatWithoutTheSendersClockProvesNothingHoweverLateItComes(long minutes) {
    fires(START, null);
    story.pass(minutes * MINUTE);
    assertThat(fires(START, null)).isEqualTo(Answer.REPEAT);

    assertThat(fires(START + 20_000, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void thePeerOfAPairIsARepeatIfItBeganEarlierAndPagesIfItBeganLater() {
    fires(START, START);
    story.pass(7000);

    assertThat(fires(START - 7000, START - 7000)).isEqualTo(Answer.REPEAT);
    assertThat(fires(START + 7000, START + 7000)).isEqualTo(Answer.PAGE);
    assertThat(fires(START, START)).isEqualTo(Answer.REPEAT);
  }

  @Test
  void aRelapseUnderTheOldStartTimePagesOnceAfterAMinute() {
    long end = seenForFiveMinutesAndResolved();
    story.pass(MINUTE - 1000);
    assertThat(fires(START, end + MINUTE - 1000)).isEqualTo(Answer.ASK_AGAIN);
    story.pass(1000);

    assertThat(fires(START, end + MINUTE)).isEqualTo(Answer.PAGE);

    resolves(START, end);
    assertThat(fires(START, end + MINUTE)).as("past a copy of that end").isEqualTo(Answer.REPEAT);
  }

  @Test
  void copiesOfTheResolvedNoticeDoNotPutThatPageOff() {
    long end = seenForFiveMinutesAndResolved();
    story.pass(MINUTE);
    resolves(START, end);

    assertThat(fires(START, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void aRelapseThatBeganAfterTheEndPagesAtOnce() {
    long end = seenForFiveMinutesAndResolved();

    assertThat(fires(end + 1, end + 1)).isEqualTo(Answer.PAGE);
    assertThat(fires(START, end)).as("a late copy").isEqualTo(Answer.REPEAT);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3 * MINUTE, -MINUTE})
  void aCopyFromBeforeTheEndNeverPagesUnderAnyOfItsStartTimes(long shift) {
    long end = seenForFiveMinutesAndResolved();

    assertThat(fires(START + shift, end)).isEqualTo(Answer.ASK_AGAIN);
    story.pass(60 * MINUTE);
    assertThat(fires(START + shift, end)).isEqualTo(Answer.ASK_AGAIN);
  }

  @Test
  void aSlowClockDelaysARelapseByItsError() {
    long end = seenForFiveMinutesAndResolved();
    long relapse = end - 90_000;
    story.pass(80_000);
    assertThat(fires(relapse, relapse + 80_000)).isEqualTo(Answer.ASK_AGAIN);
    story.pass(11_000);

    assertThat(fires(relapse, relapse + 91_000)).isEqualTo(Answer.PAGE);
  }

  @Test
  void aClockThatHasSteppedBackEndsItsOwnFiringAndLosesNoLaterOne() {
    long slow = seenForFiveMinutesAndResolved() - 4 * MINUTE;
    story.pass(MINUTE);
    assertThat(fires(slow, null)).isEqualTo(Answer.PAGE);
    resolves(slow, slow + MINUTE);

    assertThat(fires(slow + 2 * MINUTE, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void aTimeThatCannotBeTheRulesIsNotBelieved() {
    fires(START, START * 1000);
    story.pass(1000);
    assertThat(fires(START + 1000, null)).isEqualTo(Answer.PAGE);

    resolves(START + 1000, START + 1000);
    story.pass(MINUTE);
    assertThat(fires(START + 1000, 0L)).isEqualTo(Answer.PAGE);
  }

  @Test
  void aPairWhoseClocksAreFarAheadPagesOnceAndSwallowsNoFiringOfARightClock() {
    long wrong = START + 1000 * MINUTE;
    fires(wrong, wrong);
    story.pass(1000);

    assertThat(fires(wrong - 7000, wrong)).isEqualTo(Answer.REPEAT);
    assertThat(fires(wrong, wrong)).isEqualTo(Answer.REPEAT);
    assertThat(fires(START + 1000, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void norDoesAnEndThatIsFarAhead() {
    fires(START, null);
    resolves(START, START + 1000 * MINUTE);
    story.pass(1000);

    assertThat(fires(START + 1000, START + 1000)).isEqualTo(Answer.PAGE);
  }

  @Test
  void theLateEndOfAnEarlierFiringDoesNotEndThisOne() {
    fires(START, null);
    resolves(START - MINUTE, START - 1);
    resolves(START - MINUTE, null);

    assertThat(fires(START, null)).isEqualTo(Answer.REPEAT);
  }

  @Test
  void anEarlierFiringTakesThePlaceOfOneThatIsOwedAWorkflowOnlyOnceThatIsNoLongerSent() {
    heard(START);
    story.pass(MINUTE - 1000);
    assertThat(fires(START - MINUTE, null)).isEqualTo(Answer.ASK_AGAIN);
    story.pass(1000);

    assertThat(fires(START - MINUTE, null)).isEqualTo(Answer.PAGE);
    assertThat(fires(START, null)).isEqualTo(Answer.REPEAT);
  }

  @Test
  void aFiringThatEndedWithNoWorkflowIsStillOwedOne() {
    heard(START);
    resolves(START, START + 1000);

    assertThat(fires(START, START)).isEqualTo(Answer.PAGE);
    assertThat(fires(START, START)).isEqualTo(Answer.ASK_AGAIN);
  }

  @Test
  void lateWordOfTheLastFiringsWorkflowDoesNotCountForARelapseUnderItsStartTime() {
    seenForFiveMinutesAndResolved();
    story.pass(MINUTE);
    heard(START);

    story.ask(new Request.AlertAnswered(ALERT, START, PAGED));

    assertThat(story.ask(new Request.AlertChooses(ALERT, START, null, "late")))
        .isInstanceOf(Reply.Refused.class);
    assertThat(fires(START, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void theFirstIdThatIsProposedHoldsUntilItsWorkflowIsNoted() {
    heard(START);
    chooses(null, PAGED.workflow());
    story.failOver();

    assertThat(chooses(null, "other").chosen()).isEqualTo(PAGED.workflow());
    story.ask(new Request.AlertAnswered(ALERT, START, PAGED));
    assertThat(chooses(null, "late").chosen()).isNull();
    assertThat(chooses(PAGED.workflow(), "next").chosen()).isEqualTo("next");
  }

  @Test
  void lateWordOfAFailureDoesNotHideTheWorkflowThatFollowed() {
    var next = new Firing.Response("s", "s.c6.1", Status.RUNNING);
    fires(START, null);
    chooses(PAGED.workflow(), next.workflow());
    story.ask(new Request.AlertAnswered(ALERT, START, next));

    var failed = new Firing.Response(PAGED.runbook(), PAGED.workflow(), Status.FAILED);
    story.ask(new Request.AlertAnswered(ALERT, START, failed));

    assertThat(heard(START).response()).isEqualTo(next);
  }

  @Test
  void anEndThatTheThirdFormatStoredAsAStartHolds() {
    var third =
        new OlderRecords(
            Formats.THIRD,
            (record, name, value) ->
                record instanceof Firing it && it.endsAt() != null && name.equals("latestStartsAt")
                    ? it.endsAt()
                    : value);
    story.under(
        third,
        () -> {
          fires(START, null);
          story.pass(5 * MINUTE);
          fires(START, START + 5 * MINUTE);
          resolves(START, null);
        });
    assertThat(requireNonNull(story.store().firing(ALERT)).endsAt()).isNull();

    assertThat(fires(START + MINUTE, null)).isEqualTo(Answer.ASK_AGAIN);
    story.pass(MINUTE);
    assertThat(fires(START, START + 6 * MINUTE)).isEqualTo(Answer.PAGE);
  }

  @Test
  void everyStartTimeOfAnOpenFiringOfTheLastReleaseStaysARepeat() {
    storedByTheLastRelease(START - 12 * MINUTE);

    assertThat(fires(START - 9 * MINUTE, null)).isEqualTo(Answer.REPEAT);
    assertThat(fires(START - 7 * MINUTE, null)).isEqualTo(Answer.REPEAT);
    assertThat(fires(START - 30 * MINUTE, null)).isEqualTo(Answer.REPEAT);
    assertThat(fires(START - 6 * MINUTE, null)).isEqualTo(Answer.PAGE);
  }

  @Test
  void oneThatItHadSeenResolvedPagesForARelapseAndNotForACopy() {
    storedByTheLastRelease(Firing.RESOLVED);
    story.pass(10 * MINUTE);

    assertThat(fires(START - 10 * MINUTE, START - 1000)).isEqualTo(Answer.ASK_AGAIN);
    assertThat(fires(START - 10 * MINUTE, START + 10 * MINUTE)).isEqualTo(Answer.PAGE);
  }

  private void storedByTheLastRelease(long lastedUntil) {
    long began = START - 10 * MINUTE;
    var firing =
        new Firing(
            ALERT,
            began,
            began + MINUTE,
            lastedUntil,
            began,
            START,
            PAGED,
            List.of(began + 3 * MINUTE),
            List.of(START - 30 * MINUTE),
            null,
            null,
            null,
            null,
            null);
    story.store().apply(new Batch(List.of(new Fact.FiringChanged(firing))));
  }

  /** Returns its end. */
  private long seenForFiveMinutesAndResolved() {
    long end = START + 5 * MINUTE;
    fires(START, START);
    story.pass(5 * MINUTE);
    fires(START, end);
    resolves(START, end);
    story.failOver();
    return end;
  }

  private Answer fires(long startsAt, @Nullable Long seenAt) {
    return fires(startsAt, seenAt, null);
  }

  private Answer fires(long startsAt, @Nullable Long seenAt, @Nullable Long activeAt) {
    var notice = new Request.AlertFires(ALERT, startsAt, seenAt, activeAt, DELIVERY);
    if (!(story.ask(notice) instanceof Reply.Heard told)) {
      return Answer.ASK_AGAIN;
    }
    Firing firing = requireNonNull(told.firing());
    if (firing.response() != null) {
      return Answer.REPEAT;
    }
    if (firing.awaited() != null) {
      return Answer.DEFERRED;
    }
    story.ask(new Request.AlertAnswered(ALERT, firing.startsAt(), PAGED));
    return Answer.PAGE;
  }

  /** A delivery whose workflow is refused. */
  private Firing heard(long startsAt) {
    return firingIn(story.ask(new Request.AlertFires(ALERT, startsAt, null)));
  }

  private void resolves(long startsAt, @Nullable Long endsAt) {
    story.ask(new Request.AlertResolved(ALERT, startsAt, endsAt));
  }

  private Firing chooses(@Nullable String after, String id) {
    return firingIn(story.ask(new Request.AlertChooses(ALERT, START, after, id)));
  }

  private static Firing firingIn(Reply reply) {
    return requireNonNull(((Reply.Heard) reply).firing());
  }

  @Test
  void aPeerThatRepeatsItsOldEndBeforeItSeesTheRelapseDoesNotPageAgain() {
    fires(START, START);
    story.pass(10_000);
    resolves(START - 10 * MINUTE, START - 5 * MINUTE);
    story.failOver();
    story.pass(MINUTE);
    long peers = START + 70_000;
    assertThat(fires(peers, peers)).isEqualTo(Answer.DEFERRED);

    story.pass(50_000);
    assertThat(fires(START, START + 2 * MINUTE)).isEqualTo(Answer.REPEAT);
    assertThat(fires(peers, peers)).isEqualTo(Answer.REPEAT);
    story.pass(5 * MINUTE);
    assertThat(story.dueFirings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPeerThatEvaluatesAScrapeFromBeforeTheEndDoesNotPageAgain(boolean annotated) {
    long sighting = firesOnAndIsDeferred(annotated);
    story.pass(42_000);
    resolves(START, sighting + MINUTE);
    story.pass(5 * MINUTE);

    assertThat(story.dueFirings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatFiresOnPagesOnceItHasBeenDeliveredForAMinute(boolean annotated) {
    long sighting = firesOnAndIsDeferred(annotated);
    story.pass(40_000);

    assertThat(fires(START, annotated ? sighting : null)).isEqualTo(Answer.PAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orIfItsEndIsLateOrNeverComes(boolean ends) {
    long sighting = firesOnAndIsDeferred(true);
    story.pass(44_000);
    if (ends) {
      resolves(START, sighting + 64_000);
    }
    story.pass(2_000);

    assertThat(story.dueFirings).hasSize(1);
  }

  /** Returns its sighting, 20 s ago. */
  private long firesOnAndIsDeferred(boolean annotated) {
    long sighting = seenForFiveMinutesAndResolved() + 40_000;
    Long seenAt = annotated ? sighting : null;
    story.pass(40_000);
    assertThat(fires(START, seenAt)).isEqualTo(Answer.ASK_AGAIN);
    story.failOver();
    story.pass(20_000);
    assertThat(fires(START, seenAt)).isEqualTo(Answer.DEFERRED);
    return sighting;
  }

  @Test
  void aCopyOfAnyEarlierEndDoesNotEndAFiringThatWasSeenAfterIt() {
    long end = seenForFiveMinutesAndResolved();
    story.pass(MINUTE);
    fires(START, end + MINUTE);
    resolves(START, end + MINUTE);
    story.pass(MINUTE);
    fires(START, end + 2 * MINUTE);

    resolves(START, end);
    story.pass(MINUTE);

    assertThat(fires(START, end + 3 * MINUTE)).isEqualTo(Answer.REPEAT);
  }

  @Test
  void aRelapseThatMayBeThePeersStartPagesThoughItIsNeverDeliveredAgain() {
    assertThat(relapseAfterAnOldEnd()).isEqualTo(Answer.DEFERRED);
    story.failOver();
    story.pass(74_000);
    assertThat(story.dueFirings).isEmpty();

    story.pass(6_000);
    assertThat(story.dueFirings).as("until its workflow is noted").hasSize(2);
    var own = new Firing.Response("r", "r.c6.2", Status.RUNNING);
    story.ask(new Request.AlertAnswered(ALERT, story.dueFirings.getFirst().startsAt(), own));
    story.pass(MINUTE);
    assertThat(story.dueFirings).hasSize(2);
    assertThat(story.store().deferredAlerts()).isEmpty();
  }

  @Test
  void itIsStillOwedAWorkflowIfItsStoredDeliveryCouldStartNone() {
    relapseAfterAnOldEnd();
    story.pass(75_000);
    story.ask(new Request.AlertAnswered(ALERT, START + 30_000, PAGED));
    story.pass(MINUTE);

    assertThat(story.dueFirings).hasSize(1);
    assertThat(fires(START + 30_000, START + 2 * MINUTE)).isEqualTo(Answer.PAGE);
  }

  private Answer relapseAfterAnOldEnd() {
    fires(START, START);
    resolves(START - 10 * MINUTE, START - 5 * MINUTE);
    story.pass(30_000);
    return fires(START + 30_000, START + 30_000);
  }

  @Test
  void aFiringThatWasSilencedWhileTheMonitoringRestartedDoesNotPageAgain() {
    fires(START, START);
    story.pass(10 * MINUTE);

    assertThat(fires(START + 5 * MINUTE, START + 10 * MINUTE, START)).isEqualTo(Answer.REPEAT);
  }

  @Test
  void aRelapseUnderThatSilenceDoesAndSoDoesOneWhoseRuleHasReadAnEarlierFiringsTime() {
    fires(START, START);
    story.pass(10 * MINUTE);

    assertThat(fires(START + 5 * MINUTE, START + 6 * MINUTE, START + MINUTE))
        .isEqualTo(Answer.PAGE);
    assertThat(fires(START + 9 * MINUTE, START + 9 * MINUTE, START + MINUTE))
        .isEqualTo(Answer.PAGE);
  }

  @Test
  @KnownBug("ON1")
  void aPeersLaterStartThatFollowsNoOldEndDoesNotPageAgain() {
    fires(START, START);
    story.pass(65_000);

    assertThat(fires(START + 65_000, START + 65_000)).isNotEqualTo(Answer.PAGE);
  }

  @Test
  @KnownBug("KN43")
  void aFiringWithoutTheAnnotationsThatWasDeliveredThroughTheRestartsDoesNotPageAgain() {
    fires(START - 10 * MINUTE, null);
    story.pass(MINUTE);
    fires(START - 10 * MINUTE, null);

    assertThat(fires(START + 2_000, null)).isEqualTo(Answer.REPEAT);
  }

  @Test
  @KnownBug("KN43")
  void norDoesOneThatWasSilencedAndTellsOnlyWhenItWasSeen() {
    fires(START, START);
    story.pass(10 * MINUTE);

    assertThat(fires(START + 5 * MINUTE, START + 10 * MINUTE)).isEqualTo(Answer.REPEAT);
  }
}
