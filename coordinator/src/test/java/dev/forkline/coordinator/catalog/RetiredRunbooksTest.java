package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which tool stood beside a version of a runbook last. */
class RetiredRunbooksTest {
  private static final String NS = Namespace.DEFAULT;

  private CatalogState state = CatalogState.initial();
  private int format = Formats.NEWEST;

  @Test
  void aVersionFollowsItsToolUntilItIsReplaced() {
    make(define("a", 1));
    make(tool("mended"));
    assertThat(beside(1)).isEqualTo("mended");

    make(define("b", 2));
    make(tool("c"));
    assertThat(beside(1)).isEqualTo("mended");
    assertThat(beside(2)).isEqualTo("c");
  }

  @Test
  void thatOutlastsTheKeptVersionsAndTheDeletionOfBoth() {
    make(define("a", 0));
    for (int text = 1; text <= CatalogLimits.KEPT_VERSIONS + 1; text++) {
      make(runbook(text));
    }
    make(tool("b"));
    make(new Change.DeleteRunbook(NS, "r"));
    make(new Change.DeleteTool(NS, "t"));
    state = state.withNamespaces(Map.of(NS, PackedNamespaces.unpack(PackedNamespaces.pack(in()))));

    assertThat(beside(0)).isEqualTo("a");
    assertThat(beside(CatalogLimits.KEPT_VERSIONS + 1)).isEqualTo("b");
    assertThat(in().retiredSoFar().formerTools()).hasSize(2);
  }

  @Test
  void aVersionThatComesBackFollowsItsToolAgain() {
    make(define("a", 1));
    make(define("b", 2));
    make(define("c", 1));
    make(define("d", 3));

    assertThat(beside(1)).isEqualTo("c");
    assertThat(in().retiredSoFar().formerTools()).hasSize(2);
  }

  @Test
  void theOldestVersionsGiveWayToTheBoundOnFormerTools() {
    String large = "x".repeat(3 << 20);
    for (int text = 1; text <= 8; text++) {
      make(define(text + large, text));
    }

    assertThat(beside(2)).isNull();
    assertThat(beside(3)).startsWith("3");
  }

  @Test
  void nothingIsKeptWhileAnOlderNodeMayApplyTheSameCommands() {
    format = Formats.THIRD;
    make(tool("a"));
    make(runbook(1));
    make(runbook(2));

    assertThat(in().retired()).isNull();
  }

  @Test
  void aChangeIsStaleOnceACallerHasComeThatItWasNotJudgedWith() {
    make(tool("a"));
    List<Change.PutTool> tools = List.of(tool("b"));
    var judged = new Change.Define(NS, tools, List.of(), in().basisOf(tools, List.of()));
    make(runbook(1));

    assertThat(state.apply(Command.of("ana", 0, judged)).verdict())
        .isInstanceOfSatisfying(
            Verdict.Refused.class, it -> assertThat(it.cause()).isEqualTo(Verdict.Cause.STALE));
  }

  private @Nullable String beside(int text) {
    var catalog = new LocalCatalog(() -> format, () -> true);
    catalog.update(state);
    Tool tool = catalog.toolBeside(NS, "r", runbook(text).source().digest(), "t");
    return tool == null ? null : tool.source().tree().path("description").asText();
  }

  private Change.Define define(String description, int text) {
    List<Change.PutTool> tools = List.of(tool(description));
    List<Change.PutRunbook> runbooks = List.of(runbook(text));
    return new Change.Define(NS, tools, runbooks, in().basisOf(tools, runbooks));
  }

  private static Change.PutTool tool(String description) {
    String source =
        "{'kind':'tool','name':'t','effect':'write','url':'http://a/','description':'%s'}";
    return new Change.PutTool(
        NS,
        "t",
        Json.parse(source.replace('\'', '"').formatted(description)),
        ToolEffect.WRITE,
        List.of());
  }

  private static Change.PutRunbook runbook(int text) {
    return new Change.PutRunbook(NS, "r", Json.parse("" + text), Map.of("t", ToolEffect.WRITE));
  }

  private Namespace in() {
    return requireNonNull(state.namespaces().get(NS));
  }

  private void make(Change change) {
    CatalogState.Applied applied = state.apply(Command.of("ana", 0, change).in(format));
    assertThat(applied.verdict()).isInstanceOf(Verdict.Accepted.class);
    state = applied.state();
  }
}
