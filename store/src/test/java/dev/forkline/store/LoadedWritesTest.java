package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadedWritesTest extends StoreFixture {
  @Test
  void theyShareTheirToolsDefinition() throws Exception {
    var due = new Write.Stage.Due(0, "");
    var state =
        new Write.State(
            due, 1, List.of(), true, true, true, true, 0, 0, null, 1, null, null, null, null, null,
            null, null, null);
    for (int item = 0; item < 2; item++) {
      var id = new WriteId(Facts.of("a", 1).key(), "n1", "page", item);
      Json tool = Json.parse("{}");
      var order = new Write.Order(id, "triage", tool, Json.NULL, "key", null, null, 1, null, null);
      store.apply(new Batch(List.of(new Fact.WriteChanged(new Write(order, state)))));
    }
    store.restore(snapshot("snapshot"));

    List<Write> loaded = store.writes();

    assertThat(loaded.get(0).order().tool()).isSameAs(loaded.get(1).order().tool());
  }
}
