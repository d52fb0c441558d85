package dev.forkline.coordinator.bucket;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The object that makes a backup, and so is written last. */
@Since(Formats.SIXTH)
public record BackupIndex(BackupId id, List<GroupCopy> groups) {

  /**
   * @param bytes of its files
   * @param uploadedBytes what the bucket lacked
   */
  public record GroupCopy(int group, Chunk recipe, long bytes, long uploadedBytes) {}

  @Nullable Chunk recipeOf(int group) {
    return groups.stream()
        .filter(it -> it.group() == group)
        .findAny()
        .map(GroupCopy::recipe)
        .orElse(null);
  }

  public long bytes() {
    return groups.stream().mapToLong(GroupCopy::bytes).sum();
  }

  public long uploadedBytes() {
    return groups.stream().mapToLong(GroupCopy::uploadedBytes).sum();
  }
}
