package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;

class RefutedJobTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: owner, tool: owners}
            - {id: search, tool: search, args: {who: "${{ steps.owner.name }}"}}
          """);

  @Test
  void onlyTheWrongJobIsDroppedWhenItsStepsTurnComes() {
    story.submit("w");
    story.guess("w", "search", "{'who': 'alice'}");
    story.guess("w", "search", "{'who': 'bob'}");
    var wrong = story.readsOf("search").getFirst().call().id();
    var right = story.readsOf("search").getLast().call().id();

    story.reply("owner", "{'name': 'bob'}");
    story.pass(1_000);
    assertThat(story.forgotten()).contains(wrong).doesNotContain(right);

    story.reply("search", "{}");
    assertThat(story.readsOf("search")).hasSize(2);
    assertThat(story.status("w")).isEqualTo(Status.COMPLETED);
  }
}
