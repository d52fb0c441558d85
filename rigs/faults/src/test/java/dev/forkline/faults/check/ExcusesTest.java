package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.JobEnd;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.PoolOutage;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Tool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fault excuses only what the documents say that it can cause. */
class ExcusesTest {
  private static final long SECOND = 1_000_000;

  private Doctored record = new Doctored();

  private static Fault ofCoordinator(String kind) {
    return new Fault(kind, "c0", 0, Long.MAX_VALUE, false, true);
  }

  private static Fault ofWorker(String kind, String worker) {
    return new Fault(kind, worker, 0, Long.MAX_VALUE, true, false);
  }

  private void onlyTheSecondExcuses(Rule rule, Fault first, Fault second) {
    record.add(first);
    assertThat(record.verdict().violations(rule)).as(first.toString()).isPositive();
    record.add(second);
    assertThat(record.verdict().violations(rule)).as(second.toString()).isZero();
  }

  private static void shift(ObjectNode line, String time, long micros) {
    line.put(time, line.path(time).asLong() + micros);
  }

  private void failLateForWantOfAWorker() {
    Stream.of("bounce", "remark", "config", "again")
        .forEach(
            step -> {
              record.calls(step).forEach(call -> call.put("status", 503));
              record.entries(step).forEach(entry -> entry.put("error", "pool site has no worker"));
            });
    Stream.of(Ask.values())
        .flatMap(record::answers)
        .forEach(it -> shift(it, "answered", 9_000 * SECOND));
  }

  @Test
  void anOutageThatEndedBeforeTheStepsTurnExcusesNothing() {
    failLateForWantOfAWorker();
    record.calls().forEach(call -> shift(call, "replied", 8_800 * SECOND));
    record.add(new PoolOutage(8_100 * SECOND, 8_700 * SECOND));

    assertThat(record.verdict().violations(Rule.REAL_FAILURE)).isPositive();
  }

  @Test
  void aStepThatFailsForWantOfAWorker() {
    failLateForWantOfAWorker();

    record.add(new PoolOutage(8_000 * SECOND, 8_014 * SECOND));
    assertThat(record.verdict().violations(Rule.REAL_FAILURE)).isPositive();
    record.add(new PoolOutage(8_100 * SECOND, 8_700 * SECOND));
    assertThat(record.verdict().violations(Rule.REAL_FAILURE)).isZero();
  }

