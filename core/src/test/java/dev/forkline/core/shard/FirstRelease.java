package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;

/** Puts into a story's store what release 0.1 would have left there. */
final class FirstRelease {
  private FirstRelease() {}

  static KeyId key(String text) {
    return new KeyId("default", "page", Digests.of(text));
  }

  /** The workflow "old" has just paged under this key, for a minute. */
  static void paged(Story story, String text, String args) {
    var receipt =
        new SharedKey.Receipt(Story.json(args), Story.json("{}"), null, null, story.now());
    var holder = new WriteId(Story.key("old"), "n", "wake", 0);
    story.log(new Fact.KeyChanged(new SharedKey(key(text), holder, 60_000, receipt)));
  }

  /** Only for a workflow with no committed step. A new leader then takes over. */
  static void began(Story story, String id) {
    Submission now = requireNonNull(story.store().submission(Story.key(id)));
    story.log(new Fact.Started(now.withRules(null)));
    story.failOver();
  }

  /** Its open keys had no dialect, and its writes no time but that of the first attempt. */
  static void leftItsWrites(Story story) {
    for (SharedKey key : story.store().openKeys()) {
      story.log(
          new Fact.KeyChanged(new SharedKey(key.id(), key.holder(), key.windowMillis(), null)));
    }
    for (Write write : story.store().writes()) {
      leftWrite(story, write, write.state().firstAt());
    }
  }

  static void leftWrite(Story story, Write write, long firstAt) {
    Write.Order order = write.order();
    Write.State now = write.state();
    var sent =
        new Write.Order(
            order.id(),
            order.runbook(),
            order.tool(),
            order.args(),
            order.idempotencyKey(),
            order.sharedKey(),
            order.traceParent(),
            order.workflowStartedAt(),
            order.priority(),
            null);
    var then =
        new Write.State(
            now.stage(),
            now.attempts(),
            now.senders(),
            now.maybeApplied(),
            now.doubted(),
            now.halted(),
            now.detached(),
            firstAt,
            now.retryUntil(),
            now.resolved(),
            now.revision(),
            now.clearedFor(),
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    story.log(new Fact.WriteChanged(new Write(sent, then)));
  }
}
