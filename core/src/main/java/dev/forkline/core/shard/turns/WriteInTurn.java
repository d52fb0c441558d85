package dev.forkline.core.shard.turns;

import dev.forkline.runbook.resolve.OutputCheck;
import org.jspecify.annotations.Nullable;

/** What a client is told of a write that a turn waits for, and what judges a word on it. */
public interface WriteInTurn {
  /** Its step's items that have a call. Null unless that has a {@code for_each}. */
  @Nullable Integer items();

  /** Its step's items, with those that have no call. */
  int rows();

  /** Its place in its step's output. */
  int row();

  OutputCheck outputCheck();

  StepWrite write();
}
