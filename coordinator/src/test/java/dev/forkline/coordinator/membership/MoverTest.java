package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.metadata.LoneLog;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.MetadataReplica;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.Trio;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.GroupStatus;
import dev.forkline.store.Archive;
import dev.forkline.store.Stores;
import dev.forkline.store.expiry.Retention;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MoverTest {
  @TempDir Path root;
  private final NotingHost host = new NotingHost();

  /** Node a leads shard 0, in which d is to take the place of c, and never catches up. */
  @Test
  @Timeout(60)
  void aLeaderThatMustGoDoesNotWaitForANewcomer() throws Exception {
    mustGoAfter(30);

    assertThat(host.notes).containsExactly("change to [a, b, d]", "hand over to b");
  }

  /** A starved node's pulses all but stop, so no peer would seem to have been fit for long. */
  @Test
  @Timeout(60)
  void norForAnHeirToHaveBeenFitForLong() throws Exception {
    mustGoAfter(0);

    assertThat(host.notes).containsExactly("change to [a, b, d]", "hand over to b");
  }

  @SuppressWarnings("NullAway") // Nothing is busy or measured, so no shard and no door is asked.
  private void mustGoAfter(int pulses) throws Exception {
    Topology three =
        Topology.found("test", 1, 3, Stream.of("a", "b", "c").map(MoverTest::contact).toList());
    Topology moving =
        Placement.next(three.with(contact("d")).removing("c"), List.of("a", "b", "c", "d"));
    host.hold(
        new GroupStatus(
            0,
            GroupStatus.Role.LEADER,
            "a",
            1,
            1,
            three.members(0),
            true,
            null,
            Map.of("b", 0L, "c", 0L)));
    var mayLead = new AtomicBoolean(true);
    Stores.open(root.resolve("stores"), Retention.DEFAULT, () -> 0).close(); // Loads the library.
    try (var trio = new Trio();
        var archive = Archive.keepingAll(root.resolve("shelf"))) {
      trio.pulse(pulses);
      Mesh mesh = trio.mesh("a");
      var shelf = new VolumeStore(archive);
      var founding = Metadata.founding(moving, CatalogState.initial());
      try (var group =
              new MetadataReplica(
                  mesh, shelf, new Seeds(mesh, List.of()), new ClusterClock(0, () -> 0), 0);
          var copy = new MetadataCopy(mesh, shelf, founding, () -> Formats.NEWEST, _ -> {});
          var health = new HealthMonitor(mesh, copy, null);
          var mover =
              new Mover(
                  host,
                  mesh,
                  copy,
                  _ -> 0,
                  new LeadRequests(mesh, copy, null, health),
                  health,
                  mayLead::get)) {
        LoneLog.lead(group);
        copy.start();
        mover.start();
        awaitNotes(1);

        mayLead.set(false);

        awaitNotes(2);
      }
    }
  }

  private void awaitNotes(int count) throws InterruptedException {
    while (host.notes.size() < count) {
      Thread.sleep(10);
    }
  }

  private static Contact contact(String id) {
    return new Contact(id, "z", id + ":1", id + ":2");
  }
}
