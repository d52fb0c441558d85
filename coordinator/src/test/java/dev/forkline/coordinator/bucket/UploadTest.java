package dev.forkline.coordinator.bucket;

import static java.util.Arrays.copyOfRange;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one backup after another uploads, and what comes back. */
class UploadTest {
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;
  private static final int RECIPE_BYTES = 2 * KIB;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final MemoryBucket bucket = new MemoryBucket();
  private final Repository repository = new Repository(bucket, "mine");
  private final Cleaner cleaner = new Cleaner();
  private @Nullable BackupIndex last;

  @Test
  void unchangedFilesAreNeitherSentNorChecked() throws IOException {
    var files = new TestFiles(directory).add(bytes(5 * MIB)).add(new byte[0]).add(bytes(9));
    assertThat(backUp(files, 2)).isGreaterThan(5 * MIB);
    files.admitted.clear();

    assertThat(backUp(files.add(bytes(10 * KIB)), 2)).isLessThan(10 * KIB + RECIPE_BYTES);
    assertThat(files.admitted).hasSize(1);
  }

  @Test
  void aFileThatHasGrownCostsWhatItHasGained() throws IOException {
    byte[] start = bytes(5 * MIB + 77);
    backUp(new TestFiles(directory).add(start), 2);

    assertThat(backUp(new TestFiles(directory).add(Bytes.concat(start, bytes(KIB))), 2))
        .isLessThan(KIB + RECIPE_BYTES);
  }

  @Test
  void anotherReplicaWhoseFilesEndElsewhereCostsNothing() throws IOException {
    var leader = new TestFiles(directory);
    for (int i = 0; i < 5; i++) {
      backUp(leader.add(bytes(300 * KIB)), 2);
    }
    byte[] all = leader.joined();
    var follower = new TestFiles(directory);
    for (int at = 0; at < all.length; at += 170_001) {
      follower.add(copyOfRange(all, at, Math.min(all.length, at + 170_001)));
    }

    assertThat(backUp(follower, 2)).isLessThan(RECIPE_BYTES);
  }

  @Test
  void whatIsCutOutCostsItsChunkAndLeavesWithItsLastBackup() throws IOException {
    byte[] secret = bytes(100);
    byte[] before = bytes(6 * MIB);
    byte[] after = bytes(7 * MIB);
    backUp(new TestFiles(directory).add(Bytes.concat(before, secret, after)), 2);
    var thinned = new TestFiles(directory).add(Bytes.concat(before, after));

    assertThat(backUp(thinned, 2)).isLessThan(Chunk.MAX_BYTES + RECIPE_BYTES);
    assertThat(holds(secret)).isTrue();
    backUp(thinned, 2);
    assertThat(holds(secret)).isFalse();
  }

  @Test
  void aQuietSeriesDoesNotGainChunksForEver() throws IOException {
    var files = new TestFiles(directory);
    for (int i = 0; i < 3 * Chunker.SMALL_CHUNKS_JOINED; i++) {
      backUp(files.add(bytes(100)), 1);
    }

    assertThat(bucket.objects).hasSizeLessThan(Chunker.SMALL_CHUNKS_JOINED + 4);
  }

  @Test
  void bytesThatAreAllAlikeComeBack() throws IOException {
    backUp(new TestFiles(directory).add(new byte[9 * MIB]).add(bytes(1)), 1);

    backUp(new TestFiles(directory).add(bytes(3)).add(new byte[10 * MIB]), 1);
  }

  @Test
  void aTryThatFailedIsNotUploadedAgain() throws IOException {
    var files = new TestFiles(directory).add(bytes(5 * MIB));
    files.upload(NextBackup.after(null, repository), 1, repository);

    assertThat(backUp(files, 1)).isZero();
  }

  @Test
  void whatSomebodyHasDeletedIsPassedOverAndThenSentAgain() throws IOException {
    var files = new TestFiles(directory).add(bytes(MIB));
    backUp(files, 5);
    byte[] first = files.joined();
    backUp(files.add(bytes(2 * MIB)), 5);
    bucket.objects.values().removeIf(object -> object.length == 2 * MIB);

    StoredBackup newest = StoredBackup.newest(repository, _ -> true);
    assertThat(newest.passedOver()).containsExactly(requireNonNull(last).id());
    assertThat(TestFiles.restored(newest, directory)).isEqualTo(first);
    assertThat(backUp(files, 5)).isBetween(2L * MIB, 2L * MIB + RECIPE_BYTES);

    bucket.objects.clear();
    assertThat(backUp(files, 5)).isGreaterThan(3 * MIB);
  }

  @Test
  void whatWentToAnotherServerMakesNoBackup() throws IOException {
    var files = new TestFiles(directory).add(bytes(KIB));
    var elsewhere = new Repository(new MemoryBucket(), "mine");
    BackupIndex made = files.upload(NextBackup.after(null, repository), 1, elsewhere);

    assertThatThrownBy(() -> repository.publish(made)).hasMessageContaining("the same server");
    assertThat(repository.backups()).isEmpty();
  }

