package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.NamesFormat;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the metadata log, which is also how a node's copy is brought up to date. */
sealed interface Update {
  /** The founding or, for a copy that is far behind, the present. */
  record Whole(Metadata metadata) implements Update {}

  record Reshaped(Topology topology) implements Update {}

  record Edited(Command command) implements Update {}

  /**
   * @param third is part of the third format, and says nothing more than the number
   */
  @Since(Formats.SECOND)
  record FormatRaised(@NamesFormat int format, @Since(Formats.THIRD) @Nullable Boolean third)
      implements Update {
    static FormatRaised to(int format) {
      return new FormatRaised(format, true);
    }
  }

  /** The time that a restored cluster's coordinators first agreed on. */
  @Since(Formats.THIRD)
  record RestoreDated(long at) implements Update {}

  /** A group goes on without a majority's data. No other restore has this {@code id}. */
  @Since(Formats.SIXTH)
  record TreatedAsRestored(Eras eras, String id, long at) implements Update {}

  @Since(Formats.SIXTH)
  record BackupsChanged(BucketBackups backups) implements Update {}

  /** Encoded updates that share one round of the log. Each makes a version of its own. */
  @Since(Formats.SECOND)
  record Several(List<byte[]> updates) implements Update {}
}
