package dev.forkline.core.shard.reads;

import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.caching.Comparison;
import dev.forkline.core.caching.Finding;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.Context;
import dev.forkline.runbook.Json;

/**
 * Repeats a GET that was just answered in its turn, with a cache buster, for {@link CacheEvidence}.
 * Its attempts are extra calls that no step waits for, and they may outlive their workflow.
 */
record CacheProbe(ReadCall call, WorkflowReads reads, Context context, Comparison comparison) {
  /** No submission has it, so no later leader takes a probe's reply for a step's. */
  private static final String NONCE = "probe";

  /** Starts one, if the evidence has use for it. */
  static void consider(ReadAttempt plain, Json reply, WorkflowReads reads, Context context) {
    ReadCall call = plain.call;
    Comparison comparison =
        context
            .node
            .planner()
            .cacheEvidence()
            .probe(
                call.version().workflow().namespace(),
                call.tool(),
                plain.ownBuster(),
                call.version().args(),
                reply,
                plain.tookMillis,
                context.now());
    if (comparison != null) {
      new CacheProbe(call, reads, context, comparison).send();
    }
  }

  Version version() {
    Version real = call.version();
    return new Version(
        real.workflow(), NONCE, real.step(), real.round(), real.tool(), real.args(), real.after());
  }

  private void send() {
    boolean mayLeave =
        reads.mayProbe(call.version())
            && !call.isBarred()
            && !call.isPaused(/* confirmed= */ false);
    CallGate.Permit permit =
        mayLeave
            ? context.node.gate().extra(call.target(), CallGate.Bid.EARLY, context.now())
            : null;
    if (permit == null || !call.sendProbe(this, permit)) {
      context.node.planner().cacheEvidence().ended(comparison, null);
    }
  }

  void onEnded(ReadAttempt attempt, Outcome outcome) {
    reads.forget(attempt);
    Finding finding = comparison.after(outcome, attempt.tookMillis, context.now());
    if (finding == null) {
      send();
    } else {
      context.node.planner().cacheEvidence().ended(comparison, finding);
    }
  }
}
