package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.Command;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** A change that a node asks the metadata leader for. Each is safe to repeat. */
public sealed interface Proposal {
  record Edit(Command command) implements Proposal {}

  record Remove(String coordinator) implements Proposal {}

  record Readmit(String coordinator) implements Proposal {}

  /** From a group's leader: the members are now those of {@link Assignment#moves} {@code move}. */
  record Arrive(int group, long move) implements Proposal {}

  /** Every node has been seen to read this format. */
  @Since(Formats.SECOND)
  record RaiseFormat(int format) implements Proposal {}
}
