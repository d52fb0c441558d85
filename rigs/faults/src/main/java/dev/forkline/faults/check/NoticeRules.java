package dev.forkline.faults.check;

import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A failure or a doubt sends its notice. The notice's tool deduplicates, so no fault excuses losing
 * it.
 */
record NoticeRules(History history, SerialRun run) {
  void check() {
    history.fullest().filter(Exchange::showsEnd).ifPresent(this::checkEnd);
  }

  private void checkEnd(Exchange end) {
    checkDoubts();
    List<Call> notices = notices().filter(call -> !call.args().has("doubted")).toList();
    boolean failed = end.workflowStatus().equals("failed");
    if (failed) {
      history.check(Rule.NOTICE_IS_SENT, !notices.isEmpty(), "sent no notice of", end);
    }
    Turn last = run.turns().getLast();
    for (Call notice : notices) {
      history.check(
          Rule.NOTICE_IS_REAL,
          failed
              && notice.args().path("step").asText().equals(last.step().id())
              && notice.arrived() >= last.came()
              && notice.key().equals(notices.getFirst().key()),
          notices,
          "for",
          end);
    }
  }

  private void checkDoubts() {
    var byStep =
        notices()
            .filter(call -> call.args().has("doubted"))
            .collect(Collectors.groupingBy(call -> call.args().path("doubted").asText()));
    byStep.forEach(this::checkDoubtNotices);
    for (Turn turn : run.own()) {
      String step = turn.step().id();
      boolean doubted =
          turn.is("in_doubt")
              || history.states().stream()
                  .anyMatch(
                      state -> state.body().path("in_doubt").path("step").asText().equals(step));
      // A notice is a write, and so a cancel stops it.
      if (doubted
          && history.runbook().tellsDoubts()
          && history.asked(Ask.CANCEL).stream().noneMatch(Exchange::mayHaveActed)) {
        history.check(
            Rule.DOUBT_NOTICE_IS_SENT,
            byStep.containsKey(step),
            "sent no notice of its doubt at",
            turn);
      }
    }
  }

  // A doubt that a late reply settles may never be shown, so the notice is held against the turn.
  private void checkDoubtNotices(String step, List<Call> notices) {
    boolean due =
        run.turnOf(step)
            .filter(
                turn ->
                    turn.step() instanceof ToolStep write
                        && write.tool().writes()
                        && notices.getFirst().arrived() >= turn.came())
            .isPresent();
    long resends =
        history.asked(Ask.RESOLVE).stream()
            .filter(
                resolve ->
                    resolve.mayHaveActed()
                        && resolve.request().path("step").asText().equals(step)
                        && resolve.request().path("outcome").asText().equals("not_applied"))
            .count();
    long mostDoubts = 1 + resends;
    history.check(
        Rule.DOUBT_NOTICE_IS_REAL,
        due && notices.stream().map(Call::key).distinct().count() <= mostDoubts,
        notices);
  }

  private Stream<Call> notices() {
    return history.calls().stream().filter(call -> call.tool().equals(Tool.NOTICE.id()));
  }
}
