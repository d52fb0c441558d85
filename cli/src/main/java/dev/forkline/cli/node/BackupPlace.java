package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Terminal;
import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.backup.BackupInBucket;
import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.coordinator.bucket.BackupId;
import dev.forkline.coordinator.bucket.BucketAddress;
import dev.forkline.coordinator.bucket.Repository;
import dev.forkline.coordinator.bucket.S3Bucket;
import dev.forkline.coordinator.bucket.StoredBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a person names to restore from: a file, or a prefix in a bucket. */
public sealed interface BackupPlace {
  static BackupPlace of(String text) throws IOException {
    if (text.startsWith(BucketAddress.SCHEME)) {
      try {
        return new InBucket(BucketAddress.parse(text));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(text + " " + e.getMessage() + ".", e);
      }
    }
    if (!Files.isRegularFile(Path.of(text))) {
      throw new IOException(text + " is not a file.");
    }
    return new InFile(Path.of(text));
  }

  /** Says which it has taken, if there was a choice. */
  BackupSource newest(@Nullable OffsetDateTime upTo, Terminal terminal) throws IOException;

  /** The one that a plan names. Null is a file. */
  BackupSource named(@Nullable BackupId id, Terminal terminal) throws IOException;

  String onAnotherMachine();

  record InFile(Path file) implements BackupPlace {
    @Override
    public BackupSource newest(@Nullable OffsetDateTime upTo, Terminal terminal) {
      if (upTo != null) {
        throw terminal.misuse("--before chooses among a bucket's backups, and a file is just one.");
      }
      return new BackupFile(file);
    }

    @Override
    public BackupSource named(@Nullable BackupId id, Terminal terminal) {
      if (id != null) {
        throw terminal.misuse("The plan's backup is in a bucket. Name that, and no file.");
      }
      return new BackupFile(file);
    }

    @Override
    public String onAnotherMachine() {
      return String.valueOf(file.getFileName());
    }
  }

  record InBucket(BucketAddress address) implements BackupPlace {
    @Override
    public BackupSource newest(@Nullable OffsetDateTime upTo, Terminal terminal)
        throws IOException {
      Predicate<BackupId> wanted = id -> upTo == null || id.at() <= upTo.toInstant().toEpochMilli();
      return announce(StoredBackup.newest(repository(), wanted), terminal);
    }

    @Override
    public BackupSource named(@Nullable BackupId id, Terminal terminal) throws IOException {
      if (id == null) {
        throw terminal.misuse("The plan's backup is a file. Name that, and no bucket.");
      }
      return announce(StoredBackup.named(repository(), id), terminal);
    }

    private Repository repository() throws IOException {
      return Repository.in(new S3Bucket(address, null));
    }

    private static BackupSource announce(StoredBackup stored, Terminal terminal) {
      for (BackupId lacking : stored.passedOver()) {
        terminal.line("Backup " + lacking.name() + " is not whole, and is passed over.");
      }
      if (!stored.passedOver().isEmpty()) {
        terminal.line("So this restores an OLDER backup, the newest that is whole.");
      }
      terminal.line(
          "Restoring %s, which holds all that was shown before %s."
              .formatted(stored, Instant.ofEpochMilli(stored.index().id().at())));
      return new BackupInBucket(stored);
    }

    @Override
    public String onAnotherMachine() {
      return address.toString();
    }
  }
}
