package dev.forkline.core.shard;

import dev.forkline.core.protocol.CopyMessage;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.worker.Uplink;

/** Something that happened to a leader. */
public sealed interface Event {
  /** A client asked. {@code id} is the shell's, and comes back in the one answer. */
  record Asked(long id, Request request) implements Event {}

  /** A client has stopped waiting for its answer, and may get none. */
  record Abandoned(long id, WorkflowKey workflow) implements Event {}

  /** The batch in flight is committed, and the store holds it. */
  record Committed() implements Event {}

  /** {@code Leader.nextWakeAt} has come. */
  record TimePassed() implements Event {}

  /** A worker sent a message. */
  record Reported(WorkerId worker, FromWorker message) implements Event {}

  /** A worker told the digest of a write with a secret in its bytes. */
  record Digested(WorkerId worker, Uplink.Fingerprint fingerprint) implements Event {}

  /** A shard's leader, maybe this one, sent a message. */
  record Told(KeyMessage message) implements Event {}

  /** Another shard's leader has asked or answered about the copies of a read. */
  record Consulted(CopyMessage message) implements Event {}

  /** A worker has connected, or is heard from again. */
  record WorkerJoined(WorkerId worker) implements Event {}

  /** A worker's link broke or fell silent. The worker may still be running. */
  record WorkerLost(WorkerId worker) implements Event {}

  /** A job that the leader put aside has been run. */
  record RanAside(long ticket) implements Event {}

  /** One of the leader's searches for a shared call has news. */
  record SharingChanged(long search) implements Event {}

  /** The node's guard has asked for something of this shard's log. */
  record GuardAsked() implements Event {}

  /** The gate has granted a permit that was queued, or a step has got the room it waited for. */
  record Admitted(long ticket) implements Event {}
}
