package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A doubt that two steps of a workflow carry on past has one notice, whoever leads. */
class NoticeOnceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterStepWithTheSameKeySendsNoOther(boolean failsOver) {
    String page = "tool: page, idempotency_key: k, idempotency_window: 1h, on_doubt: continue";
    var story =
        new Story(
            "steps: [{id: one, %s}, {id: nap, wait: 1s}, {id: two, %s}]\non_doubt: {tool: chat}"
                .formatted(page, page));
    story.submit("a");
    story.endWrite(GroupStory.UNKNOWN);
    story.endWrite(Story.success("{}"));
    if (failsOver) {
      story.failOver();
    }
    story.pass(5000);

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
    assertThat(story.writes).filteredOn(it -> it.write().isNotice()).hasSize(1);
  }
}
