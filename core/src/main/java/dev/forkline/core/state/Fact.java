package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.codec.Slice;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;

/** Something that a leader has decided. Replicas store facts without judging them. */
public sealed interface Fact {
  /** A program that a later submission names. */
  record ProgramLogged(Program program) implements Fact {}

  /** A new workflow. It replaces all that is left of an expired one with the same id. */
  record Started(Submission submission) implements Fact {}

  /** The step at {@code index}. The same batch holds the progress that counts it. */
  record StepCommitted(WorkflowKey key, int index, StepRecord step) implements Fact {}

  /** A {@link StepCommitted} whose step is encoded, so that replicas store it as it is. */
  @Since(Formats.SECOND)
  record StepEncoded(WorkflowKey key, int index, Slice step) implements Fact {}

  /** The text of a stand-in that an earlier fact of the same batch holds. */
  @Since(Formats.SECOND)
  record ValueLogged(WorkflowKey key, long id, Json value) implements Fact {}

  /** A workflow's new progress. Its runbook and start are repeated for the store's indexes. */
  record Advanced(WorkflowKey key, String runbook, long startedAt, Progress progress)
      implements Fact {}

  /**
   * A workflow's finished items are now its first {@code kept}, and then these. The same batch
   * holds its progress, without any. {@link Batch#withItems} puts the two together.
   */
  @Since(Formats.SECOND)
  record ItemsChanged(WorkflowKey key, int step, int kept, List<StepRecord> added)
      implements Fact {}

  /** A write's new state. */
  record WriteChanged(Write write) implements Fact {}

  /** The new state of a write that an earlier {@link WriteChanged} has stored. */
  @Since(Formats.SECOND)
  record WriteMoved(WriteId id, Write.State state) implements Fact {}

  /** A write that nothing needs any more. It may never have been stored. */
  record WriteForgotten(WriteId id) implements Fact {}

  /** More for a history, unless that has gone or is of another workflow with the same id. */
  @Since(Formats.FOURTH)
  record PostscriptsAdded(WorkflowKey key, String nonce, List<Postscript> added) implements Fact {}

  /** A shared key's new state. */
  record KeyChanged(SharedKey key) implements Fact {}

  /** A shared key whose holder did not apply its write. */
  record KeyFreed(KeyId id) implements Fact {}

  /** No shard has a key that release 0.1 has spelt, and none will. */
  @Since(Formats.FOURTH)
  record OlderKeysEnded() implements Fact {}

  /** Only in logs of release 0.2. It says nothing any more. */
  @Since(Formats.THIRD)
  record OldClaimsEnded() implements Fact {}

  /** What is now known of an alert's latest firing. */
  @Since(Formats.SECOND)
  record FiringChanged(Firing firing) implements Fact {}

  /** What the shard's leaders can have open at limited tools. It replaces the last such fact. */
  record Allowed(List<Allowance> allowances) implements Fact {}

  /**
   * When each of a tool's token buckets will be full again. It replaces the tool's last such fact,
   * and one without buckets leaves nothing stored.
   */
  @Since(Formats.THIRD)
  record Refills(String namespace, String tool, Map<String, Long> fullAt) implements Fact {}

  /** This shard resumes no more workflows that could make a key of release 0.1. */
  @Since(Formats.FOURTH)
  record OlderResumesEnded() implements Fact {}

  /** What the shard now answers for. */
  @Since(Formats.FOURTH)
  record RemitChanged(Remit remit) implements Fact {}

  /** All that was stored is gone. It is the first of its batch. */
  @Since(Formats.FOURTH)
  record Emptied() implements Fact {}

  /** A live workflow goes without a trace, since it is another shard's. */
  @Since(Formats.FOURTH)
  record WorkflowLeft(WorkflowKey key) implements Fact {}

  /** The id of a workflow that ended in another shard, which has dropped its history. */
  @Since(Formats.FOURTH)
  record IdKept(WorkflowKey key, String runbook, long startedAt, Progress end) implements Fact {}

  /** A program from another shard or the catalog, in use at that time. It drops no others. */
  @Since(Formats.FOURTH)
  record ProgramKept(Program program, long at) implements Fact {}

  /** Like {@link PostscriptsAdded}, but these replace those that are stored. */
  @Since(Formats.FOURTH)
  record PostscriptsKept(WorkflowKey key, String nonce, List<Postscript> all) implements Fact {}

  /** A workflow has joined a lock's line, or has come to hold the lock. */
  @Since(Formats.SIXTH)
  record LockChanged(LockTicket ticket) implements Fact {}

  /** A workflow neither holds a lock nor waits for it. It may never have been stored. */
  @Since(Formats.SIXTH)
  record LockLeft(LockBid bid) implements Fact {}

  /** An entry of the audit trail. It stays in this shard, wherever its workflow goes. */
  @Since(Formats.SIXTH)
  record Acted(Act act) implements Fact {}
}
