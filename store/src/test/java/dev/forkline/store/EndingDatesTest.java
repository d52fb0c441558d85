package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

/** The cluster's time was a month ahead, and its operator has ended that lead. */
class EndingDatesTest extends StoreFixture {
  @Test
  void anEndingInTheFutureIsNoYoungerThanThoseThatFollowIt() throws Exception {
    var ahead = Facts.of("ahead", 30 * DAY);
    var later = Facts.of("later", HOUR);
    ahead.run(store, Json.NULL, 30 * DAY);
    later.run(store, Json.NULL, HOUR);

    expireAt(7 * DAY);
    assertThat(store.steps(ahead.key(), 0, 1)).hasSize(1);

    expireAt(7 * DAY + 2 * HOUR);
    assertThat(store.progress(ahead.key())).isNull();
    assertThat(store.progress(later.key())).isNull();
  }

  @Test
  void ifNoneFollowsItsAgeCountsFromWhenItWasFoundSo() throws Exception {
    var ahead = Facts.of("ahead", 30 * DAY);
    ahead.run(store, Json.NULL, 30 * DAY);
    expireAt(0); // The time is not agreed yet.
    expireAt(2 * DAY);

    expireAt(8 * DAY);
    assertThat(store.steps(ahead.key(), 0, 1)).hasSize(1);

    expireAt(10 * DAY);
    assertThat(store.progress(ahead.key())).isNull();
  }
}
