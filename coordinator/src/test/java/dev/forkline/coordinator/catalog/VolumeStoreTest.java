package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.store.Archive;
import dev.forkline.store.Stores;
import dev.forkline.store.expiry.Retention;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumeStoreTest {
  @TempDir Path directory;
  private CatalogState state = CatalogState.initial();
  private Archive archive;
  private VolumeStore shelf;

  @BeforeEach
  void open() throws IOException {
    Stores.open(directory.resolve("stores"), Retention.DEFAULT, () -> 0).close();
    archive = Archive.keepingAll(directory.resolve("shelf"));
    shelf = new VolumeStore(archive);
    for (String name : List.of("busy", "idle")) {
      apply(new Change.PutNamespace(name));
      putTool(name, "logs");
    }
  }

  @AfterEach
  void close() {
    archive.close();
  }

  @Test
  void onlyTheNamespacesInUseStayOnTheHeapAndTheOthersComeBackWhole() {
    Namespace idle = state.namespaces().get("idle");

    for (int round = 0; round <= IdleVolumes.IDLE_ROUNDS; round++) {
      assertThat(state.namespaces().get("busy")).isNotNull();
      IdleVolumes.round(state, shelf);
    }

    assertThat(state.volumes().open()).hasSize(1);
    putTool("busy", "traces");
    assertThat(state.volumes().sizeOf("idle").tools()).isEqualTo(1);
    assertThat(state.volumes().open()).hasSize(1);
    assertThat(state.namespaces().get("idle")).isEqualTo(idle).isNotSameAs(idle);
  }

  @Test
  void aSnapshotRefillsAShelfThatWasDamagedAndIsItselfChecked() throws IOException {
    var snapshot = new ByteArrayOutputStream();
    state.volumes().writeTo(snapshot, shelf);
    byte[] damaged = snapshot.toByteArray();
    damaged[damaged.length - 5]++;
    archive.close();
    Files.writeString(directory.resolve("shelf/CURRENT"), "nonsense");
    archive = Archive.keepingAll(directory.resolve("shelf"));
    shelf = new VolumeStore(archive);

    assertThatThrownBy(() -> Volumes.readFrom(new ByteArrayInputStream(damaged), shelf))
        .hasMessageContaining("idle");
    assertThat(Volumes.readFrom(new ByteArrayInputStream(snapshot.toByteArray()), shelf))
        .isEqualTo(state.namespaces());
  }

  @Test
  void aSnapshotWithAnyByteDamagedIsReadRightOrCalledCorrupt() throws IOException {
    var snapshot = new ByteArrayOutputStream();
    state.volumes().writeTo(snapshot, shelf);

    for (int at = 0; at < snapshot.size(); at++) {
      for (int bit : List.of(0x01, 0x80)) {
        byte[] damaged = snapshot.toByteArray();
        damaged[at] ^= (byte) bit;
        try {
          assertThat(Volumes.readFrom(new ByteArrayInputStream(damaged), shelf))
              .isEqualTo(state.namespaces());
        } catch (CorruptSnapshotException fetchedAgain) {
          assertThat(fetchedAgain).hasMessageContaining("damaged");
        }
      }
    }
  }

  @Test
  void twoSweepsDeleteWhatNothingRefersTo() {
    String digest = state.volumes().outline(shelf).entries().getFirst().digest();
    archive.put("left-by-an-earlier-start", new byte[1]);

    shelf.sweep();
    assertThat(archive.get("left-by-an-earlier-start")).isNotNull();
    shelf.sweep();

    assertThat(archive.get("left-by-an-earlier-start")).isNull();
    assertThat(requireNonNull(shelf.find(digest)).read()).isNotEmpty();
    assertThat(state.namespaces()).hasSize(3);
  }

  @Test
  void aDeletionIsRefusedOnceItsClosingHasBeenLiftedOrReplaced() {
    Command first = Command.of("root", 0, new Change.CloseNamespace("idle"));
    Command second = Command.of("root", 0, new Change.CloseNamespace("idle"));
    state = state.apply(first).state();
    apply(new Change.ReopenNamespace("idle", first.id()));
    assertThat(apply(new Change.DeleteNamespace("idle", first.id())))
        .isInstanceOf(Verdict.Refused.class);

    state = state.apply(second).state().apply(first).state();
    apply(new Change.ReopenNamespace("idle", first.id()));

    assertThat(apply(new Change.DeleteNamespace("idle", first.id())))
        .isInstanceOf(Verdict.Refused.class);
    assertThat(apply(new Change.DeleteNamespace("idle", second.id())))
        .isInstanceOf(Verdict.Accepted.class);
    assertThat(state.namespaces().keySet()).containsExactly("busy", "default");
  }

  private void putTool(String namespace, String name) {
    Json source = Json.parse("{\"url\": \"http://" + namespace + "/" + name + "\"}");
    apply(new Change.PutTool(namespace, name, source, ToolEffect.READ, List.of()));
  }

  private Verdict apply(Change change) {
    CatalogState.Applied applied = state.apply(Command.of("root", 0, change));
    state = applied.state();
    return applied.verdict();
  }
}
