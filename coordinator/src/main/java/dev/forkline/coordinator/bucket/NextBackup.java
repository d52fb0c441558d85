package dev.forkline.coordinator.bucket;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The place of a backup that is about to be made.
 *
 * @param base the only backup whose chunks it may name; null if there is none
 */
public record NextBackup(long number, @Nullable BackupIndex base) {

  /**
   * @param last the latest that the cluster has accepted. If the bucket has gone on since, as when
   *     the cluster returns to a prefix, a cleaner may have had a later one, so nothing is reused.
   */
  public static NextBackup after(@Nullable BackupId last, Repository repository)
      throws IOException {
    List<BackupId> present = repository.backups();
    long highest = present.isEmpty() ? 0 : present.getLast().number();
    BackupIndex base = last == null || highest > last.number() + 1 ? null : repository.index(last);
    return base != null
        ? new NextBackup(base.id().number() + 1, base)
        : new NextBackup(Math.max(highest, last == null ? 0 : last.number()) + 1, null);
  }

  public @Nullable Chunk baseRecipeOf(int group) {
    return base == null ? null : base.recipeOf(group);
  }

  /** {@code tag} is drawn at random, and above 0. */
  public BackupId id(long at, int tag) {
    return new BackupId(number, at, tag, base == null ? BackupId.NO_BASE : base.id().tag());
  }
}
