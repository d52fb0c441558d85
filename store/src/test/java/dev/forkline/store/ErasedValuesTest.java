package dev.forkline.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.history.HistoryFile;
import dev.forkline.store.listing.Label;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Summary;
import dev.forkline.store.tables.Ages;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What has expired or been deleted leaves the files themselves. */
class ErasedValuesTest extends StoreFixture {
  private static final Map<String, String> CART = Map.of("service", "cart");
  private static final Query OF_CART =
      new Query(
          "default",
          Set.of(),
          null,
          false,
          0,
          Long.MAX_VALUE,
          null,
          10,
          List.of(new Label("service", "cart")));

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProgramGoesWithTheLastNamespaceThatUsedIt(boolean restarts) throws Exception {
    store.apply(start("gone", "own", secret).end(0, Status.FAILED, 1));
    store.apply(start("gone", "common", Json.NULL).end(0, Status.FAILED, 1));
    store.apply(start("stays", "common", Json.NULL).end(0, Status.COMPLETED, 1));
    assertThat(isOnDisk(secret)).isTrue();
    if (restarts) {
      store.restore(snapshot("restart"));
    }
    stores.tellDeletedBy("gone"::equals);

    expireAt(HOUR);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.program("common")).isNotNull();
  }

  @Test
  void whoUsesAProgramOfAnEarlierReleaseIsKnownAfterADay() throws Exception {
    var earlier = new Facts(new WorkflowKey("stays", "w"), "common", 0);
    var facts = new ArrayList<>(earlier.start().facts());
    facts.addFirst(new Fact.ProgramLogged(new Program("common", secret, Map.of())));
    store.apply(new Batch(facts), Formats.FOURTH);
    store.apply(earlier.end(0, Status.FAILED, 1), Formats.FOURTH);
    store.restore(snapshot("upgrade"));
    stores.tellDeletedBy("gone"::equals);

    store.apply(start("gone", "common", secret, HOUR).end(0, Status.COMPLETED, HOUR));
    store.hasAppliedThrough(2 * HOUR);
    expireAt(2 * HOUR);
    assertThat(store.program("common")).as("while the other may resume").isNotNull();

    store.apply(start("gone", "common", secret, DAY).end(0, Status.COMPLETED, DAY));
    store.hasAppliedThrough(DAY + 3 * HOUR);
    expireAt(DAY + 3 * HOUR);
    assertThat(isOnDisk(secret)).isFalse();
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
  void whatHasExpiredLeavesAFileThatHasSuchARecord() throws Exception {
    Facts.of("old", 0).run(store, secret, 0);
    Json later = Facts.noise(random, 2000);
    Facts.of("young", 0).run(store, later, 2 * DAY);
    Facts live = start("default", "live", Json.NULL);
    damageTheLast(10);

    expireAt(8 * DAY);
    assertThat(isOnDisk(secret)).isFalse();
    assertThat(isOnDisk(later)).isTrue();

    Path thinned = snapshot("thinned");
    try (var files = Files.newDirectoryStream(thinned)) {
      for (Path file : files) {
        store.verify(file);
      }
    }
    store.restore(thinned);
    store.reportTo(_ -> true); // It has replicas now, which must not all give up their files.
    expireAt(10 * DAY);
    assertThat(isOnDisk(later)).isFalse();
    assertThatThrownBy(() -> store.submission(live.key()))
        .hasCauseInstanceOf(CorruptStoreException.class);
  }

  @Test
  void noStandInIsWrittenWhileTheLastReleaseMayHaveToReadIt() throws Exception {
    Facts old = Facts.of("old", 0);
    for (Batch batch :
        List.of(
            old.start(),
            old.step(0, secret),
            old.end(1, Status.COMPLETED, 0),
            Facts.of("live", 0).start())) {
      store.apply(batch, Formats.FOURTH);
    }
    damageTheLast(10);

    expireAt(8 * DAY);

    assertThat(isOnDisk(secret)).isTrue();
  }

  @Test
  void aReplicaThatCanBeRefilledDoesNotPaperOverSuchARecord() throws Exception {
    Facts.of("old", 0).run(store, secret, 0);
    start("default", "live", Json.NULL);
    damageTheLast(10);
    store.reportTo(_ -> true);

    expireAt(8 * DAY);

    assertThatThrownBy(() -> snapshot("thinned")).isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void aWorkflowThatExpiresWithDamagedContentsKeepsItsIdAndNothingElse() throws Exception {
    Facts old = Facts.of("old", 0);
    old.run(store, secret, 0);
    damageTheLast(10);

    assertThatThrownBy(() -> store.expire(2 * HOUR, Ages.STEADY, HOUR, Long.MAX_VALUE))
        .hasCauseInstanceOf(CorruptStoreException.class);
    store.restore(snapshot("before it is thinned"));
    expireAt(2 * HOUR);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.progress(old.key())).isNotNull();
  }

  @Test
  void damageToAnotherWorkflowLeavesALabelledOneListed() throws Exception {
    Facts.of("old", 0).run(store, secret, 0);
    labelled("young").run(store, Json.NULL, 2 * DAY);
    start("default", "live", Json.NULL);
    damageTheLast(10);

    expireAt(8 * DAY);

    assertThat(store.list(OF_CART)).extracting(Summary::labels).containsExactly(CART);
  }

  @Test
  void aWorkflowWhoseLabelsAreDamagedStillExpires() throws Exception {
    labelled("old").run(store, secret, 0);
    damageTheLabels();

    expireAt(8 * DAY);

    assertThat(isOnDisk(secret)).isFalse();
    assertThat(store.list(OF_CART)).isEmpty();
  }

  @Test
  void untilThenASoleReplicaListsItWithoutThem() throws Exception {
    Facts damaged = labelled("damaged");
    damaged.run(store, Json.NULL, 0);
    damageTheLabels();

    for (Query query : List.of(OF_CART, Query.newest("default", 10))) {
      assertThat(store.list(query)).extracting(Summary::key).containsExactly(damaged.key());
    }
    store.reportTo(_ -> true);
    assertThatThrownBy(() -> store.list(OF_CART)).hasCauseInstanceOf(CorruptStoreException.class);
  }

  private static Facts labelled(String id) {
    return new Facts(new WorkflowKey("default", id), "triage", 0, CART);
  }

  private void damageTheLabels() throws IOException {
    store.reportTo(_ -> false);
    try (var files = Files.newDirectoryStream(snapshot("sound"), HistoryFile::isOne)) {
      Path path = files.iterator().next();
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(Files.readString(path, ISO_8859_1).lastIndexOf("cart"));
        file.write('d');
      }
    }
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
    return start(namespace, digest, source, 0);
  }

  private Facts start(String namespace, String digest, Json source, long at) {
    var workflow = new Facts(new WorkflowKey(namespace, digest), digest, at);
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
