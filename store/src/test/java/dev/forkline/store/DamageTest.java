package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.runbook.Json;
import dev.forkline.store.failure.CorruptStoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bits that flip in a file long after it was written. */
class DamageTest extends StoreFixture {
  private final Facts first = Facts.of("first", 1);
  private final Facts small = Facts.of("small", 2);
  private final List<CorruptStoreException> reported = new ArrayList<>();
  private List<Path> files = List.of();

  @BeforeEach
  void fill() throws IOException {
    first.run(store, Facts.noise(new Random(1), 1500), 2);
    Facts.of("second", 1).run(store, Facts.noise(new Random(2), 1500), 2);
    small.run(store, Json.NULL, 3);
    try (Stream<Path> all = Files.list(snapshot("s"))) {
      files = all.sorted().toList();
    }
  }

  @Test
  void noByteOfABlobFileCanChangeUnnoticed() throws IOException {
    Path blobs = last(".blob");
    for (long at = 0; at < Files.size(blobs); at++) {
      flip(blobs, at);
      assertThatThrownBy(() -> store.verify(blobs), "byte %d", at)
          .isInstanceOf(CorruptStoreException.class);
      flip(blobs, at);
    }
    for (Path file : files) {
      store.verify(file);
    }
  }

  @Test
  void aTableThatABackupFindsDamagedIsReported() throws IOException {
    store.reportTo(reported::add);
    flip(last(".sst"), 20);

    assertThatThrownBy(() -> store.verifyAndReport(last(".sst")))
        .isInstanceOf(CorruptStoreException.class);
    assertThat(reported).hasSize(1);
  }

  @Test
  void aReadReportsItsDamageAndWithNoOtherCopyFailsAlone() throws IOException {
    store.reportTo(damage -> !reported.add(damage));
    flip(last(".blob"), 500);

    assertThatThrownBy(() -> store.steps(first.key(), 0, 1))
        .hasCauseInstanceOf(CorruptStoreException.class);

    assertThat(reported).hasSize(1);
    assertThat(store.steps(small.key(), 0, 1)).hasSize(1);
  }

  private Path last(String ending) {
    return files.stream().filter(file -> file.toString().endsWith(ending)).toList().getLast();
  }

  private static void flip(Path path, long at) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(at);
      int sound = file.read();
      file.seek(at);
      file.write(sound ^ 4);
    }
  }
}
