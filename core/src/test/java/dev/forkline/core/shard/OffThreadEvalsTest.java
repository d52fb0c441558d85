package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.state.MemoryStore;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class OffThreadEvalsTest {
  @Test
  void aStackOverflowOnASideThreadIsThrownOnTheLeadersTurn() {
    var stage = new Story("steps: [{id: look, tool: logs}]").stage;
    var time = new StoryTime();
    time.ration = -1;
    var posted = new ArrayDeque<Event>();
    var node = new NodePorts(stage, stage, stage, new Permits(), stage, time, posted::add);
    var context = new Context(new ShardTerm(0, 1, 1, 0), new MemoryStore(), node, 0);
    var offThreadEvals =
        new OffThreadEvals(context, new ArgsPortions(context), "default", () -> {});
    var overflow = new StackOverflowError();
    Supplier<String> work =
        () -> {
          throw overflow;
        };
    assertThat(offThreadEvals.get(0, "deep", String.class, work)).isNull();

    time.jobs.remove().run();
    context.ranAside(((Event.RanAside) posted.remove()).ticket());

    assertThatThrownBy(() -> offThreadEvals.get(0, "deep", String.class, work)).hasCause(overflow);
  }
}
