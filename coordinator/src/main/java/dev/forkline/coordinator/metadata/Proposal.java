package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.Command;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.growth.Growth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change that a node asks the metadata leader for. Each is safe to repeat. */
public sealed interface Proposal {
  record Edit(Command command) implements Proposal {}

  /** {@code command} is the id under which the request will be noted, if its sender gave one. */
  record Remove(String coordinator, @Since(Formats.THIRD) @Nullable String command)
      implements Proposal {}

  record Readmit(String coordinator, @Since(Formats.THIRD) @Nullable String command)
      implements Proposal {}

  /** From a group's leader: the members are now those of {@link Assignment#moves} {@code move}. */
  record Arrive(int group, long move) implements Proposal {}

  /** Every node has been seen to read this format. */
  @Since(Formats.SECOND)
  record RaiseFormat(int format) implements Proposal {}

  @Since(Formats.FOURTH)
  record Grow(int shards, String command) implements Proposal {}

  /** It does nothing unless the growth is still as it was {@code before}. */
  @Since(Formats.FOURTH)
  record AdvanceGrowth(Growth before, Growth after) implements Proposal {}

  /** Calls off the order that began with this attempt, unless it has ended. */
  @Since(Formats.FOURTH)
  record AbandonGrowth(long firstAttempt, String why) implements Proposal {}

  /** From a leader that may lack entries. It does nothing if the cluster has reached these eras. */
  @Since(Formats.SIXTH)
  record TreatAsRestored(Eras needed) implements Proposal {}

  /** Sets the placement's policy. What is null stays. */
  @Since(Formats.SIXTH)
  record Place(@Nullable List<String> leadIn, @Nullable Integer replicas, String command)
      implements Proposal {}

  /** Null turns backups to a bucket off. */
  @Since(Formats.SIXTH)
  record ScheduleBackups(@Nullable BackupSchedule schedule, String command) implements Proposal {}

  /**
   * It is refused unless the backups still stand as {@code before}, or already as {@code after}.
   */
  @Since(Formats.SIXTH)
  record AdvanceBackups(BucketBackups before, BucketBackups after) implements Proposal {}
}
