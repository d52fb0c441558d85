package dev.forkline.replication.host;

import dev.forkline.replication.Member;
import dev.forkline.replication.Witnesses;
import dev.forkline.replication.recovery.RecoveryPoll;
import dev.forkline.replication.wire.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes say that a group of two may have taken in since. Its own logs cannot show that: a
 * disk may be old, and a member that was written off has never heard of it.
 *
 * @param ahead those with a later log, which names other members
 * @param waitingFor null if all have answered
 */
record Bystanders(List<Member> ahead, @Nullable String waitingFor) {
  static Bystanders of(RecoveryPoll poll, GroupCalls peers, Witnesses witnesses)
      throws InterruptedException {
    return switch (witnesses.afterALoss(peers.group())) {
      case Witnesses.Ask(var nodes) -> ask(nodes, poll, peers);
      case Witnesses.Unknown(var waitingFor) -> new Bystanders(List.of(), waitingFor);
      case Witnesses.Grown() -> new Bystanders(List.of(), "its other members");
    };
  }

  private static Bystanders ask(List<Member> nodes, RecoveryPoll poll, GroupCalls peers)
      throws InterruptedException {
    var probe = new Message.Probe(poll.answers().getFirst(), false);
    var ahead = new ArrayList<Member>();
    String waitingFor = null;
    for (Member node : nodes.stream().filter(it -> !poll.roster().includes(it.id())).toList()) {
      List<Message.Reply> reply = peers.callAll(List.of(node), probe);
      if (reply.isEmpty()) {
        waitingFor = "an answer from " + node.id();
      } else if (reply.getFirst() instanceof Message.Reporting other
          && poll.isOutdatedBy(other.standing())) {
        ahead.add(node);
      }
    }
    return new Bystanders(ahead, waitingFor);
  }
}
