package dev.forkline.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitVoteGuardTest {
  private final AtomicLong now = new AtomicLong();
  private final SplitVoteGuard splitVotes = new SplitVoteGuard(1_000, now::get);

  @Test
  void aRivalThatNeverStandsHoldsAReplicaBackOnlyOnce() {
    splitVotes.supported(2, false);
    now.set(999);
    splitVotes.supported(2, true);
    assertThat(splitVotes.givesWay(2)).isTrue();
    assertThat(splitVotes.givesWay(3)).isFalse();

    now.set(1_000);
    assertThat(splitVotes.givesWay(2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoThatAskAtOnceOnlyTheLesserGivesWay(boolean outranked) {
    splitVotes.beginAsking();
    splitVotes.supported(2, outranked);

    assertThat(splitVotes.givesWay(2)).isEqualTo(outranked);
  }
}
