package dev.forkline.api.alerts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.PendingSource;
import dev.forkline.core.state.Mode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PendingSourcesTest {
  private static CatalogState watching(String tool) {
    var source = new PendingSource(tool, "10s", Map.of());
    var route = new AlertRoute(Map.of(), "triage", null, Mode.SERIAL, null, source, null, null);
    CatalogState catalog = CatalogState.initial();
    for (Change change :
        List.of(
            new Change.PutTool("default", tool, Json.parse("{}"), ToolEffect.READ, List.of()),
            new Change.PutRunbook("default", "triage", Json.parse("{}"), Map.of()),
            new Change.PutAlertRoutes("default", List.of(route)))) {
      catalog = catalog.apply(Command.of("test", 1, change)).state();
    }
    return catalog;
  }

  /** A metadata group that has lost entries counts the same revisions again. */
  @Test
  void anotherCatalogWithTheSameRevisionIsRead() {
    var sources = new PendingSources();
    CatalogState lost = watching("old");
    CatalogState next = watching("new");
    assertThat(next.revision()).isEqualTo(lost.revision());

    assertThat(sources.in(lost)).containsExactly(new PendingSources.Source("default", "old"));
    assertThat(sources.in(next)).containsExactly(new PendingSources.Source("default", "new"));
  }
}
