package dev.forkline.coordinator.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.NamespaceQuota;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A proposal's first try lies in a link that drops packets, while its second takes a detour. */
class LateProposalsTest {
  @AutoClose private final Trio trio = new Trio();
  private final List<Proposal> served = new ArrayList<>();
  private CatalogState catalog = CatalogState.initial();

  LateProposalsTest() throws IOException {
    trio.mesh("b").answer(MetadataReplica.PROPOSE, proposal -> completedFuture(serve(proposal)));
    trio.mesh("b").claim(Topology.METADATA, 1);
    trio.deliver();
  }

  @Test
  void oneThatChangedNothingDoesNotUndoALaterChange() {
    var strict = new NamespaceQuota(1, null);
    assertThat(acrossACut(quota(NamespaceQuota.NONE))).isCompleted().isNotCompletedExceptionally();
    serve(quota(strict));

    trio.mendAllAndCatchUp();

    assertThat(catalog.namespaces())
        .extractingByKey(Namespace.DEFAULT)
        .extracting(Namespace::quota)
        .isEqualTo(strict);
  }

  @Test
  void oneThatHasNoIdIsServedOnce() {
    assertThat(acrossACut(new Proposal.Remove("c", null))).isCompleted();

    trio.mendAllAndCatchUp();

    assertThat(served).containsExactly(new Proposal.Remove("c", null));
  }

  @Test
  void aRefusalIsNotPassedOnWhileTheFirstTryMayYetSucceed() {
    var early = Command.of(Token.ROOT, 0, new Change.DeleteTool(Namespace.DEFAULT, "page"));

    assertThat(acrossACut(new Proposal.Edit(early))).isCompletedExceptionally();
    assertThat(trio.await(Proposer.propose(trio.mesh("a"), new Proposal.Edit(early))).join())
        .isInstanceOf(Verdict.Refused.class);
  }

  private CompletableFuture<Verdict> acrossACut(Proposal proposal) {
    trio.cut("a", "b");
    CompletableFuture<Verdict> verdict = Proposer.propose(trio.mesh("a"), proposal);
    trio.pulse(50);
    return trio.await(verdict);
  }

  private static Proposal quota(NamespaceQuota quota) {
    return new Proposal.Edit(
        Command.of(Token.ROOT, 0, new Change.SetQuota(Namespace.DEFAULT, quota)));
  }

  private Verdict serve(Proposal proposal) {
    served.add(proposal);
    if (!(proposal instanceof Proposal.Edit(var command))) {
      return new Verdict.Accepted(0, false);
    }
    CatalogState.Applied applied = catalog.apply(command);
    catalog = applied.state();
    return applied.verdict();
  }
}
