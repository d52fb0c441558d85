package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.leader.Leader;
import dev.forkline.core.state.MemoryStore;
import dev.forkline.core.state.Store;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class AskingFirstTest {
  @Test
  void theWorkersAreAskedBeforeTheWorkflowsAreLoadedAndOnlyOnce() {
    Stage stage = new Story("steps: [{id: look, tool: logs}]").stage;
    var node = new NodePorts(stage, stage, stage, new Permits(), stage, _ -> {});
    var atOnce = new ArrayList<Effect>();
    var readAfterwards = new ArrayList<String>();
    var real = new MemoryStore();
    Object watched =
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              if (!atOnce.isEmpty()) {
                readAfterwards.add(method.getName());
              }
              return method.invoke(real, arguments);
            });

    Leader leader =
        Leader.askingFirst(new ShardTerm(0, 1, 2), (Store) watched, node, 0, atOnce::add);

    var question = new Effect.Send(stage.all().getFirst(), new ToWorker.Adopt(0, 2));
    assertThat(atOnce).containsExactly(question);
    assertThat(readAfterwards).contains("live");
    assertThat(leader.on(new Event.TimePassed(), 1)).doesNotContain(question);
  }
}