  /** Returns when the cancel was answered. The second copy arrives a second later. */
  private long noteTwoCopiesAfterACancel(ObjectNode notice) {
    Stream.of("arrived", "replied").forEach(time -> shift(notice, time, 4 * SECOND));
    long answered = notice.path("arrived").asLong() - 1;
    record.copy(Stream.of(notice), resend -> shift(resend, "arrived", SECOND));
    record.copy(
        record.answers(Ask.AUDIT).filter(it -> it.get("workflow").equals(notice.get("workflow"))),
        cancel ->
            cancel
                .put("ask", "CANCEL")
                .put("answered", answered)
                .withObjectProperty("body")
                .put("status", "cancelled"));
    return answered;
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 0"})
  void copiesAfterACancelNeedASpellOfOneTimeOut(long before, long violations) {
    long answered = noteTwoCopiesAfterACancel(record.notices().findFirst().orElseThrow());
    record.add(slowTools(answered - before * SECOND, answered + SECOND / 2));
    record.add(slowTools(answered + SECOND / 4, answered + 2 * SECOND));

    assertThat(record.verdict().violations(Rule.CANCEL_STOPS_WRITES)).isEqualTo(violations);
  }

  @Test
  void copiesOfANoticeThatAreNotedAfterACancel() {
    ObjectNode notice = record.notices().findFirst().orElseThrow();
    long answered = noteTwoCopiesAfterACancel(notice);

    onlyTheSecondExcuses(Rule.CANCEL_STOPS_WRITES, slowToolsFrom(answered + 1), slowToolsFrom(0));
    notice.put("key", "another");
    assertThat(record.verdict().violations(Rule.CANCEL_STOPS_WRITES)).isPositive();
  }

  private void readAgainUnmarked(String value, long late) {
    record.copy(
        record
            .calls("related")
            .filter(it -> it.path("body").asText().contains("history"))
            .filter(
                it ->
                    !it.path("speculative").asBoolean()
                        && !it.path("body").asText().contains("none"))
            .limit(1),
        call -> {
          var args = (ObjectNode) Json.parse(call.path("body").asText());
          call.put("body", args.put("of", value).toString());
          shift(call, "arrived", late * SECOND);
        });
  }

  @ParameterizedTest
  @CsvSource({"none, 16, 0", "none, 10, 1", "another, 16, 1"})
  void anUnmarkedReadThatTookAnOptionalStepForFailed(String value, long late, long violations) {
    readAgainUnmarked(value, late);
    record.add(ofCoordinator("KILL_COORDINATOR"));
    assertThat(record.verdict().violations(Rule.GUESS_IS_MARKED)).isOne();

    record.add(slowToolsFrom(0));
    assertThat(record.verdict().violations(Rule.GUESS_IS_MARKED)).isEqualTo(violations);
  }

  @Test
  void suchAReadNeedsALostLeader() {
    readAgainUnmarked("none", 16);

    onlyTheSecondExcuses(Rule.GUESS_IS_MARKED, slowToolsFrom(0), ofCoordinator("KILL_COORDINATOR"));
  }

  @Test
  void probesThatOverlapCountOnce() {
    readAgainUnmarked("none", 16);
    record.add(ofCoordinator("KILL_COORDINATOR"));
    for (long began = 22; began < 27; began++) {
      record.add(slowTools(began * SECOND, (began + 4) * SECOND));
    }

    assertThat(record.verdict().violations(Rule.GUESS_IS_MARKED)).isOne();
  }

  @Test
  void anUnmarkedReadOnTheRealReplyOfAnOptionalStepThatFailedLater() {
    record.entries("history").forEach(entry -> entry.put("status", "failed").putNull("output"));

    onlyTheSecondExcuses(
        Rule.GUESS_IS_MARKED, ofWorker("KILL_WORKER", "w0"), ofCoordinator("KILL_COORDINATOR"));
    record.calls("history").forEach(call -> shift(call, "replied", 2 * SECOND));
    assertThat(record.verdict().violations(Rule.GUESS_IS_MARKED)).isPositive();
  }

  @Test
  void butNotOnceThatFailureHasBeenShown() {
    record.entries("history").forEach(entry -> entry.put("status", "failed").putNull("output"));
    record.calls("related").forEach(call -> shift(call, "arrived", 9_000 * SECOND));
    record.add(ofCoordinator("KILL_COORDINATOR"));

    assertThat(record.verdict().violations(Rule.GUESS_IS_MARKED)).isPositive();
  }

  private static Fault slowToolsFrom(long began) {
    return slowTools(began, Long.MAX_VALUE);
  }

  private static Fault slowTools(long began, long ended) {
    return new Fault(Fault.SLOW_TOOLS, "tools", began, ended, false, false);
  }

  @Test
  void aWriteThatIsRetriedEarly() {
    record
        .calls("bounce")
        .filter(call -> call.path("status").asInt() == 429)
        .forEach(call -> shift(call, "replied", SECOND));
    record.add(ofWorker("KILL_WORKER", "w0"));

    assertThat(record.verdict().violations(Rule.RETRY_AFTER)).isPositive();
  }

  @Test
  void oneWhoseToolDeduplicates() {
    record.copy(
        record.calls("file"),
        call -> {
          shift(call, "arrived", -SECOND / 2);
          call.put("status", 429).put("replied", call.path("arrived").asLong());
        });

    onlyTheSecondExcuses(
        Rule.RETRY_AFTER, ofCoordinator("KILL_COORDINATOR"), ofWorker("KILL_WORKER", "w0"));
  }

  @Test
  void aSerialReadThatIsRetriedEarly() {
    record.copy(
        record.calls("errors"),
        call -> {
          shift(call, "arrived", -SECOND / 2);
          call.put("status", 429).put("replied", call.path("arrived").asLong());
        });

    onlyTheSecondExcuses(
        Rule.RETRY_AFTER, ofCoordinator("KILL_COORDINATOR"), ofCoordinator("LINK_PARTITION"));
  }

  @Test
  void aDoubtThatIsBlamedOnAWorker() {
    Stream.of("bounce", "remark", "again")
        .flatMap(record::calls)
        .forEach(call -> call.put("status", 200));
    record
        .states()
        .filter(state -> state.has("in_doubt"))
        .forEach(
            state ->
                state
                    .withObjectProperty("in_doubt")
                    .put("reason", "worker w1 died with the write in hand"));

    onlyTheSecondExcuses(
        Rule.COORDINATOR_LOSS_NO_DOUBT,
        ofWorker("KILL_WORKER", "w0"),
        ofWorker("KILL_WORKER", "w1"));
  }

  @Test
  void aWriteThatArrivesSixSecondsIntoAHold() {
    arriveIntoAHold(6 * SECOND);

    onlyTheSecondExcuses(
        Rule.HOLD_STOPS_WRITES, ofWorker("KILL_WORKER", "w0"), ofWorker("PAUSE_WORKER", "w0"));
  }

  @Test
  void aWriteThatArrivesSeventySecondsIntoAHold() {
    arriveIntoAHold(70 * SECOND);
    record.add(ofWorker("PAUSE_WORKER", "w0"));

    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isOne();
  }

  @Test
  void aWriteMayArriveFourSecondsIntoAHoldWithNoFault() {
    arriveIntoAHold(4 * SECOND);
    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isZero();

    record = new Doctored();
    arriveIntoAHold(4 * SECOND + 1);
    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isOne();
  }

  private void arriveIntoAHold(long micros) {
    var call = record.calls("bounce").findFirst().orElseThrow();
    long answered = call.path("arrived").asLong() + 1_000 * SECOND;
    call.put("arrived", answered + micros).put("replied", answered + micros + 1);
    record.add(new Hold(Tool.RESTART.id(), answered, Long.MAX_VALUE));
  }

  @Test
  void anAbandonedJob() {
    record.add(new JobEnd("w", "hosts", 1, 9, JobEnd.How.ABANDONED));
    record.add(ofCoordinator("ONE_WAY_PARTITION"));

    onlyTheSecondExcuses(
        Rule.JOB_IS_FOLLOWED, ofWorker("ISOLATE_WORKER", "w0"), ofWorker("KILL_WORKER", "w0"));
  }

  @Test
  void threeSecondsOfCallsAtOnce() {
    for (int call = 0; call < Flood.BURST + 3 * Flood.RATE; call++) {
      record.add(new Metered(SECOND));
    }

    onlyTheSecondExcuses(
        Rule.RATE_LIMIT, ofCoordinator("KILL_COORDINATOR"), ofWorker("PAUSE_WORKER", "w0"));
  }

  @Test
  void aSharedReplyThatIsTwoSecondsTooOld() {
    record = new Doctored("shared-record");
    record.answers(Ask.SUBMIT).forEach(submission -> shift(submission, "asked", 3 * SECOND));

    onlyTheSecondExcuses(
        Rule.SHARED_READ_IS_ALLOWED,
        ofCoordinator("KILL_COORDINATOR"),
        ofWorker("PAUSE_WORKER", "w0"));
  }
}
