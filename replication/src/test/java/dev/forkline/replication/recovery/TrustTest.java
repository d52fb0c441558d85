package dev.forkline.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TrustTest {
  private static final Position OWED = new Position(4, 10);
  private static final Position LESS = new Position(4, 9);
  private static final Trust.Bound BOUND = new Trust.Bound(5, OWED);

  @Test
  void aReplicaStartsWithNoSayWhateverItHolds() {
    Trust trust = Trust.atStart().holding(9, OWED);
    assertThat(trust.follows(9)).isFalse();
    assertThat(trust.votes(10, OWED)).isFalse();
  }

  @Test
  void aBoundReplicaActsAsIfItHadVotedAndHeldWhatItOwes() {
    assertThat(BOUND.votes(6, OWED)).isTrue();
    assertThat(BOUND.votes(5, OWED)).isFalse();
    assertThat(BOUND.votes(6, LESS)).isFalse();
    assertThat(BOUND.follows(5)).isTrue();
    assertThat(BOUND.follows(4)).isFalse();
  }

  @Test
  void itIsWholeOnceBothTheEntriesAndTheTermAreOnItsDisk() {
    assertThat(BOUND.holding(5, LESS)).isEqualTo(BOUND);
    assertThat(BOUND.holding(4, OWED)).isEqualTo(BOUND);
    assertThat(BOUND.holding(5, OWED)).isEqualTo(new Trust.Whole(5));
    assertThat(BOUND.holding(5, OWED).votes(5, OWED)).isFalse();
  }

  @Test
  void aLaterPollCanOnlyLowerWhatIsOwed() {
    assertThat(BOUND.polled(new Trust.Bound(6, new Position(6, 20)))).isEqualTo(BOUND);
    assertThat(BOUND.polled(new Trust.Bound(4, LESS))).isEqualTo(new Trust.Bound(5, LESS));
  }

  @Test
  void aReplicaThatDeletesItsLogVotesForNoShorterOne() {
    var held = new Position(3, 40);

    Trust emptied = new Trust.Whole(2).owing(held);

    assertThat(emptied.votes(4, new Position(3, 39))).isFalse();
    assertThat(emptied.votes(4, held)).isTrue();
    assertThat(emptied.owing(Position.EMPTY)).isEqualTo(emptied);
  }
}
