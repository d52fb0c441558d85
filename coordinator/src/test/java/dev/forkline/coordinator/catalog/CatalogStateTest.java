package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogStateTest {
  private static final String NS = Namespace.DEFAULT;
  private static final long DAY = Duration.ofDays(1).toMillis();

  private CatalogState state = CatalogState.initial();
  private long now;

  @BeforeEach
  void defineARunbook() {
    make(tool(ToolEffect.WRITE, List.of()));
    make(runbook(1, ToolEffect.WRITE));
  }

  @Test
  void aLateRetryDoesNotUndoALaterChange() {
    Command release = Command.of("ana", 0, new Change.ReleaseWrites(Level.CLUSTER));
    make(new Change.HoldWrites(Level.CLUSTER, "first"));
    Verdict first = apply(release);
    make(new Change.HoldWrites(Level.CLUSTER, "second"));

    assertThat(apply(release)).isEqualTo(first);
    assertThat(local().holds(NS, "r", "page")).isTrue();
  }

  @Test
  void aLateRetryOfACommandThatChangedNothingStillChangesNothing() {
    Command release = Command.of("ana", 0, new Change.ReleaseWrites(Level.CLUSTER));
    apply(release);
    make(new Change.HoldWrites(Level.CLUSTER, "later"));

    apply(release);

    assertThat(local().holds(NS, "r", "page")).isTrue();
  }

  @Test
  void aChangeCheckedAgainstOlderDefinitionsIsStale() {
    String checked = runbook(1, ToolEffect.WRITE).source().digest();
    make(runbook(2, ToolEffect.WRITE));
    assertThat(cause(tool(ToolEffect.READ, List.of(checked)))).isEqualTo(Verdict.Cause.STALE);

    make(tool(ToolEffect.READ, List.of(runbook(2, ToolEffect.WRITE).source().digest())));
    assertThat(cause(runbook(3, ToolEffect.WRITE))).isEqualTo(Verdict.Cause.STALE);
  }

  @Test
  void deletingAHeldRunbookCannotReleaseItsWrites() {
    make(new Change.HoldWrites(Level.runbook(NS, "r"), ""));

    assertThat(cause(new Change.DeleteRunbook(NS, "r"))).isEqualTo(Verdict.Cause.CONFLICT);
    assertThat(local().holds(NS, "r", "page")).isTrue();
    assertThat(local().holds(NS, "other", "page")).isFalse();
  }

  @Test
  void aDeletedRunbookOrToolCanBeHeldButAMistypedOneCannot() {
    make(new Change.DeleteRunbook(NS, "r"));
    make(new Change.DeleteTool(NS, "page"));

    for (Level level : List.of(Level.runbook(NS, "r"), Level.tool(NS, "page"))) {
      make(new Change.HoldWrites(level, ""));
      assertThat(local().holds(NS, "r", "page")).isTrue();
      make(new Change.ReleaseWrites(level));
      assertThat(local().holds(NS, "r", "page")).isFalse();
    }
    make(new Change.PutNamespace("other"));
    for (Level level : List.of(Level.runbook(NS, "page"), Level.runbook("other", "r"))) {
      assertThat(cause(new Change.HoldWrites(level, ""))).isEqualTo(Verdict.Cause.NOT_FOUND);
    }
  }

  @Test
  void theStrictestGuessingSettingWins() {
    assertThat(local().guessing(NS, "r", "page")).isEqualTo(Guessing.DEFAULT);
    make(new Change.SetGuessing(Level.namespace(NS), new Guessing(true, null, true)));
    assertThat(local().guessing(NS, "r", "page").unlimited()).isTrue();

    make(new Change.SetGuessing(Level.tool(NS, "page"), new Guessing(true, 0.1, false)));
    make(new Change.SetGuessing(Level.runbook(NS, "r"), new Guessing(false, 0.5, false)));

    assertThat(local().guessing(NS, "r", "page")).isEqualTo(new Guessing(false, 0.1, false));
    assertThat(local().guessing("other", "r", "page")).isEqualTo(Guessing.DEFAULT);
  }

  @Test
  void aProgramFollowsItsTools() {
    var catalog = local();
    Program before = requireNonNull(catalog.program(NS, "r"));
    make(tool(ToolEffect.READ, List.of(before.runbook().digest())));
    catalog.update(state);

    assertThat(requireNonNull(catalog.program(NS, "r")).digest()).isNotEqualTo(before.digest());
    assertThat(catalog.program(NS, "nope")).isNull();
  }

  @Test
  void aLostProgramIsFoundAmongReplacedVersionsAndThenInTheNodesStores() {
    Program first = requireNonNull(local().program(NS, "r"));
    apply(Command.of("ana", now, runbook(2, ToolEffect.WRITE)).in(Formats.FOURTH));
    var catalog = local();
    assertThat(catalog.program(NS, "r")).isNotEqualTo(first);
    assertThat(catalog.findProgram(NS, "r", first.digest())).isEqualTo(first);

    assertThat(catalog.findProgram(NS, "deleted", first.digest())).isNull();
    catalog.findingProgramsIn(_ -> Optional.of(first));
    assertThat(catalog.findProgram(NS, "deleted", first.digest())).isEqualTo(first);
  }

  @Test
  void anAlertIsRememberedForAsLongAsItIsHeardOf() {
    var firing = new WorkflowKey(NS, "firing");
    make(new Change.RememberAlerts(List.of(firing, new WorkflowKey(NS, "silent"))));
    for (int week = 0; week < 10; week++) {
      now += 7 * DAY;
      make(new Change.RememberAlerts(List.of(firing)));
    }

    assertThat(state.alerts()).containsOnlyKeys(firing.toString());
  }

  @Test
  void oldVersionsAndAuditEntriesGo() {
    IntStream.rangeClosed(2, 30).forEach(n -> make(runbook(n, ToolEffect.WRITE)));
    for (int i = 0; i < CatalogLimits.KEPT_AUDIT_ENTRIES; i++) {
      state = state.apply(new Command("c" + i, "ana", 0, new Change.Note(null, "noted"))).state();
    }

    var versions =
        requireNonNull(requireNonNull(state.namespaces().get(NS)).runbooks().get("r")).versions();
    assertThat(versions).map(Definition::version).hasSize(CatalogLimits.KEPT_VERSIONS).endsWith(30);
    assertThat(state.audit())
        .hasSize(CatalogLimits.KEPT_AUDIT_ENTRIES)
        .allMatch(entry -> entry.action().equals("noted"));
  }

  @Test
  void aSnapshotGivesBackTheSameState() {
    make(new Change.CreateToken(Token.hash("secret"), "bot", NS, Role.RUN));
    make(new Change.HoldWrites(Level.tool(NS, "page"), "drill"));
    make(new Change.SetGuessing(Level.CLUSTER, new Guessing(true, 0.5, false)));
    make(
        new Change.PutAlertRoutes(
            NS,
            List.of(
                new AlertRoute(Map.of("a", "b"), "r", null, Mode.SERIAL, null, null, null, null))));
    make(new Change.RememberAlerts(List.of(new WorkflowKey(NS, "w"))));

    assertThat(Codec.decode(Codec.encode(state), CatalogState.class)).isEqualTo(state);
  }

  private static Change.PutTool tool(ToolEffect effect, List<String> checked) {
    return new Change.PutTool(NS, "page", Json.parse("\"" + effect + "\""), effect, checked);
  }

  private static Change.PutRunbook runbook(int text, ToolEffect effect) {
    return new Change.PutRunbook(
        NS, "r", Json.parse(Integer.toString(text)), Map.of("page", effect));
  }

  private void make(Change change) {
    assertThat(apply(Command.of("ana", now, change))).isInstanceOf(Verdict.Accepted.class);
  }

  private Verdict.Cause cause(Change change) {
    return ((Verdict.Refused) apply(Command.of("ana", now, change))).cause();
  }

  private Verdict apply(Command command) {
    CatalogState.Applied applied = state.apply(Codec.decode(Codec.encode(command), Command.class));
    state = applied.state();
    return applied.verdict();
  }

  private LocalCatalog local() {
    var catalog = new LocalCatalog(() -> Formats.NEWEST, () -> true);
    catalog.update(state);
    return catalog;
  }
}
