package dev.forkline.replication.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RivalryTest {
  private final AtomicLong now = new AtomicLong();
  private final Rivalry rivalry = new Rivalry(1_000, now::get);

  @Test
  void aRivalThatNeverStandsHoldsAReplicaBackOnlyOnce() {
    rivalry.supported(2, false);
    now.set(999);
    rivalry.supported(2, true);
    assertThat(rivalry.givesWay(2)).isTrue();
    assertThat(rivalry.givesWay(3)).isFalse();

    now.set(1_000);
    assertThat(rivalry.givesWay(2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoThatAskAtOnceOnlyTheLesserGivesWay(boolean outranked) {
    rivalry.beginAsking();
    rivalry.supported(2, outranked);

    assertThat(rivalry.givesWay(2)).isEqualTo(outranked);
  }
}
