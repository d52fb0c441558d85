package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Mode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that cannot commit runs ahead, and its successor finds those reads at the worker. */
class SerialAdoptionTest {
  private static FromWorker.HeldRead held(ToWorker.Read read) {
    return new FromWorker.HeldRead(
        read.call().id(), read.version(), false, 10, Story.success("\"old\""), 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterStepKeepsItsReplyOnlyIfTheOneBeforeItDoes(boolean kept) {
    var story = new Story("steps: [{id: one, tool: logs}, {id: two, tool: logs}]");
    story.ask(
        new Request.Submit(
            Story.key("a"), "story", Story.json("{}"), Mode.SERIAL, false, "", null));
    story.replicating = false;
    story.reply("one", "'old'");
    story.pass(10);
    FromWorker.HeldRead one = held(story.readsOf("one").getFirst());
    FromWorker.HeldRead two = held(story.readsOf("two").getFirst());

    if (kept) {
      story.failOver(one, two);
    } else {
      story.failOver(two);
      story.reply("one", "'new'");
    }

    assertThat(story.readsOf("two")).hasSize(kept ? 1 : 2);
  }
}
