package dev.forkline.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.codec.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that change or go missing in the bucket, after they were confirmed. */
class DamageTest {
  private static final int KIB = 1 << 10;

  /** The length of the chunk that is harmed. */
  private static final int VICTIM = 5 * KIB;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final List<String> read = new CopyOnWriteArrayList<>();
  private Predicate<String> fails = _ -> false;
  private final MemoryBucket bucket =
      new MemoryBucket() {
        @Override
        public byte @Nullable [] get(String key) throws IOException {
          read.add(key);
          if (fails.test(key)) {
            throw new IOException("500");
          }
          return super.get(key);
        }
      };
  private final Repository repository = new Repository(bucket, "mine");
  private Cleaner cleaner = new Cleaner();
  private long everyMillis = 300_000;
  private @Nullable BackupId last;

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "changed", "unreadable", "index"})
  void aSpoiledBackupDisplacesNoWholeOneAndThenLeaves(String harm) throws IOException {
    TestFiles first = files(KIB);
    backUp(first, 3);
    backUp(files(VICTIM), 3);
    backUp(files(KIB), 3);
    switch (harm) {
      case "deleted" -> bucket.objects.values().removeIf(it -> it.length == VICTIM);
      case "changed" -> flipABit();
      case "unreadable" ->
          fails = key -> bucket.objects.getOrDefault(key, new byte[0]).length == VICTIM;
      default -> bucket.put("mine/backups/" + repository.backups().get(1).name(), new byte[0]);
    }

    backUp(files(KIB), 3);

    assertThat(numbers()).containsExactly(1L, 2L, 3L, 4L);
    var oldest = StoredBackup.newest(repository, id -> id.number() == 1);
    assertThat(TestFiles.restored(oldest, directory)).isEqualTo(first.joined());

    cleaner = new Cleaner();
    backUp(files(KIB), 3);
    assertThat(numbers()).containsExactly(3L, 4L, 5L);
    assertThat(bucket.objects).as("an index, a recipe and a chunk of each").hasSize(9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeros", "text", "format", "another's"})
  void aDamagedIndexStopsNoBackupAndLeavesInItsTurn(String harm) throws IOException {
    backUp(files(KIB), 2);
    backUp(files(KIB), 2);
    harmTheLastIndex(harm);

    for (int i = 0; i < 3; i++) {
      assertThat(backUp(files(KIB), 2)).isTrue();
    }

    assertThat(numbers()).containsExactly(4L, 5L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeros", "text", "another's"})
  void aRestorePassesOverADamagedIndex(String harm) throws IOException {
    TestFiles first = files(KIB);
    backUp(first, 2);
    backUp(files(KIB), 2);
    harmTheLastIndex(harm);

    StoredBackup newest = StoredBackup.newest(repository, _ -> true);

    assertThat(newest.passedOver()).extracting(BackupId::number).containsExactly(2L);
    assertThat(TestFiles.restored(newest, directory)).isEqualTo(first.joined());
  }

  @Test
  void aRestoreDoesNotPassOverALaterReleasesBackup() throws IOException {
    backUp(files(KIB), 2);
    backUp(files(KIB), 2);
    harmTheLastIndex("format");

    assertThatThrownBy(() -> StoredBackup.newest(repository, _ -> true))
        .hasMessageContaining("Upgrade this node");
  }

  @Test
  void aChangedChunkIsSentAgainAndNothingIsDeletedMeanwhile() throws IOException {
    TestFiles files = files(KIB);
    backUp(files, 2);
    backUp(files.add(bytes(VICTIM)), 2);
    flipABit();

    assertThat(backUp(files, 2)).isFalse();
    cleaner = new Cleaner();
    backUp(files, 2);

    assertThat(numbers()).containsExactly(1L, 2L, 3L, 4L);
    StoredBackup newest = StoredBackup.newest(repository, _ -> true);
    assertThat(newest.passedOver()).isEmpty();
    assertThat(TestFiles.restored(newest, directory)).isEqualTo(files.joined());
  }

  @Test
  void aRestoreNamesAllThatAChangedChunkHasSpoiled() throws IOException {
    TestFiles files = files(KIB);
    backUp(files, 5);
    byte[] first = files.joined();
    backUp(files.add(bytes(VICTIM)), 5);
    backUp(files.add(bytes(KIB)), 5);
    flipABit();

    StoredBackup newest = StoredBackup.newest(repository, _ -> true);

    assertThat(newest.passedOver()).extracting(BackupId::number).containsExactly(3L, 2L);
    assertThat(TestFiles.restored(newest, directory)).isEqualTo(first);
  }

  @Test
  void aChunkThatOnlySeemedDamagedIsStillRestored() throws IOException {
    backUp(files(VICTIM), 2);
    flipABit();
    backUp(files(KIB), 2);
    flipABit();

    assertThat(StoredBackup.newest(repository, id -> id.number() == 1).passedOver()).isEmpty();
  }

  @Test
  void anOutageIsNoDamage() throws IOException {
    TestFiles files = files(KIB);
    backUp(files, 2);
    BackupIndex made = files.upload(NextBackup.after(last, repository), 2, repository);
    repository.publish(made);
    fails = _ -> true;

    assertThatThrownBy(() -> cleaner.after(made, 2, everyMillis, repository)).hasMessage("500");
    assertThat(repository.chunks(TestFiles.GROUP).damaged()).isEmpty();
  }

  @Test
  void aLargeBucketIsReadBackALittleAtATimeAndAllInTheEnd() throws IOException {
    everyMillis = 10_000;
    var files = new TestFiles(directory);
    for (int i = 0; i < 30; i++) {
      backUp(files.add(bytes(512 * KIB)), 1);
    }
    List<String> large =
        bucket.objects.entrySet().stream()
            .filter(object -> object.getValue().length == 512 * KIB)
            .map(Map.Entry::getKey)
            .toList();
    read.clear();

    for (int i = 0; i < 6; i++) {
      backUp(files, 1);
    }
    assertThat(read).filteredOn(large::contains).hasSizeLessThan(large.size());
    for (int i = 0; i < 12; i++) {
      backUp(files, 1);
    }
    assertThat(read).containsAll(large);
  }

  @Test
  void manyKeptBackupsAreJudgedInPartsAndNotAgainAfterEachBackup() throws IOException {
    everyMillis = 0;
    int keep = WholeBackups.JUDGED_AT_ONCE + 20;
    for (int i = 0; i < keep; i++) {
      backUp(files(64), keep);
    }
    cleaner = new Cleaner();
    backUp(files(64), keep);
    assertThat(numbers()).hasSize(keep + 1);
    backUp(files(64), keep);
    read.clear();

    backUp(files(64), keep);

    assertThat(read).hasSizeLessThan(20);
    assertThat(numbers()).hasSize(keep);
  }

  /** False if it has proved not to be whole. */
  private boolean backUp(TestFiles files, int keep) throws IOException {
    BackupIndex made = files.upload(NextBackup.after(last, repository), 2, repository);
    repository.publish(made);
    last = made.id();
    return cleaner.after(made, keep, everyMillis, repository);
  }

  private List<Long> numbers() throws IOException {
    return repository.backups().stream().map(BackupId::number).toList();
  }

  private void harmTheLastIndex(String harm) throws IOException {
    List<String> keys =
        repository.backups().stream().map(id -> "mine/backups/" + id.name()).toList();
    byte[] bytes = requireNonNull(bucket.get(keys.getLast())).clone();
    switch (harm) {
      case "zeros" -> Arrays.fill(bytes, (byte) 0);
      case "text" -> bytes = "<html>Blocked</html>".getBytes(UTF_8);
      case "format" -> bytes[0] = (byte) (Formats.NEWEST + 1);
      default -> bytes = requireNonNull(bucket.get(keys.getFirst()));
    }
    bucket.put(keys.getLast(), bytes);
  }

  private void flipABit() {
    bucket.objects.values().stream().filter(it -> it.length == VICTIM).forEach(it -> it[99] ^= 1);
  }

  private TestFiles files(int length) throws IOException {
    return new TestFiles(directory).add(bytes(length));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
