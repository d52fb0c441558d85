package dev.forkline.replication.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KnownMarksTest {
  private static final long TICKET = 77;
  private static final MarkStamp STAMP = new MarkStamp(5, 2, 0);

  private final KnownMarks known = new KnownMarks();

  @BeforeEach
  void checkIn() {
    known.giveTicket(start(1), TICKET);
    assertThat(known.checkIn(start(1), TICKET, STAMP, 0)).isTrue();
  }

  @Test
  void eachStartThatShowsTheMarkContinuesIt() {
    for (int start = 2; start < 5; start++) {
      known.askedBy(start(start));
      assertThat(known.confirm(start(start), STAMP, 0)).isTrue();
      known.askedBy(start(start));
    }
  }

  @Test
  void aLaterQuestionDoesNotHideAStartWithoutTheMark() {
    known.askedBy(start(2));
    known.askedBy(start(3));
    assertThat(known.confirm(start(3), STAMP, 0)).isFalse();
  }

  @Test
  void aShowingThatWasHeldUpDoesNotHideIt() {
    known.askedBy(start(3));
    assertThat(known.confirm(start(2), STAMP, 0)).isFalse();
    assertThat(known.confirm(start(4), STAMP, 0)).isFalse();
  }

  @Test
  void aCheckInThatWasHeldUpDoesNotHideIt() {
    known.askedBy(start(2));
    var next = new MarkStamp(5, 3, 0);
    assertThat(known.checkIn(start(1), TICKET, next, 0)).isFalse();
    assertThat(known.confirm(start(3), next, 0)).isFalse();
  }

  @Test
  void anEarlierSerialIsFromAnImageEvenIfItsCheckInCameLast() {
    var earlier = new MarkStamp(5, 1, 0);
    known.checkIn(start(1), TICKET, earlier, 0);
    assertThat(known.confirm(start(2), earlier, 0)).isFalse();
  }

  @Test
  void aClockThatHasLostTimeIsFromAnImage() {
    long minute = SECONDS.toNanos(60);
    assertThat(known.confirm(start(2), new MarkStamp(5, 2, SECONDS.toNanos(59)), minute)).isFalse();
    assertThat(known.confirm(start(2), new MarkStamp(5, 2, minute), minute)).isTrue();
  }

  @Test
  void aRenamedMarkIsUnknown() {
    assertThat(known.confirm(start(2), new MarkStamp(6, 2, 0), 0)).isFalse();
  }

  @Test
  void aChangeOfMembersVoidsMarksAndTickets() {
    known.forgetAll();
    assertThat(known.checkIn(start(1), TICKET, STAMP, 0)).isFalse();
    assertThat(known.confirm(start(2), STAMP, 0)).isFalse();
  }

  private static Standing start(long incarnation) {
    return new Standing("b", incarnation, false, false, 1, Position.EMPTY, Roster.UNKNOWN);
  }
}
