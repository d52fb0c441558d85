package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Edition;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.JobEnd;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.Probe;
import dev.forkline.faults.record.Retention;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.Wait;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Neighbour;
import dev.forkline.faults.workload.Tool;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CheckerTest {
  private static final Fault COORDINATOR_KILLED =
      new Fault("KILL_COORDINATOR", "c0", 0, Long.MAX_VALUE, false, true);

  private static final String UNSUBMITTED = WorkflowIds.of(999_999);

  private static final JobEnd ABANDONED = new JobEnd("w", "hosts", -9, -1, JobEnd.How.ABANDONED);

  private final Doctored record = new Doctored();

  @Test
  void aSoundRecordPasses() {
    var report = new Report(record.verdict(), false, false);
    assertThat(report.passed()).as(report.text()).isTrue();
  }

  @Test
  void aLongRunFailsIfARuleWasNeverExercised() {
    var report = new Report(record.verdict(), true, false);
    assertThat(report.passed()).isFalse();
    assertThat(report.text()).contains("Never exercised", Rule.NODES_RECOVER.name());
  }

  @Test
  void onlyARunWithAPoolMustHaveRunCommands() {
    String rule = Rule.COMMAND_IS_WHOLE.name();
    assertThat(new Report(record.verdict(), true, true).text()).contains(rule);
    assertThat(new Report(record.verdict(), true, false).text()).doesNotContain(rule);
  }

  @Test
  void aRunThatCommittedNothingFails() {
    assertThat(new Report(new Verdict(), false, false).passed()).isFalse();
  }

  @Test
  void aLostWorkerExcusesADoubt() {
    hideWhyWritesWereInDoubt();
    record.add(new Fault("KILL_WORKER", "w0", 0, Long.MAX_VALUE, true, false));
    assertThat(record.verdict().violations(Rule.DOUBT_HAS_CAUSE)).isZero();
  }

  @Test
  void aLostWorkerExcusesAnAbandonedJob() {
    record.add(ABANDONED);
    record.add(new Fault("KILL_WORKER", "w0", -8, -7, true, false));
    assertThat(record.verdict().violations(Rule.JOB_IS_FOLLOWED)).isZero();
  }

  @Test
  void callsAtTheDeclaredRatePass() {
    floodForAMinute(Flood.RATE);
    assertThat(record.verdict().violations(Rule.RATE_LIMIT)).isZero();
  }

  @Test
  void aWriteThatWasOnItsWayMayArriveDuringAHold() {
    record
        .calls("bounce")
        .map(call -> call.path("arrived").asLong())
        .toList()
        .forEach(arrived -> record.add(new Hold(Tool.RESTART.id(), arrived - 1, arrived + 1)));
    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isZero();
  }

  @Test
  void aLostCoordinatorDoesNotExcuseAWriteThatArrivesLongIntoAHold() {
    var call = record.calls("bounce").findFirst().orElseThrow();
    long answered = call.path("arrived").asLong() + 1_000_000_000;
    call.put("arrived", answered + 4_100_000).put("replied", answered + 4_100_001);
    record.add(new Hold(Tool.RESTART.id(), answered, Long.MAX_VALUE));
    record.add(COORDINATOR_KILLED);
    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isOne();

    record.add(new Fault("PAUSE_WORKER", "w0", 0, Long.MAX_VALUE, true, false));
    assertThat(record.verdict().violations(Rule.HOLD_STOPS_WRITES)).isZero();
  }

  @Test
  void aWorkflowThatCouldNotBeReadIsNotCalledLost() {
    refuseTheLastReads();
    Verdict verdict = record.verdict();
    assertThat(verdict.violations(Rule.STEPS_SURVIVE)).isZero();
    assertThat(new Report(verdict, false, false).text()).contains("could not read", "FAILED");
  }

  @Test
  void aDeadlineOrATimeOutThatFallsEarlyIsFound() {
    Stream.of(Ask.values()).flatMap(record::answers).forEach(answer -> shift(answer, "asked", 2));
    Verdict verdict = record.verdict();
    assertThat(verdict.violations(Rule.DEADLINE_IS_KEPT)).isPositive();
    assertThat(verdict.violations(Rule.APPROVAL_TIMES_OUT)).isPositive();
  }

  @Test
  void aStepOfAnotherEditionIsFound() {
    record.entries("probe").forEach(entry -> entry.withObjectProperty("args").put("edition", -1));
    assertThat(record.verdict().violations(Rule.SERIAL_STEPS)).isPositive();
  }

  @Test
  void aGuessAtAToolThatBarsItIsFound() {
    record.calls("account").forEach(call -> call.put("speculative", true));
    assertThat(record.verdict().violations(Rule.NEVER_GUESSED)).isPositive();
  }

  @Test
  void historyMayGoOnlyOnceItIsDue() {
    expireHistories();
    assertThat(record.verdict().violations(Rule.STEPS_SURVIVE)).isPositive();
    record.add(new Retention(3_600_000_000L));
    assertThat(record.verdict().violations(Rule.STEPS_SURVIVE)).isPositive();
  }

  @Test
  void anExpiredWorkflowMustStillSayHowItEnded() {
    expireHistories();
    record.add(new Retention(1));
    assertThat(new Report(record.verdict(), false, false).passed()).isTrue();
    record
        .answers(Ask.AUDIT)
        .forEach(answer -> answer.putObject("body").put("workflow_status", "cancelled"));
    assertThat(record.verdict().violations(Rule.STEPS_SURVIVE)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"failed, 0", "cancelled, 1"})
  void onlyACancelThatTookEffectStopsANotice(String status, long violations) {
    ObjectNode notice = record.notices().findFirst().orElseThrow();
    record.copy(Stream.of(notice), resend -> shift(resend, "arrived", 10));
    record.copy(
        record
            .answers(Ask.AUDIT)
            .filter(audit -> audit.get("workflow").equals(notice.get("workflow"))),
        cancel ->
            cancel
                .put("ask", "CANCEL")
                .put("answered", notice.path("arrived").asLong() - 1)
                .withObjectProperty("body")
                .put("status", status));
    assertThat(record.verdict().violations(Rule.CANCEL_STOPS_WRITES)).isEqualTo(violations);
  }

  @ParameterizedTest
  @EnumSource
  void everyRuleCanFail(Rule rule) {
    breach(rule).run();
    Verdict verdict = record.verdict();
    assertThat(verdict.violations(rule)).isPositive();
    var report = new Report(verdict, false, false);
    assertThat(report.passed()).isFalse();
    assertThat(report.text()).contains(rule + ": ");
  }

  private static void forewarn(ObjectNode answer, Ask ask) {
    answer.put("workflow", UNSUBMITTED).put("ask", ask.name());
  }

  // No default, so a new rule does not compile until it has been shown able to fail.
  private Runnable breach(Rule rule) {
    return switch (rule) {
      case SERIAL_STEPS ->
          () ->
              record
                  .entries("culprit")
                  .forEach(entry -> entry.withObjectProperty("args").put("of", "other"));
      case WRITES_ARE_UNDONE ->
          () -> {
            record.include("lock-record");
            record.states().forEach(state -> state.remove("undone"));
          };
      case LOCK_IS_KEPT ->
          () -> {
            record.include("lock-record");
            record
                .calls("errors")
                .forEach(
                    call ->
                        call.put("arrived", WorkflowIds.number(call.path("workflow").asText())));
          };
      case PREPARED_IS_SHOWN ->
          () -> record.calls("errors").forEach(call -> shift(call, "arrived", -5));
      case PREPARATION_ONLY_READS ->
          () -> {
            record.copy(record.answers(Ask.SUBMIT), answer -> forewarn(answer, Ask.PREPARE));
            record.copy(record.calls("bounce"), call -> call.put("workflow", UNSUBMITTED));
          };
      case PREPARATION_IS_HIDDEN ->
          () -> record.copy(record.answers(Ask.SUBMIT), answer -> forewarn(answer, Ask.PEEK));
      case SHARED_READ_IS_ALLOWED ->
          () -> record.entries("culprit").forEach(entry -> entry.put("shared", true));
      case REAL_OUTPUT ->
          () ->
              record
                  .entries("culprit")
                  .forEach(entry -> entry.withObjectProperty("output").put("serial", 0));
      case REAL_FAILURE ->
          () ->
              Stream.of("bounce", "remark", "config", "again")
                  .flatMap(record::calls)
                  .forEach(call -> call.put("status", 503));
      case RIGHT_END -> () -> record.states().forEach(state -> state.put("output", "other"));
      case READ_AFTER_BARRIER ->
          () -> record.calls("after").forEach(call -> shift(call, "arrived", -5));
      case READ_SEES_WRITES ->
          () -> {
            record
                .calls("after")
                .forEach(call -> call.withObjectProperty("reply").putArray("applied"));
            record
                .entries("after")
                .forEach(entry -> entry.withObjectProperty("output").putArray("applied"));
          };
      case READ_IS_FRESH -> () -> record.calls("load").forEach(call -> shift(call, "arrived", -1));
      case IN_TURN -> () -> record.calls("healthy").forEach(call -> shift(call, "arrived", -1));
      case GUESS_IS_MARKED ->
          () -> record.calls("owner").forEach(call -> call.put("speculative", false));
      case GUESS_IS_ALLOWED ->
          () -> record.calls("healthy").forEach(call -> call.put("speculative", true));
      case APPROVAL_IS_REAL -> () -> record.remove(record.answers(Ask.APPROVE));
      case DECISION_IS_KEPT ->
          () -> record.entries("consent").forEach(entry -> entry.put("status", "failed"));
      case APPROVAL_TIMES_OUT ->
          () -> record.answers(Ask.APPROVE).forEach(approve -> shift(approve, "asked", 2));
      case DEADLINE_IS_KEPT ->
          () -> record.calls("probe").forEach(call -> shift(call, "replied", 3));
      case VERSION_IS_KEPT ->
          () -> editionsUsed().forEach(number -> record.add(new Edition(number + 1, 0, 1, false)));
      case NEVER_GUESSED ->
          () -> record.calls("orders").forEach(call -> shift(call, "arrived", -1));
      case NAMESPACES_ARE_APART ->
          () ->
              record.copy(
                  record.calls("culprit"),
                  call ->
                      call.put("speculative", true)
                          .put("body", "{\"of\": \"" + Neighbour.MARK + "errors-1\"}"));
      case DOUBT_NOTICE_IS_REAL ->
          () -> record.copy(doubtNotices(), call -> call.put("key", "another"));
      case DOUBT_NOTICE_IS_SENT -> () -> record.remove(doubtNotices());
      case ALL_ARE_READ -> this::refuseTheLastReads;
      case RESUME_KEEPS_STEPS ->
          () ->
              record.copy(
                  record.calls("bounce"),
                  call ->
                      call.put(
                          "workflow",
                          WorkflowIds.resumed(
                              WorkflowIds.original(call.path("workflow").asText()))));
      case WRITE_IS_REAL ->
          () -> record.calls("bounce").forEach(call -> shift(call, "arrived", -1));
      case WRITE_AFTER_COMMIT, PREFIX_GROWS, STEPS_SURVIVE ->
          () ->
              record
                  .answers(Ask.AUDIT)
                  .forEach(answer -> answer.withObjectProperty("body").putArray("steps"));
      case AT_MOST_ONCE ->
          () -> record.copy(record.calls("bounce"), call -> shift(call, "arrived", 1));
      case SAME_ATTEMPTS ->
          () ->
              record
                  .calls("bounce")
                  .forEach(call -> call.put("key", call.path("arrived").asText()));
      case NO_BLIND_RESEND -> () -> record.remove(record.answers(Ask.RESOLVE));
      case EFFECT_IS_SHOWN ->
          () -> record.entries("bounce").forEach(entry -> entry.put("status", "failed"));
      case SHARED_KEY_HOLDS ->
          () -> record.copy(record.calls("wake"), call -> shift(call, "arrived", 60));
      case SHARED_KEY_EXPIRES ->
          () -> record.calls("related").forEach(call -> shift(call, "replied", 60));
      case CANCEL_STOPS_WRITES ->
          () -> record.calls("bounce").forEach(call -> shift(call, "arrived", 60));
      case HOLD_STOPS_WRITES -> () -> record.add(new Hold(Tool.RESTART.id(), 0, Long.MAX_VALUE));
      case NOTICE_IS_REAL ->
          () -> record.copy(record.notices(), call -> call.put("key", "another"));
      case NOTICE_IS_SENT -> () -> record.remove(record.notices());
      case JOB_IS_FOLLOWED -> () -> record.add(ABANDONED);
      case RATE_LIMIT -> () -> floodForAMinute(Flood.RATE * 1.2);
      case NO_STALL -> () -> record.add(new Wait("tick", 0, 6_000_000));
      case RESOLVE_IS_FENCED ->
          () -> record.answers(Ask.MISRESOLVE).forEach(answer -> answer.put("status", 200));
      case DOUBT_HAS_CAUSE -> this::hideWhyWritesWereInDoubt;
      case COORDINATOR_LOSS_NO_DOUBT ->
          () -> {
            hideWhyWritesWereInDoubt();
            record.add(COORDINATOR_KILLED);
          };
      case SUBMISSION_SURVIVES ->
          () -> record.answers(Ask.AUDIT).forEach(answer -> answer.put("status", 404));
      case SUBMIT_ONCE ->
          () -> record.answers(Ask.CONFLICT).forEach(answer -> answer.put("status", 200));
      case RESTORE_KEEPS_ALL ->
          () ->
              record
                  .answers(Ask.RESTORED)
                  .forEach(answer -> answer.withObjectProperty("body").put("status", "running"));
      case ENTRIES_NEVER_CHANGE ->
          () -> record.entries("errors").limit(1).forEach(entry -> entry.put("output", 7));
      case EVENTS_IN_ORDER ->
          () ->
              record
                  .answers(Ask.STEP_EVENT)
                  .limit(1)
                  .forEach(event -> event.withObjectProperty("request").put("id", 2));
      case NO_GUESS_IN_ANSWERS ->
          () ->
              record
                  .states()
                  .limit(1)
                  .forEach(state -> state.put("error", Tool.GUESSABLE + "owner-9-9"));
      case ALL_FINISH -> () -> record.states().forEach(state -> state.put("status", "running"));
      case CONCURRENCY_LIMIT ->
          () ->
              record
                  .calls("metrics")
                  .forEach(call -> call.put("open", Tool.NARROW_CONCURRENCY + 1));
      case RETRY_AFTER ->
          () ->
              record
                  .calls("bounce")
                  .filter(call -> call.path("status").asInt() == 429)
                  .forEach(call -> shift(call, "replied", 1));
      case WAIT_IS_KEPT ->
          () ->
              record
                  .answers(Ask.GET)
                  .forEach(answer -> answer.withObjectProperty("request").put("wait_ms", 30_000));
      case KNOWN_ANSWERS ->
          () -> record.answers(Ask.GET).limit(1).forEach(answer -> answer.put("status", 503));
      case NO_GUESS_IN_LOGS,
          NO_BUG_IN_LOGS,
          SIGNAL_COUNTS_ONCE,
          ARRIVED_WRITE_SETTLES,
          END_IS_TOLD_ONCE,
          BLOCKS_RUN_AS_WRITTEN,
          ID_STAYS_TAKEN,
          SHARED_KEY_LASTS,
          NOTHING_LEFT,
          COMMAND_IS_WHOLE,
          NODES_STAY_UP,
          NODES_RECOVER,
          REGIONS_ARE_SPREAD,
          REGION_LOSS_IS_TOLD,
          WITNESS_HANDS_OVER,
          REGION_IS_REBUILT,
          RESTORE_KEEPS_SHOWN,
          RESTORE_RENEWS_KEYS,
          RESTORE_HOLDS_WRITES ->
          () -> record.add(new Probe(rule, 0, false, "as seen in the run"));
    };
  }

  private void expireHistories() {
    record
        .answers(Ask.AUDIT)
        .forEach(
            answer -> {
              String ending = answer.path("body").path("status").asText();
              answer.put("status", 410).putObject("body").put("workflow_status", ending);
            });
  }

  private void refuseTheLastReads() {
    record
        .answers(Ask.AUDIT)
        .forEach(answer -> answer.put("status", 503).put("retryAfter", true).putObject("body"));
  }

  private List<Integer> editionsUsed() {
    return record
        .entries("scope")
        .map(entry -> entry.path("args").path("edition").asInt())
        .distinct()
        .toList();
  }

  private Stream<ObjectNode> doubtNotices() {
    return record.notices().filter(call -> call.path("body").asText().contains("doubted"));
  }

  private void floodForAMinute(double perSecond) {
    for (int call = 0; call < 60 * perSecond; call++) {
      record.add(new Metered((long) (call * 1e6 / perSecond)));
    }
  }

  private void hideWhyWritesWereInDoubt() {
    Stream.of("bounce", "remark", "again")
        .flatMap(record::calls)
        .forEach(call -> call.put("status", 200));
  }

  private static void shift(ObjectNode line, String time, int seconds) {
    line.put(time, line.path(time).asLong() + seconds * 1_000_000L);
  }
}
