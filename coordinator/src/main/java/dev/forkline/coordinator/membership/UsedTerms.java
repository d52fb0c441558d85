package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.transport.Peer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;

/**
 * Has a leader skip the terms that this node has seen its group use, or has been told of by a
 * worker, which may outlive every coordinator. A group that resumes from old disks has forgotten
 * them, and the keys and limits here would take it for deposed. A leader that really is deposed
 * only learns of it sooner.
 */
public final class UsedTerms {
  /** The addressee has claimed {@code term}, and another leader {@code through}. */
  @Since(Formats.THIRD)
  record TermsUsed(int group, long term, long through) {}

  private record Claim(String leader, String incarnation, long term) {}

  private static final PeerTopic<TermsUsed> USED = new PeerTopic<>("terms-used", TermsUsed.class);

  private final Peers peers;
  private final IntToLongFunction knownTerm;
  private final Map<Integer, Claim> highest = new ConcurrentHashMap<>();

  UsedTerms(Peers peers, Host host, IntToLongFunction knownTerm) {
    this.peers = peers;
    this.knownTerm = knownTerm;
    peers.listen(
        USED,
        (_, used) -> {
          Log log = host.log(used.group());
          if (log != null) {
            log.skipTerms(used.term(), used.through());
          }
        });
  }

  /** {@code knownTerm} is the newest that the limits here know of a group, or 0. */
  public static void watch(Mesh mesh, Host host, IntToLongFunction knownTerm) {
    mesh.watchClaims(new UsedTerms(mesh, host, knownTerm)::heard);
  }

  /** No lead outlasts its process, so a term that two of them claim has been used twice. */
  void heard(Peer process, Map<Integer, Long> leads) {
    leads.forEach(
        (group, term) -> {
          var claim = new Claim(process.id(), process.incarnation(), term);
          Claim first = highest.merge(group, claim, (old, _) -> term > old.term() ? claim : old);
          long through = Math.max(first.term(), knownTerm.applyAsLong(group));
          if (through > term || !first.equals(claim)) {
            peers.send(process.id(), USED, new TermsUsed(group, term, through));
          }
        });
  }
}
