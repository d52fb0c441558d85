package dev.forkline.coordinator.metadata;

import static dev.forkline.coordinator.peers.Listener.contact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Listener;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.placement.Topology;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A change of members reaches the leader after another try of its request has been answered. */
class LateMemberChangesTest {
  @AutoClose private final Listener peers = new Listener();
  private Metadata state =
      Metadata.founding(
          Topology.found("test", 1, 1, List.of(contact("a", "a"), contact("b", "b"))),
          CatalogState.initial());

  LateMemberChangesTest() throws IOException {}

  @Test
  void aRemovalThatWasRefusedIsNotMade() {
    note(Command.refusalOf("late"));

    assertThat(decide(new Proposal.Remove("b", "late")))
        .isEqualTo(new Decision(null, Verdict.Refused.before()));
    assertThat(decide(new Proposal.Remove("b", "new")).update()).isNotNull();
  }

  @Test
  void aReadmissionThatWasMadeDoesNotUndoALaterRemoval() {
    note("late");
    state = Metadata.apply(state, new Update.Reshaped(state.topology().removing("b")));

    Decision late = decide(new Proposal.Readmit("b", "late"));

    assertThat(late.update()).isNull();
    assertThat(late.verdict()).isInstanceOf(Verdict.Accepted.class);
    assertThat(decide(new Proposal.Readmit("b", "new")).update()).isNotNull();
  }

  private Decision decide(Proposal proposal) {
    return Decision.on(
        proposal, state, new Seeds(peers.mesh, List.of()), new ClusterClock(0, () -> 0));
  }

  private void note(String id) {
    var note = new Command(id, Token.ROOT, 0, new Change.Note(null, "noted"));
    state = Metadata.apply(state, new Update.Edited(note));
  }
}
