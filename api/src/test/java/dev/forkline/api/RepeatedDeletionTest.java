package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Verdict;
import org.junit.jupiter.api.Test;

class RepeatedDeletionTest {
  @Test
  void aNodeThatHasNotHeardOfADeletionMayBeginItAgain() {
    Client team = Rig.shared().namespace();
    String name = team.base().substring(team.base().lastIndexOf('/') + 1);
    team.delete("").expect(204);
    Coordinator node = Rig.shared().coordinator();

    // What a node proposes whose copy of the catalog still has the namespace.
    var closing = Command.of("root", node.now(), new Change.CloseNamespace(name));

    assertThat(node.change(closing).join()).isInstanceOf(Verdict.Accepted.class);
  }
}
