package dev.forkline.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A bucket takes more backups to read back than it keeps, and a chunk changes meanwhile. */
class UnreadDamageTest {
  /** Reading this back uses up the share of four backups. */
  private static final int LARGE = 512 << 10;

  private static final int VICTIM = 5_000;
  private static final int KEEP = 2;
  private static final long EVERY_MILLIS = 1_000;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final MemoryBucket bucket = new MemoryBucket();
  private final Repository repository = new Repository(bucket, "mine");
  private final Cleaner cleaner = new Cleaner();
  private @Nullable BackupId last;

  @Test
  @KnownBug("MB3")
  void aWholeBackupStays() throws IOException {
    var files = new TestFiles(directory);
    backUp(files.add(bytes(LARGE)));
    backUp(files.add(bytes(VICTIM)));
    bucket.objects.values().stream().filter(it -> it.length == VICTIM).forEach(it -> it[99] ^= 1);

    backUp(files);

    assertThatCode(() -> StoredBackup.newest(repository, _ -> true)).doesNotThrowAnyException();
  }

  private void backUp(TestFiles files) throws IOException {
    BackupIndex made = files.upload(NextBackup.after(last, repository), 2, repository);
    repository.publish(made);
    last = made.id();
    cleaner.after(made, KEEP, EVERY_MILLIS, repository);
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
