package dev.forkline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ManifestTest {
  @Test
  void itRecognisesEveryTokenThatTheClusterAccepted() {
    var topology = new Topology("old", 1, 1, Map.of(), List.of(), Map.of(), null, null, null);
    var manifest =
        Manifest.of(
            0, 0, "first\nsecond", Metadata.founding(topology, CatalogState.initial()), null);

    assertThat(List.of("first", "second", "fresh\nsecond")).allMatch(manifest::cameFrom);
    assertThat(manifest.cameFrom("fresh")).isFalse();
  }
}
