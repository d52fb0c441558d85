package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.recovery.Standing;
import dev.forkline.replication.wire.Message;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The metadata's leases rest on this while its appends are slow. */
class ConfirmedLeadTest extends ClusterStory {
  @BeforeEach
  void found() throws Exception {
    cluster.electionMillis = 2_000;
    cluster.found("a", "b", "c");
  }

  @Test
  void aLeaderIsConfirmedThoughNoEntryIsStored() throws Exception {
    Ledger a = cluster.ledger("a");
    cluster.wires.add(
        (call, delivery) -> {
          if (call.request() instanceof Message.Append append && call.carriesEntries()) {
            var heartbeat = new Message.Append(append.raft().toBuilder().clearEntries().build());
            cluster.wires.send("a", cluster.members(call.to()).getFirst(), heartbeat);
            return new Message.Busy();
          }
          return delivery.deliver();
        });
    var append = cluster.append(a, "waits");

    cluster.await("its confirmation", () -> succeeds(a.log.confirmLead(a.term)));

    assertThat(append).isNotDone();
  }

  @Test
  void notAFollowerNorALeaderInAnotherTerm() throws Exception {
    Ledger a = cluster.ledger("a");

    assertThat(succeeds(cluster.ledger("b").log.confirmLead(a.term))).isFalse();
    assertThat(succeeds(a.log.confirmLead(a.term + 1))).isFalse();
  }

  @Test
  void norOneThatHearsNoMajority() throws Exception {
    cluster.wires.drop(Wires.Call::isProbe);

    assertThat(isConfirmed()).isFalse();
  }

  @Test
  void norOneWhoseFollowersHaveVotedForAnother() throws Exception {
    answer(it -> with(it, true, it.term() + 1));

    assertThat(isConfirmed()).isFalse();
  }

  @Test
  void norOneWhoseFollowersMayHaveForgottenThat() throws Exception {
    answer(it -> with(it, false, it.term()));

    assertThat(isConfirmed()).isFalse();
  }

  private boolean isConfirmed() throws Exception {
    Ledger a = cluster.ledger("a");
    return succeeds(a.log.confirmLead(a.term));
  }

  private void answer(UnaryOperator<Standing> change) {
    cluster.wires.add(
        (_, delivery) -> {
          Message.Reply reply = delivery.deliver();
          return reply instanceof Message.Report(Standing standing)
              ? new Message.Report(change.apply(standing))
              : reply;
        });
  }

  private static Standing with(Standing it, boolean whole, long term) {
    return new Standing(it.id(), it.incarnation(), whole, false, term, it.last(), it.roster());
  }
}
