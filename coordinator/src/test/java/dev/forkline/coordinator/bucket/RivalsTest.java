package dev.forkline.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Uploaders and cleaners that overlap, pause at any stage and die, with DELETEs that arrive late.
 * The same few bytes come and go, so a deleted chunk is soon wanted again.
 */
class RivalsTest {
  private static final int STEPS = 800;
  private static final int RIVALS = 4;

  private interface Step {
    void run() throws IOException;
  }

  private record Accepted(BackupId id, byte[] bytes) {}

  /** {@code visit} counts the cluster's returns to this prefix. */
  private record Standing(@Nullable BackupId last, int keep, int visit) {}

  @TempDir Path directory;
  private Random random = new Random(0);
  private final MemoryBucket bucket = new MemoryBucket();
  private final List<String> lateDeletes = new CopyOnWriteArrayList<>();
  private final Repository repository =
      new Repository(
          new MemoryBucket(bucket.objects) {
            @Override
            public void delete(String key) {
              lateDeletes.add(key);
            }
          },
          "mine");
  private final List<Cleaner> cleaners = List.of(new Cleaner(), new Cleaner());
  private final List<Step> paused = new ArrayList<>();
  private final List<Accepted> promised = new ArrayList<>();
  private Standing standing = new Standing(null, 2, 0);
  private int accepted;
  private long oldestKept = 1;
  private long newestKept;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theKeptBackupsStayWholeAndNothingElseStays(int seed) throws IOException {
    random = new Random(seed);
    for (int i = 0; i < STEPS; i++) {
      step();
      for (Accepted backup : promised) {
        StoredBackup stored = StoredBackup.newest(repository, backup.id()::equals);
        assertThat(stored.read(TestFiles.GROUP, "history")).isEqualTo(backup.bytes());
      }
      assertEachNumberThatCountsIsWhole();
    }
    assertThat(accepted).isGreaterThan(10);

    finishAll();
    standing = new Standing(standing.last(), 1, standing.visit());
    for (int i = 0; i < 2; i++) {
      begin(new TestFiles(directory).add(new byte[1]));
      finishAll();
    }
    assertThat(bucket.objects).as("an index, a recipe and a chunk").hasSize(3);
  }

  /** Or an accepted backup would have given way to one that nobody can restore. */
  private void assertEachNumberThatCountsIsWhole() throws IOException {
    for (long number = oldestKept; number <= newestKept; number++) {
      long wanted = number;
      StoredBackup stored = StoredBackup.newest(repository, id -> id.number() == wanted);
      assertThat(stored.index().id().number()).isEqualTo(wanted);
    }
  }

  private void step() throws IOException {
    int draw = random.nextInt(100);
    if (draw < 15 || paused.isEmpty()) {
      if (paused.size() < RIVALS) {
        begin(someFiles());
      }
    } else if (draw < 18) {
      standing = new Standing(standing.last(), 1 + random.nextInt(3), standing.visit());
    } else if (draw < 20) {
      standing = new Standing(null, standing.keep(), standing.visit() + 1);
    } else if (draw < 23) {
      paused.remove(random.nextInt(paused.size()));
    } else if (draw < 40) {
      lateDeletes.sort(Comparator.naturalOrder());
      for (String key : List.copyOf(lateDeletes)) {
        if (random.nextInt(3) == 0) {
          lateDeletes.remove(key);
          bucket.delete(key);
        }
      }
    } else {
      paused.remove(random.nextBoolean() ? paused.size() - 1 : random.nextInt(paused.size())).run();
    }
  }

  private TestFiles someFiles() throws IOException {
    var files = new TestFiles(directory);
    for (int kind = 0; kind < 3; kind++) {
      byte[] bytes = new byte[100];
      new Random(kind).nextBytes(bytes);
      files.add(random.nextBoolean() ? bytes : new byte[0]);
    }
    return files;
  }

  private void begin(TestFiles files) {
    Standing seen = standing;
    int tag = random.nextInt(1, Integer.MAX_VALUE);
    paused.add(
        () -> {
          NextBackup next = NextBackup.after(seen.last(), repository);
          paused.add(() -> end(files.upload(next, tag, repository), seen, files));
        });
  }

  private void end(BackupIndex index, Standing seen, TestFiles files) {
    paused.add(
        () -> {
          repository.put(index);
          paused.add(() -> offer(index, seen, files));
        });
  }

  private void offer(BackupIndex index, Standing seen, TestFiles files) throws IOException {
    if (Objects.equals(seen, standing)) {
      standing = new Standing(index.id(), seen.keep(), seen.visit());
      accepted++;
      promised.add(new Accepted(index.id(), files.joined()));
      // A number that none was accepted for has a whole backup too, which counts.
      newestKept = index.id().number();
      oldestKept = Math.max(oldestKept, newestKept - seen.keep() + 1);
      promised.removeIf(it -> it.id().number() < oldestKept);
      Cleaner cleaner = cleaners.get(index.id().tag() % cleaners.size());
      paused.add(() -> cleaner.after(index, seen.keep(), 10_000, repository));
    }
  }

  private void finishAll() throws IOException {
    while (!paused.isEmpty()) {
      paused.removeFirst().run();
    }
    lateDeletes.forEach(bucket::delete);
    lateDeletes.clear();
  }
}