  @Test
  void exactlyTheNewestAreKeptEachWithItsOwnBytes() throws IOException {
    var made = new ArrayList<byte[]>();
    for (int i = 0; i < 6; i++) {
      made.add(bytes(KIB));
      backUp(new TestFiles(directory).add(made.getLast()), 3);
    }

    assertThat(repository.backups()).extracting(BackupId::number).containsExactly(4L, 5L, 6L);
    for (BackupId id : repository.backups()) {
      assertThat(TestFiles.restored(StoredBackup.newest(repository, id::equals), directory))
          .isEqualTo(made.get((int) id.number() - 1));
    }
    assertThat(made.subList(0, 3)).noneMatch(this::holds);
  }

  @Test
  void aBackupThatIsNoLongerWholeIsNotAmongTheKept() throws IOException {
    var files = new TestFiles(directory).add(bytes(KIB));
    backUp(files, 2);
    backUp(files.add(bytes(MIB)), 2);
    bucket.objects.values().removeIf(object -> object.length == MIB);

    backUp(files, 2);

    assertThat(repository.backups()).extracting(BackupId::number).contains(1L, 3L);
  }

  @Test
  void aClusterThatHasForgottenItsLatestBackupsGoesOnAfterThem() throws IOException {
    var files = new TestFiles(directory).add(bytes(KIB));
    backUp(files, 9);
    BackupIndex remembered = last;
    backUp(files.add(bytes(KIB)), 9);
    backUp(files.add(bytes(KIB)), 9);
    last = remembered;

    backUp(files.add(bytes(KIB)), 9);

    assertThat(repository.backups()).extracting(BackupId::number).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void theLossOfTheOldestRecipeCostsNoLaterBackup() throws IOException {
    var files = new TestFiles(directory).add(bytes(MIB));
    backUp(files, 3);
    Chunk recipe = requireNonNull(requireNonNull(last).recipeOf(TestFiles.GROUP));
    backUp(files.add(bytes(KIB)), 3);
    repository.delete(TestFiles.GROUP, recipe.name());

    backUp(files.add(bytes(KIB)), 3);
  }

  @Test
  void aChunkThatHasChangedIsRefused() throws IOException {
    backUp(new TestFiles(directory).add(bytes(MIB)), 1);
    bucket.objects.values().stream().filter(it -> it.length == MIB).forEach(it -> it[999] ^= 1);

    assertThatThrownBy(() -> StoredBackup.newest(repository, _ -> true))
        .hasMessageContaining("no whole backup");
    StoredBackup planned = StoredBackup.named(repository, requireNonNull(last).id());
    assertThatThrownBy(() -> TestFiles.restored(planned, directory))
        .hasMessageContaining("is damaged");
  }

  @Test
  void aPrefixBelongsToTheFirstClusterAndOthersObjectsStay() throws IOException {
    repository.claim();
    for (String key : List.of("notes", "mine/backups/notes", "mine/groups/7/1-notes")) {
      bucket.put(key, new byte[1]);
    }
    backUp(new TestFiles(directory).add(bytes(KIB)), 1);
    var before = Map.copyOf(bucket.objects);

    assertThatThrownBy(new Repository(bucket, "other")::claim)
        .hasMessageContaining("belongs to another cluster, mine");
    assertThat(bucket.objects)
        .isEqualTo(before)
        .containsKeys("notes", "mine/backups/notes", "mine/groups/7/1-notes");
    assertThat(Repository.in(bucket).cluster()).isEqualTo("mine");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"b/p", "s3://", "s3://B/p", "s3://abc//p", "s3://abc/../p", "s3://abc/a b"})
  void anAddressThatIsNoneIsRefused(String text) {
    assertThatThrownBy(() -> BucketAddress.parse(text)).hasMessageContaining("s3://bucket/prefix");
  }

  @Test
  void aPrefixIsAWholeFolder() {
    assertThat(BucketAddress.parse("s3://abc/prod").prefix()).isEqualTo("prod/");
    assertThat(BucketAddress.parse("s3://abc/a/b/")).hasToString("s3://abc/a/b");
    assertThat(BucketAddress.parse("s3://abc/").prefix()).isEmpty();
  }

  /** Checks that it comes back after the cleaning, and returns what it has uploaded. */
  private long backUp(TestFiles files, int keep) throws IOException {
    NextBackup next = NextBackup.after(last == null ? null : last.id(), repository);
    BackupIndex made = files.upload(next, 2, repository);
    last = made;
    repository.publish(made);
    assertThat(cleaner.after(made, keep, 10_000, repository)).isTrue();
    StoredBackup stored = StoredBackup.newest(repository, made.id()::equals);
    assertThat(TestFiles.restored(stored, directory)).isEqualTo(files.joined());
    return made.uploadedBytes();
  }

  private boolean holds(byte[] part) {
    return bucket.objects.values().stream().anyMatch(it -> Bytes.indexOf(it, part) >= 0);
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
