package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineTest {
  /** In serial mode its page would leave at once, and the wait would end 0.5 s early. */
  @Test
  void guessesHoldNoWriteWhoseWorkflowHasADeadline() {
    var story =
        new Story(
            "deadline: 10s\nsteps: [{id: wake, tool: page}, {id: rest, wait: 9500ms}, {id: tell, tool: chat}]");
    story.permits.full = true;
    story.submit("a");
    story.pass(story.permits.patientUntil.getFirst() - story.now());
    story.permits.full = false;
    story.admit();
    story.endWrite(Story.success("{}"));

    story.pass(9_600);

    assertThat(story.writes).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "max_concurrency", "max_rate", "nothing"})
  void norOneThatHoldsWhatAWorkflowWithADeadlineMayNeed(String held) {
    String key = held.equals("key") ? ", idempotency_key: k, idempotency_window: 1h" : "";
    var story = new Story("steps: [{id: wake, tool: page" + key + "}]");
    story.stage.othersDeadlineMillis = 10_000;
    if (held.startsWith("max")) {
      story.stage.redefine("page", held, 1);
    }

    story.submit("a");

    assertThat(story.permits.patientUntil)
        .containsExactly(held.equals("nothing") ? Long.MAX_VALUE : story.now());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "on_error: continue",
        "on_doubt: continue",
        "for_each: [1], on_item_error: continue"
      })
  void aLateLastWriteThatTookNoEffectFailsItsWorkflow(String option) {
    var story =
        new Story(
            "deadline: 3s\non_failure: {tool: chat, args: {late: 1}}\nsteps: [{id: act, tool: page, %s}]"
                .formatted(option));
    story.submit("a");
    story.pass(4000);

    story.endWrite(
        option.contains("doubt")
            ? new Outcome.Unknown("500", 0)
            : new Outcome.Rejected("400", false));

    assertThat(story.status("a")).isEqualTo(Status.FAILED);
    assertThat(story.writtenArgs()).containsExactly("{}", "{'late':1}");
  }

  @Test
  void aBusyNewLeaderReleasesNoWritePastItsDeadline() {
    var story = new Story("deadline: 3s\nsteps: [{id: act, tool: page}]");
    for (int i = 0; i < 10; i++) {
      story.submit("w" + i);
      story.endWrite(new Outcome.NotApplied("429", 1000, true));
    }
    story.passUnnoticed(10_000);
    story.time.nanosPerMove = 50_000_000;

    story.failOver();
    story.pass(1000);

    assertThat(story.writes).hasSize(10);
    assertThat(story.status("w9")).isEqualTo(Status.FAILED);
  }
}
