package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that declares nothing, and has yet to show what it can take, gets slow early reads. */
class EarlyReadsAtAServerTest {
  private static final Tool PAGER =
      Tool.of(
          Json.parse(
              """
              {"kind": "tool", "name": "page", "effect": "write", "url": "http://127.0.0.1/p"}"""));

  private final Site site = new Site(3, "", 1);

  /** Asks for so many, one after another. Returns how many left. */
  private int readEarly(int reads) {
    int admitted = 0;
    for (int read = 0; read < reads; read++) {
      admitted += site.guess(0, CallGate.Bid.EARLY, true) ? 1 : 0;
      site.run(20);
    }
    return admitted;
  }

  private void failPast(int places) {
    site.refusal = new Outcome.Unknown("503", 0);
    site.latency = open -> open > places ? -1 : 8_000;
  }

  @ParameterizedTest
  @CsvSource({"30s, 300, 40", "30s, 299, 4", "60s, 9999, 40", "61s, 9999, 4"})
  void theyPassItsWindowOnlyIfOtherCallsCanWaitThemOut(String timeout, long seconds, int most) {
    site.redefine("'timeout':'" + timeout + "'");
    site.deadlineMillis = 1_000 * seconds;
    site.latency = _ -> 8_000;

    assertThat(readEarly(40)).isEqualTo(most);
  }

  @Test
  void andOnlyUntilItHasBeenSeenFull() {
    failPast(10);

    readEarly(100);

    assertThat(site.refused).isBetween(1, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aWriteOnAnyNodeThenWaitsForThem(int shard) {
    failPast(10);
    readEarly(20);
    site.run(1_000);
    CallGate.Permit write = write(shard);

    site.run(5_000);
    assertThat(write.isGranted()).isFalse();
    site.run(3_000);
    assertThat(write.isGranted()).isTrue();
  }

  @Test
  void beforeThatOnlyUntilALaterCallIsAnswered() {
    failPast(100);
    readEarly(20);
    CallGate.Permit write = write(1);
    site.run(1_000);
    assertThat(write.isGranted()).isFalse();

    site.latency = _ -> 100;
    site.confirmed(0, "cart");
    site.run(400);

    assertThat(write.isGranted()).isTrue();
  }

  @Test
  void andNotForAFew() {
    failPast(100);
    readEarly(3);
    CallGate.Permit write = write(0);

    site.run(300);

    assertThat(write.isGranted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReadThatTheyKeepOutIsExcused(int shard) {
    failPast(10);
    readEarly(20);
    site.confirmed(shard, "cart");
    site.run(200);

    Site.Call retry = site.confirmed(shard, "cart");
    site.run(100);

    assertThat(retry.permit).matches(CallGate.Permit::wasCrowdedOut);
  }

  @ParameterizedTest
  @CsvSource({"0, 8, true", "1, 8, true", "2, 8, true", "1, 0, false"})
  void evenIfItIsTheFirstToFail(int shard, int early, boolean excused) {
    failPast(early);
    site.refusalMillis = 50;
    readEarly(early);
    site.run(1_000);

    Site.Call first = site.confirmed(shard, "cart");
    site.run(100);

    assertThat(first.permit).matches(permit -> permit.wasCrowdedOut() == excused);
  }

  @ParameterizedTest
  @CsvSource({"0, 8, true", "1, 8, true", "2, 8, true", "1, 0, false"})
  void orFailsBeforeItsNodeHasAView(int shard, int early, boolean excused) {
    failPast(early);
    for (int read = 0; read < early; read++) {
      site.guess(0, CallGate.Bid.EARLY, true);
    }
    var first = requireNonNull(site.confirmed(shard, "cart").permit);

    site.run(1);
    assertThat(site.refused).isOne();
    assertThat(first.isUnjudged()).isTrue();
    site.run(400);
    assertThat(first.isUnjudged()).isFalse();
    assertThat(first.wasCrowdedOut()).isEqualTo(excused);
  }

  /** Its step may have given it up just before its reply, and then waits for this. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLastCallOfAServerThatFallsIdleIsJudgedToo(int shard) {
    site.latency = _ -> 10;
    var last = requireNonNull(site.confirmed(shard, "cart").permit);

    site.run(2_000);

    assertThat(last.isUnjudged()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "4, 100, 4000, 0, 0",
    "4, 100, 1000, 2000, 1",
    "4, 40, 4000, 12000, 1",
    "4, 4, 20000, 300, 1",
    "1, 10, 4000, 2000, 0",
    "16, 40, 20000, 6000, 2"
  })
  void theyKeepNoWriteInAQueue(int threads, int reads, long workMillis, long dueAfter, int shard) {
    site.queueBeyond(threads, () -> workMillis);
    readEarly(reads);
    site.run(dueAfter);
    CallGate.Permit write = write(shard);
    for (int tick = 0; tick < 2_000 && !write.isGranted(); tick++) {
      site.run(100);
    }

    assertThat(write.isGranted()).isTrue();
    assertThat(site.open.size()).isLessThanOrEqualTo(threads);
    assertThat(site.latency.applyAsLong(0) - workMillis).as("its wait").isLessThan(5_000);
  }

  @Test
  @KnownBug("KB6")
  void norAtAServerWithFewerPlacesThanTheFirstWindow() {
    theyKeepNoWriteInAQueue(1, 3, 20_000, 300, 0);
  }

  @Test
  void thoseThatHaveTimedOutMayStillBeInIt() {
    site.latency = _ -> -1;
    site.refusal = new Outcome.Unknown("timed out", 0);
    site.refusalMillis = 30_000;
    readEarly(10);
    site.run(31_000);
    CallGate.Permit write = write(1);

    site.run(60_000);
    assertThat(write.isGranted()).isFalse();
    site.run(30_000);
    assertThat(write.isGranted()).isTrue();
  }

  @Test
  void besideAWriteThatCannotWaitTheyKeepToTheWindow() {
    site.writesWithADeadline = true;
    site.latency = _ -> 8_000;

    assertThat(readEarly(40)).isEqualTo(4);
  }

  private CallGate.Permit write(int shard) {
    var target = new CallGate.Target("default", "triage", PAGER, Json.NULL);
    return site.leaderOf(shard).guard.confirmed(target, 0, () -> {}, site.now);
  }
}
