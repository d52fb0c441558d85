package dev.forkline.api.workflows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MemberViewTest {
  private static final Json SENT = Json.parse("{\"who\":\"ann\"}");

  @Test
  void anEndedWorkflowShowsItsItemsOnlyIfNoStepDoes() {
    assertThat(membersOfEnded(null)).isNull();
    assertThat(membersOfEnded(true)).extracting(MemberView::args).containsExactly(SENT);
  }

  private static @Nullable List<MemberView> membersOfEnded(@Nullable Boolean setAside) {
    var timing = new StepRecord.Timing(0, 0, 0, 0, 1, false);
    var page =
        new StepRecord(
            "wake", StepRecord.Result.COMPLETED, SENT, Json.NULL, null, null, null, false, timing);
    var end =
        new Phase.Ended(
            Status.CANCELLED, null, "", 1, List.of(), List.of(), 0L, null, setAside, null);
    var program = new Program("digest", Json.NULL, Map.of());
    var submission =
        Submission.unlogged(
            new WorkflowKey("default", "a"), "nonce", "r", program, Json.NULL, Mode.SERIAL, 0);
    var progress = new Progress("request", 0, end, List.of(page), null);
    return MemberView.all(
        new Reply.Found(submission, progress, List.of(), false, Reply.Remarks.of(null)), true);
  }
}
