package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import java.util.List;

/** A failure sends its notice. The notice's tool deduplicates, so no fault excuses losing it. */
record NoticeRules(History history, SerialRun run) {
  void check() {
    history.fullest().filter(Exchange::showsEnd).ifPresent(this::checkEnd);
  }

  private void checkEnd(Exchange end) {
    List<Call> notices =
        history.calls().stream().filter(call -> call.tool().equals(Tool.NOTICE.id())).toList();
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
}
