package dev.forkline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What has expired or been deleted leaves the files themselves. */
class ErasedValuesTest extends StoreFixture {
  private final Random random = new Random(1);
  private final Json secret = Facts.noise(random, 2000);
  private int snapshots;

  @Test
  void theReceiptOfASharedKeyGoesWithItsWindow() throws Exception {
    start("default", "wake", Facts.noise(random, 2000));
    Json later = Facts.noise(random, 2000);
    store.apply(new Batch(List.of(applied("short", secret, 1), applied("long", later, DAY))));
    assertThat(isOnDisk(secret)).isTrue();

    expireAt(HOUR);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(isOnDisk(later)).isTrue();
    assertThat(store.takeDropped()).isTrue();
  }

  private static Fact applied(String key, Json output, long window) {
    var holder = new WriteId(Facts.of("a", 1).key(), "n", "wake", 0);
    var receipt = new SharedKey.Receipt(Json.NULL, output, null, null, 0);
    return new Fact.KeyChanged(
        new SharedKey(new KeyId("default", "page", key), holder, window, receipt));
  }

  @Test
  void aProgramGoesWithTheLastNamespaceThatUsedIt() throws Exception {
    store.apply(start("gone", "own", secret).end(0, Status.FAILED, 1));
    store.apply(start("gone", "common", Json.NULL).end(0, Status.FAILED, 1));
    store.apply(start("stays", "common", Json.NULL).end(0, Status.COMPLETED, 1));
    assertThat(isOnDisk(secret)).isTrue();
    stores.tellDeletedBy("gone"::equals);

    expireAt(HOUR);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.program("common")).isNotNull();
  }

  @Test
  void onAQuietShardAProgramGoesAfterADayUnlessTheReplicaMayBeBehind() throws Exception {
    store.apply(start("gone", "own", secret).end(0, Status.COMPLETED, 1));
    start("stays", "live", Json.NULL);
    store.restore(snapshot("restart"));

    expireAt(2 * DAY);
    assertThat(store.program("own")).isNotNull();

    store.hasAppliedThrough(2 * DAY);
    expireAt(2 * DAY);
    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.program("live")).isNotNull();
  }

  @Test
  void aSoleReplicaDropsAWorkflowWhoseContentsAreDamaged() throws Exception {
    Facts live = start("default", "live", Json.NULL);
    Facts young = Facts.of("young", 0);
    store.apply(young.start());
    Facts.of("old", 0).run(store, secret, 0);
    damageTheLast(100);
    store.apply(young.end(0, Status.COMPLETED, 2 * DAY));

    expireAt(8 * DAY);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.submission(live.key())).isNotNull();
    assertThat(store.submission(young.key())).isNotNull();
  }

  @Test
  void aDamagedRecordThatIsStillNeededNeverPassesForExpired() throws Exception {
    Facts.of("old", 0).run(store, secret, 0);
    Facts live = start("default", "live", Json.NULL);
    damageTheLast(10);

    expireAt(8 * DAY);

    assertThatThrownBy(() -> store.submission(live.key()))
        .hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  @KnownBug("KN37")
  void whatHasExpiredLeavesAFileThatHasSuchARecord() throws Exception {
    Facts.of("old", 0).run(store, secret, 0);
    start("default", "live", Json.NULL);
    damageTheLast(10);

    expireAt(8 * DAY);

    assertThat(isOnDisk(secret)).isFalse();
  }

  private void damageTheLast(int bytes) throws IOException {
    store.reportTo(_ -> false);
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    try (var files = Files.newDirectoryStream(snapshot("sound"), HistoryFile::isOne);
        var file = new RandomAccessFile(files.iterator().next().toFile(), "rw")) {
      file.seek(file.length() - bytes);
      file.write(noise);
    }
  }

  private Facts start(String namespace, String digest, Json source) {
    var workflow = new Facts(new WorkflowKey(namespace, digest), digest, 0);
    var facts = new ArrayList<>(workflow.start().facts());
    facts.addFirst(new Fact.ProgramLogged(new Program(digest, source, Map.of())));
    store.apply(new Batch(facts));
    return workflow;
  }

  private boolean isOnDisk(Json value) throws IOException {
    String part = value.toString().substring(500, 540);
    try (var files = Files.newDirectoryStream(snapshot("look-" + snapshots++))) {
      for (Path file : files) {
        if (Files.readString(file, ISO_8859_1).contains(part)) {
          return true;
        }
      }
    }
    return false;
  }
}
