package dev.forkline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShortestDeadlineTest {
  private static final String NS = Namespace.DEFAULT;

  private CatalogState state = CatalogState.initial();
  private long now;

  @Test
  void onlyTheRunbooksThatCallAToolCount() {
    List.of("page", "chat", "idle").forEach(this::defineTool);
    defineRunbook("patient", "page", "");
    defineRunbook("slow", "page", "'deadline':'1h',");
    defineRunbook("quick", "page", "'deadline':'1m',");
    defineRunbook("other", "chat", "'deadline':'1s',");
    var catalog = new LocalCatalog(() -> Formats.NEWEST, () -> true);
    catalog.update(state);

    assertThat(catalog.shortestDeadlineMillis(NS, "page")).isEqualTo(60_000);
    assertThat(catalog.shortestDeadlineMillis(NS, "idle")).isEqualTo(Long.MAX_VALUE);
    assertThat(catalog.shortestDeadlineMillis("gone", "page")).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void atAServerTheCallersOfAllItsToolsDo() {
    List.of("page", "chat").forEach(this::defineTool);
    defineRunbook("slow", "page", "'deadline':'1h',");
    defineRunbook("quick", "chat", "'deadline':'1m',");
    var catalog = new LocalCatalog(() -> Formats.NEWEST, () -> true);
    catalog.update(state);

    assertThat(catalog.shortestDeadlineAt("127.0.0.1:80")).isEqualTo(60_000);
    assertThat(catalog.shortestDeadlineAt("127.0.0.1:81")).isEqualTo(Long.MAX_VALUE);
    assertThat(catalog.shortestDeadlineAt(NS, "127.0.0.1:80")).isEqualTo(60_000);
    assertThat(catalog.shortestDeadlineAt("other", "127.0.0.1:80")).isEqualTo(Long.MAX_VALUE);
    assertThat(catalog.hasWriteWithDeadlineAt(NS, "127.0.0.1:80")).isTrue();
    assertThat(catalog.hasWriteWithDeadlineAt("other", "127.0.0.1:80")).isFalse();
  }

  @Test
  void aReplacedVersionCountsWhileItsWorkflowsCanRun() {
    List.of("page", "chat").forEach(this::defineTool);
    defineRunbook("triage", "page", "'deadline':'1m',");
    now = 100_000;
    defineRunbook("triage", "chat", "'deadline':'1h',");

    Deadlines deadlines = state.volumes().deadlines(NS);

    assertThat(deadlines.shortestOfTool("page", 159_999)).isEqualTo(60_000);
    assertThat(deadlines.shortestOfTool("chat", 159_999)).isEqualTo(3_600_000);
    assertThat(deadlines.shortestAt("127.0.0.1:80", 159_999)).isEqualTo(60_000);
    assertThat(deadlines.shortestOfTool("page", 160_000)).isEqualTo(Long.MAX_VALUE);
    assertThat(deadlines.shortestAt("127.0.0.1:80", 160_000)).isEqualTo(3_600_000);
  }

  private void defineTool(String name) {
    Json source =
        json("{'kind':'tool','name':'" + name + "','effect':'write','url':'http://127.0.0.1/'}");
    make(new Change.PutTool(NS, name, source, ToolEffect.WRITE, List.of()));
  }

  private void defineRunbook(String name, String tool, String fields) {
    Json source =
        json(
            "{'kind':'runbook','name':'%s',%s'steps':[{'id':'a','tool':'%s'}]}"
                .formatted(name, fields, tool));
    make(new Change.PutRunbook(NS, name, source, Map.of(tool, ToolEffect.WRITE)));
  }

  private static Json json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }

  private void make(Change change) {
    state = state.apply(Command.of("ana", now, change).in(Formats.NEWEST)).state();
  }
}
