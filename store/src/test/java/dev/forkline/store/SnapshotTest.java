package dev.forkline.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.store.expiry.Retention;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.history.StoreSnapshots;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends StoreFixture {
  private final Facts first = Facts.of("first", 1);
  private final Json large = Facts.noise(new Random(1), 2 << 20);

  @Test
  void restoreForgetsAllThatCameAfterTheSnapshotHoweverOften() throws Exception {
    first.run(store, large, 2);
    Path snapshot = snapshot("s");
    for (int i = 0; i < 3; i++) {
      var later = Facts.of("later", 3);
      later.run(store, Json.NULL, 4);
      snapshot("later" + i);

      store.restore(snapshot);

      assertThat(store.progress(later.key())).isNull();
      assertThat(store.steps(first.key(), 0, 1)).extracting(StepRecord::output).containsOnly(large);
    }
    store.restore(null);
    assertThat(store.progress(first.key())).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST*", "*.sst", "*.blob", "CURRENT", "FORKLINE", "INVENTORY"})
  void shortOrMissingFileIsCalledCorruption(String pattern) throws Exception {
    first.run(store, large, 2);
    Path snapshot = snapshot("s");
    Path victim = find(snapshot, pattern);
    try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
      file.setLength(file.length() / 2);
    }
    assertThatThrownBy(() -> store.restore(snapshot)).isInstanceOf(CorruptStoreException.class);

    Files.delete(victim);
    assertThatThrownBy(() -> store.restore(snapshot)).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void flippedByteFailsTheReadThenTheNextStartAndIsNeverServed() throws Exception {
    first.run(store, large, 2);
    Path snapshot = snapshot("s");
    try (var file = new RandomAccessFile(find(snapshot, "*.blob").toFile(), "rw")) {
      file.seek(100_000);
      file.write('!');
    }
    store.restore(snapshot);

    assertThatThrownBy(() -> store.steps(first.key(), 0, 1))
        .hasCauseInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> store.apply(Facts.of("next", 3).start()))
        .hasCauseInstanceOf(CorruptStoreException.class);

    stores.close();
    stores = Stores.open(directory.resolve("work"), Retention.DEFAULT, clock::get);
    assertThatThrownBy(() -> stores.shard(0).restore(snapshot))
        .isInstanceOf(CorruptStoreException.class);
    stores.shard(0).restore(null);
    assertThat(stores.shard(0).live()).isEmpty();
  }

  @Test
  void newerFormatIsRefusedAndNotTakenForDamage() throws Exception {
    Path label = snapshot("s").resolve(StoreSnapshots.LABEL);
    Files.writeString(label, Files.readString(label).replace("format=1", "format=3"));

    assertThatThrownBy(() -> store.restore(label.getParent()))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("format 3")
        .hasMessageContaining("Upgrade this node");
  }

  private static Path find(Path snapshot, String pattern) throws IOException {
    try (var files = Files.newDirectoryStream(snapshot, pattern)) {
      return files.iterator().next();
    }
  }
}
