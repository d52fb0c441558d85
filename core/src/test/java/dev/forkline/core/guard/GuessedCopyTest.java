package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.servers.GuessedCopy;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node has a guess open, and its tool rejects a read. */
class GuessedCopyTest {
  private static final Outcome REJECTED = new Outcome.Rejected("HTTP 400", false);
  private static final Outcome ANSWER = new Outcome.Succeeded(Json.NULL, null);
  private static final CallGate.Bid BID = new CallGate.Bid(0.9, 900, false);

  private final Site site = new Site(3, "", 1);

  private CallGate.Target target(int query) {
    return new CallGate.Target("default", "triage", site.tool, Json.parse("{\"q\":" + query + "}"));
  }

  private CallGate.Permit guess(int query) {
    site.confirmed(0, "cart");
    site.run(200);
    return requireNonNull(site.leaderOf(0).guard.speculative(target(query), BID, site.now));
  }

  private CallGate.Permit rejected(int shard, int query) {
    var read = site.leaderOf(shard).guard.confirmed(target(query), 0, () -> {}, site.now);
    site.run(2);
    read.end(REJECTED, 2, site.now);
    return read;
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 0, POSSIBLE", "1, 1, 0, POSSIBLE", "2, 1, 20000, POSSIBLE", "1, 2, 0, NONE"})
  void anyNodeSoonKnowsWhetherItWasThatRequest(int shard, int query, long after, GuessedCopy copy) {
    guess(1);
    site.run(after);
    CallGate.Permit read = rejected(shard, query);
    site.run(300);

    assertThat(read.copy(site.now)).isEqualTo(copy);
  }

  @ParameterizedTest
  @CsvSource({"true, POSSIBLE", "false, NONE"})
  void aGuessThatHasJustEndedCountsUnlessItWasRejectedToo(boolean answered, GuessedCopy copy) {
    CallGate.Permit guess = guess(1);
    site.run(500);
    CallGate.Permit read = rejected(1, 1);
    guess.end(answered ? ANSWER : REJECTED, 500, site.now);
    site.run(300);
    assertThat(read.copy(site.now)).isEqualTo(copy);

    CallGate.Permit next = rejected(1, 1);
    site.run(300);
    assertThat(next.copy(site.now)).isEqualTo(GuessedCopy.NONE);
  }

  @Test
  void withNoAnswerItMayHaveBeen() {
    guess(1);
    site.loss = 1;
    CallGate.Permit read = rejected(0, 2);
    site.run(3_100);

    assertThat(read.copy(site.now)).isEqualTo(GuessedCopy.POSSIBLE);
  }

  @Test
  void duringAnUpgradeNobodyIsAsked() {
    site.format = Formats.FOURTH;
    site.onMail = mail -> assertThat(Codec.formatOf(Codec.encode(mail))).isLessThan(Formats.FIFTH);
    guess(1);
    site.run(300);

    assertThat(rejected(0, 1).copy(site.now)).isEqualTo(GuessedCopy.NONE);
  }

  @Test
  void guessesThatHaveCostAStepStopForTenMinutes() {
    guess(1).end(ANSWER, 1, site.now);
    rejected(0, 2).blameGuesses(site.now);

    site.run(590_000, 1, () -> assertThat(site.guess(0, BID, true)).isFalse());
    site.run(10_000);
    guess(3);
  }
}
