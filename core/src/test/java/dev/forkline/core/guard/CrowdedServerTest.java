package dev.forkline.core.guard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server has shown a few slots, and slow guesses hold all that one confirmed read leaves. */
class CrowdedServerTest {
  private final Site site = new Site(3, "", 1);

  private void fillWithGuesses(int slots) {
    for (int round = 0; round < 20; round++) {
      for (int call = 0; call < slots; call++) {
        site.confirmed(0, "cart");
      }
      site.run(200);
    }
    slowDownAndGuess(slots);
  }

  private void slowDownAndGuess(int slots) {
    site.latency = _ -> 8_000;
    site.confirmed(0, "cart");
    while (site.open.size() < slots) {
      site.guess(0, new CallGate.Bid(0.9, 900, false), true);
      site.run(10);
    }
  }

  private CallGate.Permit ask(String fields) {
    return ask(0, fields);
  }

  private CallGate.Permit ask(int shard, String fields) {
    return ask(shard, fields, Long.MAX_VALUE);
  }

  private CallGate.Permit ask(int shard, String fields, long patientUntil) {
    String source = "{'kind':'tool','name':'other','url':'http://127.0.0.1/other'," + fields + "}";
    Tool tool = Tool.of(Json.parse(source.replace('\'', '"')));
    var target =
        new CallGate.Target("default", "triage", tool, Json.NULL, Priority.NORMAL, patientUntil);
    return site.leaderOf(shard).guard.confirmed(target, 0, () -> {}, site.now);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "4, 0", "4, 1"})
  void aWriteOnAnyNodeWaitsUntilTheGuessesHaveLeft(int slots, int shard) {
    fillWithGuesses(slots);
    site.run(1_500);
    CallGate.Permit write = ask(shard, "'effect':'write'");

    site.run(6_000);
    assertThat(write.isGranted()).isFalse();
    site.run(1_000);
    assertThat(write.isGranted()).isTrue();
    assertThat(write.guessWaitMillis()).isBetween(6_000L, 7_000L);
  }

  @Test
  void butNotPastItsPatienceThoughAnotherWaitsBeforeIt() {
    fillWithGuesses(4);
    CallGate.Permit patient = ask("'effect':'write'");
    CallGate.Permit hurried = ask(0, "'effect':'write'", site.now + 1_000);

    site.run(900);
    assertThat(hurried.isGranted()).isFalse();
    site.run(400);
    assertThat(hurried.isGranted()).isTrue();
    assertThat(patient.isGranted()).isFalse();
    assertThat(ask(0, "'effect':'write'", site.now).isGranted()).isTrue();
  }

  @Test
  void writesThatHaveWaitedForLongLeaveAtThePaceAtWhichTheyCame() {
    fillWithGuesses(4);
    var writes = new ArrayList<CallGate.Permit>();
    for (int write = 0; write < 20; write++) {
      writes.add(ask("'effect':'write'"));
      site.run(200);
    }
    while (!writes.getFirst().isGranted()) {
      site.run(10);
    }

    site.run(1_000);
    assertThat(writes).filteredOn(CallGate.Permit::isGranted).hasSizeBetween(5, 9);
    site.run(3_500);
    assertThat(writes).allMatch(CallGate.Permit::isGranted);
  }

  @Test
  void alsoIfTheyCameSecondsApart() {
    fillWithGuesses(4);
    CallGate.Permit first = ask("'effect':'write'");
    site.run(3_000);
    CallGate.Permit second = ask("'effect':'write'");
    while (!first.isGranted()) {
      site.run(10);
    }

    site.run(2_500);
    assertThat(second.isGranted()).isFalse();
    site.run(1_000);
    assertThat(second.isGranted()).isTrue();
  }

  @Test
  void soDoesOneThatDeduplicatesIfItHasLittleTimeToRetry() {
    fillWithGuesses(4);

    assertThat(ask("'effect':'write','deduplicates':'1h'").isGranted()).isTrue();
    assertThat(ask("'effect':'write','deduplicates':'1h','retry_for':'3s'").isGranted()).isFalse();
  }

  @Test
  void aReadThatFailsThereWasCrowdedOut() {
    fillWithGuesses(4);
    CallGate.Permit read = ask("'effect':'read'");
    read.end(new Outcome.Unknown("503", 0), 1, site.now);

    assertThat(read.wasCrowdedOut()).isTrue();
  }

  @Test
  void oneThatFailsWithNoGuessOpenWasNot() {
    fillWithGuesses(4);
    site.run(10_000);
    CallGate.Permit read = requireNonNull(site.confirmed().permit);
    read.end(new Outcome.Unknown("503", 0), 1, site.now);

    assertThat(read.wasCrowdedOut()).isFalse();
  }

  @Test
  void burstsThatFollowEachOtherOnTwoNodesDoNotAddUp() {
    site.latency = _ -> 300;
    for (int round = 0; round < 20; round++) {
      for (int call = 0; call < 4; call++) {
        site.confirmed(round % 2, "cart");
      }
      site.run(301);
    }
    site.run(400);

    slowDownAndGuess(4);

    assertThat(ask("'effect':'write'").isGranted()).isFalse();
  }

  @Test
  void duringAnUpgradeAWriteWaitsTooAndOlderNodesCanReadTheMail() {
    int format = Formats.OLDEST_LINKED;
    site.format = format;
    site.onMail =
        mail -> assertThat(Codec.formatOf(Codec.encode(mail))).isLessThanOrEqualTo(format);
    fillWithGuesses(4);

    assertThat(ask("'effect':'write'").isGranted()).isFalse();
  }

  @Test
  void norDoCallsThatTheServerHasDropped() {
    site.refusal = new Outcome.Unknown("time-out", 0);
    site.refusalMillis = 30_000;
    site.latency = open -> open > 4 ? -1 : 300;
    var dropped = new ArrayList<Site.Call>();
    for (int call = 0; call < 12; call++) {
      dropped.add(site.confirmed(0, "cart"));
    }
    dropped.removeAll(site.open);
    site.run(310);
    site.confirmed(0, "cart");
    site.run(310);
    // Their leader stops following them before any is overdue.
    dropped.forEach(call -> requireNonNull(call.permit).end(null, 0, site.now));
    site.run(400);

    slowDownAndGuess(4);

    assertThat(ask("'effect':'write'").isGranted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10000, 10000", "40000, 30000"})
  void aWriteThatGuessesHaveHeldBackIsNotLetIntoTheBurstThatCameMeanwhile(long burst, long wait) {
    fillWithGuesses(4);
    CallGate.Permit write = ask("'effect':'write'");
    site.latency = _ -> burst;
    for (int call = 0; call < 4; call++) {
      site.confirmed(0, "cart");
    }

    site.run(wait - 500);
    assertThat(write.isGranted()).isFalse();
    site.run(1_000);
    assertThat(write.isGranted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norIntoOneThatOtherNodesSent(int shard) {
    site.latency = _ -> 6_000;
    for (int round = 0; round < 20; round++) {
      for (int call = 0; call < 4; call++) {
        site.confirmed(0, "cart");
      }
      site.run(6_100);
    }
    slowDownAndGuess(4);
    CallGate.Permit write = ask("'effect':'write'");
    site.latency = _ -> 6_000;
    site.run(7_500);
    for (int call = 0; call < 4; call++) {
      site.confirmed(shard, "cart");
    }

    site.run(1_000);
    assertThat(write.isGranted()).isFalse();
    site.run(10_000);
    assertThat(write.isGranted()).isTrue();
  }

  /** Six calls are long overdue at a server with room for any number. The guesses take 8 s. */
  private CallGate.Permit writeBehindGuessesAndSlowCalls() {
    site.run(4_000, 20, () -> site.confirmed(0, "cart"));
    site.latency = _ -> 60_000;
    for (int call = 0; call < 6; call++) {
      site.confirmed(0, "cart");
    }
    site.latency = _ -> 100;
    site.run(5_000, 2, () -> site.confirmed(0, "cart"));
    site.latency = _ -> 8_000;
    site.run(300, 100, () -> site.guess(0, new CallGate.Bid(0.9, 900, false), true));
    site.latency = _ -> 100;
    site.run(10);
    return ask("'effect':'write'");
  }

  @Test
  void slowCallsFromBeforeItHaveNotOvertakenIt() {
    CallGate.Permit write = writeBehindGuessesAndSlowCalls();
    assertThat(write.isGranted()).isFalse();

    site.run(8_500);

    assertThat(write.isGranted()).isTrue();
  }

  @Test
  @KnownBug("held-write")
  void norDoesItWaitForLaterOnesAtAServerWithRoom() {
    fillWithGuesses(4);
    CallGate.Permit write = ask("'effect':'write'");
    site.latency = _ -> 25_000;
    for (int call = 0; call < 6; call++) {
      site.confirmed(0, "cart");
    }

    site.run(8_500);

    assertThat(write.isGranted()).isTrue();
  }

  /** It drops every so many of the calls that follow the write, and answers the others. */
  @ParameterizedTest
  @CsvSource({"100, true", "8, false"})
  void itLeavesOnceAStreakOfLaterCallsHasFoundRoom(int dropsEvery, boolean leaves) {
    fillWithGuesses(4);
    CallGate.Permit write = ask("'effect':'write'");
    for (int call = 1; call <= 24; call++) {
      site.run(10);
      CallGate.Permit read = ask("'effect':'read'");
      site.run(20);
      if (call % dropsEvery > 0) {
        read.end(new Outcome.Succeeded(Json.NULL, null), 20, site.now);
      }
    }
    site.run(300);

    assertThat(write.isGranted()).isEqualTo(leaves);
  }

  @ParameterizedTest
  @CsvSource({"0, 500, true", "1, 500, true", "1, 50000, true", "0, 70000, false"})
  void aReadThatIsThrottledSoonAfterWastedGuessesWasCrowdedOut(int shard, long after, boolean was) {
    site.run(5_000, 4, () -> site.confirmed(0, "cart"));
    site.run(2_000, 4, () -> site.guess(0, new CallGate.Bid(0.9, 900, false), false));
    site.run(after);
    CallGate.Permit read = ask(shard, "'effect':'read'");
    site.run(10);
    read.end(new Outcome.NotApplied("429", 20_000, true), 10, site.now);

    assertThat(read.wasCrowdedOut()).isEqualTo(was);
  }

  @Test
  void oneGuessHoldsNoWriteAtAServerWhoseCallsWereTooQuickForProof() {
    site.latency = _ -> 40;
    site.run(10);
    for (int call = 0; call < 8; call++) {
      site.confirmed(0, "cart");
    }
    site.run(200);

    slowDownAndGuess(2);

    assertThat(ask("'effect':'write'").isGranted()).isTrue();
  }

  @Test
  void quickBurstsThatFollowEachOtherOnThreeNodesDoNotAddUpEither() {
    site.latency = _ -> 20;
    for (int round = 0; round < 300; round++) {
      site.confirmed(round % 3, "cart");
      site.confirmed(round % 3, "cart");
      site.run(21);
    }
    site.run(400);

    slowDownAndGuess(2);

    assertThat(ask("'effect':'write'").isGranted()).isFalse();
  }

  @Test
  void guessesGoByNoStaleCountAtAServerThatTakesOnlyReads() {
    site.latency = _ -> 300;
    for (int round = 0; round < 40; round++) {
      for (int call = 0; call < 20; call++) {
        site.confirmed(round % 2, "cart");
      }
      site.run(301);
    }
    site.run(2_000);

    site.latency = _ -> 8_000;
    site.run(300, 1_000, () -> site.guess(0, new CallGate.Bid(0.9, 900, false), true));

    assertThat(site.open).hasSizeBetween(15, 23);
  }

  @Test
  void guessesThatHaveCostAStepStopForTenMinutes() {
    var bid = new CallGate.Bid(0.9, 900, false);
    requireNonNull(site.confirmed(0, "cart").permit).blameGuesses(site.now);

    site.run(590_000, 5, () -> assertThat(site.guess(0, bid, true)).isFalse());
    site.run(10_000);
    site.confirmed(0, "cart");
    site.run(200);
    assertThat(site.guess(0, bid, true)).isTrue();
  }
}
