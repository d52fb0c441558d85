package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.ToWorker;
import org.junit.jupiter.api.Test;

/** A job becomes unwanted while its worker has no link, so the order to drop it is lost. */
class UnwantedJobTest {
  private final Story story =
      new Story(
          """
          steps:
            - {id: owner, tool: owners}
            - {id: search, tool: search, args: {who: "${{ steps.owner.name }}"}}
          """);

  private ToWorker.Read refuteAGuessUnheard() {
    story.submit("w");
    story.guess("w", "search", "{'who': 'alice'}");
    ToWorker.Read wrong = story.readsOf("search").getFirst();
    story.reply("owner", "{'name': 'bob'}");
    story.on(new Event.WorkerLost(Story.WORKER));
    story.pass(1_000);
    assertThat(story.forgotten()).contains(wrong.call().id());
    story.otherOrders.clear();
    return wrong;
  }

  private void rejoin() {
    story.on(new Event.WorkerJoined(Story.WORKER));
    story.pass(1_000);
  }

  @Test
  void itsWorkerIsToldAgainWhenItRejoins() {
    ToWorker.Read wrong = refuteAGuessUnheard();

    rejoin();

    assertThat(story.forgotten()).containsExactly(wrong.call().id());
  }

  @Test
  void nothingIsRepeatedOnceItHasEnded() {
    story.end(refuteAGuessUnheard(), Story.success("{}"));
    story.pass(1_000);
    story.otherOrders.clear();

    rejoin();

    assertThat(story.forgotten()).isEmpty();
  }
}
