package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Race;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a worker does before a write with a secret in its bytes. The secret stands for its digest.
 */
final class SecretWrites {
  private final Cluster cluster;
  private final Worker worker;
  private final Map<CallId, String> digests = new HashMap<>();
  private final Map<CallId, Runnable> awaitingGoAhead = new HashMap<>();

  SecretWrites(Cluster cluster, Worker worker) {
    this.cluster = cluster;
    this.worker = worker;
  }

  /** Runs one of the two. */
  void clear(
      ToolCall call, CallId original, long deadline, Runnable send, Consumer<Outcome> unsent) {
    String own = Toolbox.secretAt(worker.id);
    if (original.equals(call.id())) {
      digests.put(original, own);
      awaitingGoAhead.put(original, send);
      announce(original, own);
      worker.after(deadline - worker.clock() + 1, () -> giveUp(original, unsent));
    } else if (!digests.containsKey(original)) {
      unsent.accept(new Outcome.NotApplied("its worker cannot compare it", 0, false));
    } else if (!own.equals(digests.get(original))) {
      unsent.accept(new Outcome.Rejected("a secret in its request has changed", false));
    } else {
      announce(original, own);
      send.run();
    }
  }

  void heed(Downlink advice) {
    if (advice instanceof Downlink.Compare(Uplink.Fingerprint(var original, var digest))) {
      cluster.world.reachedIf(digests.put(original, digest) == null, Race.RESEND_IS_COMPARED);
    } else if (advice instanceof Downlink.GoAhead(var original)) {
      Runnable send = awaitingGoAhead.remove(original);
      if (send != null) {
        send.run();
      }
    }
  }

  private void giveUp(CallId original, Consumer<Outcome> unsent) {
    if (awaitingGoAhead.remove(original) != null) {
      cluster.world.reachedIf(true, Race.GO_AHEAD_NEVER_COMES);
      unsent.accept(new Outcome.NotSent());
    }
  }

  private void announce(CallId original, String digest) {
    var told = new Uplink.Fingerprint(original, digest);
    for (Coordinator node : cluster.coordinators) {
      cluster.network.send(
          worker,
          node,
          () ->
              node.withTerms(
                  seat -> seat.mayHold(original), term -> term.onDigest(worker.id, told)));
    }
  }
}
