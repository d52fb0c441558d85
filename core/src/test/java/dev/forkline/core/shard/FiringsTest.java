package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.testkit.KnownBug;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FiringsTest {
  private static final WorkflowKey ALERT = Story.key("c6eadffa33fcdf37");
  private static final Firing.Response PAGED = new Firing.Response("r", "r.c6.1", Status.RUNNING);
  private static final long MINUTE = 60_000;
  private static final long MAX_AGE = 15_000;

  /** The story's clock starts here. */
  private static final long START = 1_000_000;

  private final Story story = new Story("steps: [{id: wake, tool: page}]");

  @ParameterizedTest
  @ValueSource(longs = {0, -10 * MINUTE, MINUTE})
  void aStartTimeFromWhileItWasHeardFiringIsTheSameFiringWhateverTheSendersClock(long skew) {
    page(START + skew);
    story.pass(2 * MINUTE);
    fires(START + skew);
    story.failOver();
    story.pass(60 * MINUTE);

    Firing restarted = fires(START + skew + MINUTE);

    assertThat(restarted.response()).isEqualTo(PAGED);
    assertThat(restarted.startsAt()).isEqualTo(START + skew);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -10 * MINUTE, MINUTE})
  void aStartTimeFromAfterItWasLastHeardIsANewFiringThoughNoResolvedNoticeCame(long skew) {
    page(START + skew);
    story.pass(2 * MINUTE);
    fires(START + skew);
    story.pass(2000);

    assertThat(fires(START + skew + 2 * MINUTE + 1000).response()).isNull();
  }

  @Test
  void aNoticeThatWasRetriedDoesNotSwallowAFiringThatBeganMeanwhile() {
    page(START);
    story.pass(MINUTE + MAX_AGE);
    fires(START);

    assertThat(fires(START + MINUTE + 1000).response()).isNull();
  }

  @Test
  void afterAResolvedNoticeAnyOtherStartTimeIsNewAndItsOwnIsNot() {
    page(START);
    story.pass(5 * MINUTE);
    fires(START);
    fires(START + MINUTE);
    story.ask(new Request.AlertResolved(ALERT));

    assertThat(fires(START + 2 * MINUTE).response()).isNull();
    story.ask(new Request.AlertAnswered(ALERT, START + 2 * MINUTE, PAGED));
    story.ask(new Request.AlertResolved(ALERT));
    assertThat(fires(START + 2 * MINUTE).response()).isEqualTo(PAGED);
  }

  @Test
  void thePeerOfAPairOfServersMayHaveSeenItEarlier() {
    page(START);

    assertThat(fires(START - 7000).response()).isEqualTo(PAGED);
    assertThat(fires(START).response()).isEqualTo(PAGED);
  }

  @Test
  void aStartTimeInTheFarFutureSwallowsNoLaterFiring() {
    page(START + 1000 * MINUTE);

    assertThat(fires(START).response()).isNull();
  }

  @Test
  void aLateWordOfAnOldFiringsWorkflowDoesNotCountForTheNewOne() {
    fires(START);
    story.pass(MINUTE);
    fires(START + MINUTE);
    story.ask(new Request.AlertAnswered(ALERT, START, PAGED));

    assertThat(fires(START + MINUTE).response()).isNull();
  }

  @Test
  void aLateRepeatAfterTheResolvedNoticeSwallowsNoRelapse() {
    page(START);
    story.pass(2 * MINUTE);
    story.ask(new Request.AlertResolved(ALERT, START));

    fires(START);

    assertThat(fires(START + MINUTE).response()).isNull();
  }

  @Test
  void theSendersClockSaysHowLongItLastedHoweverLateItIsHeard() {
    long began = START - 10 * MINUTE;
    page(began);
    story.pass(30 * MINUTE);

    fires(began, START + MINUTE);

    assertThat(fires(START, START + MINUTE).response()).as("a restart").isEqualTo(PAGED);
    assertThat(fires(START + 2 * MINUTE, START + 2 * MINUTE).response()).as("a relapse").isNull();
  }

  @Test
  void oneThatIsSeenFiringAfterItsResolvedNoticeOutlastsARestart() {
    page(START);
    story.ask(new Request.AlertResolved(ALERT, START));
    story.pass(2 * MINUTE);

    fires(START, START + 2 * MINUTE);

    assertThat(fires(START + MINUTE).response()).as("a restart").isEqualTo(PAGED);
    assertThat(fires(START + 3 * MINUTE).response()).as("a relapse").isNull();
  }

  @Test
  @KnownBug("N5")
  void oneThatWasFirstHeardOfLateOutlastsARestartWithoutThatClockToo() {
    long began = START - 10 * MINUTE;
    page(began);
    story.pass(30 * MINUTE);
    fires(began);

    assertThat(fires(START + 29 * MINUTE).response()).isEqualTo(PAGED);
  }

  @Test
  void aClockThatIsFarAheadSwallowsNoRelapse() {
    page(START);
    fires(START, START * 1000);

    assertThat(fires(START + MINUTE).response()).isNull();
  }

  @Test
  void everyStartTimeThatWasARepeatStaysOneAfterTheResolvedNotice() {
    page(START);
    fires(START - 2000);
    fires(START - 3000);
    fires(START);
    story.ask(new Request.AlertResolved(ALERT, START));
    story.failOver();

    assertThat(fires(START - 2000).response()).isEqualTo(PAGED);
    assertThat(fires(START - 3000).response()).isEqualTo(PAGED);
  }

  @Test
  void theLateEndOfAnEarlierFiringDoesNotEndThisOne() {
    page(START);
    story.ask(new Request.AlertResolved(ALERT, START - MINUTE));
    story.pass(2 * MINUTE);
    fires(START);

    assertThat(fires(START + MINUTE).response()).isEqualTo(PAGED);
  }

  @Test
  void oneThatGoesOnAfterItsResolvedNoticeOutlastsARestartWithoutThatClockToo() {
    page(START);
    story.ask(new Request.AlertResolved(ALERT, START));
    story.pass(MINUTE);
    fires(START);
    story.failOver();
    story.pass(2 * MINUTE);

    fires(START);

    assertThat(fires(START + 2 * MINUTE).response()).as("a restart").isEqualTo(PAGED);
    assertThat(fires(START + 4 * MINUTE).response()).as("a relapse").isNull();
  }

  @Test
  void lateRepeatsThatComeTogetherAfterTheResolvedNoticeSwallowNoRelapse() {
    page(START);
    story.ask(new Request.AlertResolved(ALERT, START));
    story.pass(10 * MINUTE);

    fires(START);
    story.pass(1000);
    fires(START);

    assertThat(fires(START + MINUTE).response()).isNull();
  }

  @Test
  void aLateRepeatOfAnEarlierFiringIsNoNewOne() {
    page(START);
    story.pass(MINUTE);
    page(START + MINUTE);
    story.ask(new Request.AlertResolved(ALERT, START + MINUTE));

    assertThat(fires(START).response()).isEqualTo(PAGED);
    assertThat(fires(START + MINUTE).response()).isEqualTo(PAGED);
    assertThat(fires(START + 2 * MINUTE).response()).as("a relapse").isNull();
  }

  @Test
  void anEarlierFiringThatGotNoWorkflowIsStillOwedOne() {
    fires(START);
    story.pass(MINUTE);
    page(START + MINUTE);
    story.ask(new Request.AlertResolved(ALERT, START + MINUTE));

    assertThat(fires(START).response()).isNull();
  }

  @Test
  void theFirstIdThatIsProposedHoldsUntilItsWorkflowIsNoted() {
    fires(START);
    chooses(null, PAGED.workflow());
    story.failOver();

    assertThat(chooses(null, "other").chosen()).isEqualTo(PAGED.workflow());
    story.ask(new Request.AlertAnswered(ALERT, START, PAGED));
    assertThat(chooses(null, "late").chosen()).isNull();
    assertThat(chooses(PAGED.workflow(), "next").chosen()).isEqualTo("next");
  }

  @Test
  void aFiringKeepsItsIdWhenOthersHaveReplacedIt() {
    fires(START);
    chooses(null, "first");
    story.pass(2 * MINUTE);
    fires(START + MINUTE);
    page(START + 2 * MINUTE);
    story.failOver();

    assertThat(chooses(null, "other").chosenEarlier(START)).isEqualTo("first");
    story.ask(new Request.AlertResolved(ALERT, START + 2 * MINUTE));
    assertThat(fires(START).chosen()).isEqualTo("first");
  }

  @Test
  void itsRetryDoesNotCountAsAnsweredWithTheFiringThatItWasHeardUnder() {
    fires(START);
    chooses(null, "first");
    story.pass(2 * MINUTE);
    page(START + MINUTE);
    fires(START);

    assertThat(fires(START + 2 * MINUTE).earlierStarts()).containsExactly(START + MINUTE);
  }

  @Test
  void norDoesItsEndCountAsThatFirings() {
    fires(START);
    chooses(null, "first");
    story.pass(3 * MINUTE);
    page(START + MINUTE);
    fires(START + MINUTE, START + 3 * MINUTE);
    fires(START, START);

    story.ask(new Request.AlertResolved(ALERT, START));

    assertThat(fires(START + 2 * MINUTE).response()).as("a restart").isEqualTo(PAGED);
  }

  @Test
  void anEarlierStartDoesNotInheritTheIdOfTheFiringThatItWasHeardUnder() {
    fires(START);
    chooses(null, "first");
    fires(START - MINUTE);
    story.pass(MINUTE);

    assertThat(fires(START + MINUTE).earlierChoices())
        .containsExactly(new Firing.Choice(START, "first"));
  }

  @Test
  void aFiringThatHadItsWorkflowAndWasReplacedChoosesNoOther() {
    page(START);
    story.pass(MINUTE);
    fires(START + MINUTE);

    assertThat(chooses(null, "late").earlierChoices()).isNull();
  }

  @Test
  @KnownBug("F519")
  void aResolvedNoticeLeavesWhatTheSendersClockHasProved() {
    seenForFiveMinutesAndResolved(0);

    assertThat(fires(START + 3 * MINUTE, START + 5 * MINUTE).response()).isEqualTo(PAGED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, MINUTE / 2})
  void aRelapseRightAfterThatPagesThoughThatClockWasAhead(long ahead) {
    seenForFiveMinutesAndResolved(ahead);

    assertThat(fires(START + 5 * MINUTE, START + 5 * MINUTE).response()).isNull();
  }

  @Test
  @KnownBug("F520")
  void aRelapseUnderTheOldStartTimePages() {
    seenForFiveMinutesAndResolved(0);
    story.pass(10 * MINUTE);

    assertThat(fires(START, START + 15 * MINUTE).response()).isNull();
  }

  private void seenForFiveMinutesAndResolved(long ahead) {
    page(START);
    story.pass(5 * MINUTE);
    fires(START, START + 5 * MINUTE + ahead);
    story.ask(new Request.AlertResolved(ALERT, START));
    story.failOver();
  }

  @Test
  @KnownBug("F78")
  void thePeerOfAPairOfServersMayHaveSeenItLater() {
    page(START);
    fires(START, START);
    story.pass(7000);

    assertThat(fires(START + 7000, START + 7000).response()).isEqualTo(PAGED);
  }

  @Test
  void lateWordOfAFailureDoesNotHideTheWorkflowThatFollowed() {
    var next = new Firing.Response("s", "s.c6.1", Status.RUNNING);
    page(START);
    chooses(PAGED.workflow(), next.workflow());
    story.ask(new Request.AlertAnswered(ALERT, START, next));

    var failed = new Firing.Response(PAGED.runbook(), PAGED.workflow(), Status.FAILED);
    story.ask(new Request.AlertAnswered(ALERT, START, failed));

    assertThat(fires(START).response()).isEqualTo(next);
  }

  private Firing chooses(@Nullable String after, String id) {
    var heard = (Reply.Heard) story.ask(new Request.AlertChooses(ALERT, START, after, id));
    return requireNonNull(heard.firing());
  }

  private void page(long startsAt) {
    assertThat(fires(startsAt).response()).isNull();
    story.ask(new Request.AlertAnswered(ALERT, startsAt, PAGED));
  }

  private Firing fires(long startsAt) {
    var heard = (Reply.Heard) story.ask(new Request.AlertFires(ALERT, startsAt, MAX_AGE));
    return requireNonNull(heard.firing());
  }

  private Firing fires(long startsAt, long seenAt) {
    var heard = (Reply.Heard) story.ask(new Request.AlertFires(ALERT, startsAt, MAX_AGE, seenAt));
    return requireNonNull(heard.firing());
  }
}
