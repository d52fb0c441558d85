package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.RunbookVersion;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's latest catalog, indexed for the leaders, which ask at every step. Thread-safe. */
public final class LocalCatalog implements Catalog {
  private final IntSupplier format;
  private final BooleanSupplier isCurrent;
  private volatile BooleanSupplier unsafe = () -> false;
  private volatile Function<String, Optional<Program>> storedPrograms = _ -> Optional.empty();
  private volatile boolean fresh;
  private volatile Index index = new Index(CatalogState.initial(), null);

  public LocalCatalog(IntSupplier format, BooleanSupplier isCurrent) {
    this.isCurrent = isCurrent;
    this.format = format;
  }

  @Override
  public boolean isCurrent() {
    return isCurrent.getAsBoolean();
  }

  @Override
  public int format() {
    return format.getAsInt();
  }

  /** From now on, writes pause whenever this says so. */
  public LocalCatalog pausingWhile(BooleanSupplier unsafe) {
    this.unsafe = unsafe;
    return this;
  }

  @Override
  public boolean pausesWrites() {
    return unsafe.getAsBoolean();
  }

  /** Says whether the cluster is known to have begun with no data from release 0.1. */
  public void setFresh(boolean known) {
    fresh = known;
  }

  @Override
  public boolean mayHaveOlderKeys() {
    return !fresh;
  }

  @Override
  public long edition() {
    return index.edition;
  }

  public CatalogState state() {
    return index.state;
  }

  /** Its revision is lower than the last if the metadata group has lost entries. */
  public synchronized void update(CatalogState state) {
    index = new Index(state, index);
  }

  @Override
  public @Nullable Program program(String namespace, String runbook) {
    OpenNamespace in = state().volumes().open(namespace);
    return in == null ? null : in.program(runbook);
  }

  /** {@code stores} gives the program of a digest, if any of this node's replicas has it. */
  public void findingProgramsIn(Function<String, Optional<Program>> stores) {
    storedPrograms = stores;
  }

  @Override
  public @Nullable Program findProgram(String namespace, String runbook, String digest) {
    return Stream.ofNullable(state().volumes().open(namespace))
        .flatMap(in -> in.keptPrograms(runbook))
        .filter(program -> program.digest().equals(digest))
        .findFirst()
        .or(() -> storedPrograms.apply(digest))
        .orElse(null);
  }

  @Override
  public RunbookVersion.@Nullable Fit latestVersion(String namespace, String runbook) {
    OpenNamespace in = state().volumes().open(namespace);
    return in == null ? null : in.latestVersion(runbook);
  }

  @Override
  public RunbookVersion olderVersion(String namespace, String runbook, int number) {
    OpenNamespace in = state().volumes().open(namespace);
    RunbookVersion found = in == null ? null : in.olderVersion(runbook, number);
    return found != null ? found : Catalog.super.olderVersion(namespace, runbook, number);
  }

  @Override
  public List<Json> callers(String namespace, String tool) {
    Namespace in = state().namespaces().get(namespace);
    return in == null
        ? List.of()
        : in.callersOf(tool).keySet().stream()
            .flatMap(runbook -> Stream.ofNullable(in.runbooks().get(runbook)))
            .flatMap(entry -> entry.versions().stream())
            .map(Definition::source)
            .toList();
  }

  @Override
  public long shortestDeadlineMillis(String namespace, String tool) {
    return state().volumes().deadlines(namespace).shortestOfTool(tool, System.currentTimeMillis());
  }

  @Override
  public long shortestDeadlineAt(String namespace, String server) {
    return state().volumes().deadlines(namespace).shortestAt(server, System.currentTimeMillis());
  }

  @Override
  public boolean hasWriteWithDeadlineAt(String namespace, String server) {
    return state().volumes().deadlines(namespace).hasWriteAt(server, System.currentTimeMillis());
  }

  @Override
  public long shortestDeadlineAt(String server) {
    return index.serverDeadlines.at(server, System.currentTimeMillis());
  }

  /** A copy that is not current may lack a closing, so that is asked first. */
  @Override
  public boolean takesWorkflows(String namespace) {
    if (!isCurrent()) {
      return false;
    }
    CatalogState now = state();
    return now.namespaces().containsKey(namespace)
        && !now.removalsSoFar().closed().containsKey(namespace);
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    Namespace in = state().namespaces().get(namespace);
    return in == null ? null : in.tool(name);
  }

  @Override
  public @Nullable Tool toolBeside(String namespace, String runbook, String source, String tool) {
    OpenNamespace in = state().volumes().open(namespace);
    return in == null ? null : in.toolBeside(runbook, source, tool);
  }

  /** Why the namespace may not call the tool that has this source, or null if it may. */
  public @Nullable String whyBarred(String namespace, Json tool) {
    OpenNamespace in = state().volumes().open(namespace);
    return in == null ? null : in.whyBarred(tool);
  }

  @Override
  public boolean mayCall(String namespace, Tool tool) {
    return whyBarred(namespace, tool.source()) == null;
  }

  @Override
  public Map<String, Integer> serverLimits() {
    return index.serverLimits;
  }

  @Override
  public boolean holds(String namespace, String runbook, String tool) {
    Set<Level> held = index.held;
    return !held.isEmpty() && !Collections.disjoint(held, levels(namespace, runbook, tool));
  }

  @Override
  public @Nullable String holderOf(PoolId pool) {
    return state().tokenTable().holderOf(pool);
  }

  @Override
  public @Nullable Restore restore() {
    return state().restore();
  }

  @Override
  public boolean isHeldByRestore() {
    return Restoration.isHolding(state());
  }

  @Override
  public Guessing guessing(String namespace, String runbook, String tool) {
    Map<Level, Guessing> rules = index.guessing;
    Guessing strictest = null;
    if (!rules.isEmpty()) {
      for (Level level : levels(namespace, runbook, tool)) {
        Guessing rule = rules.get(level);
        if (rule != null) {
          strictest = strictest == null ? rule : stricter(strictest, rule);
        }
      }
    }
    return requireNonNullElse(strictest, Guessing.DEFAULT);
  }

  private static Guessing stricter(Guessing a, Guessing b) {
    Double budget = a.budget();
    if (budget == null || (b.budget() != null && b.budget() < budget)) {
      budget = b.budget();
    }
    return new Guessing(a.enabled() && b.enabled(), budget, a.unlimited() && b.unlimited());
  }

  private static List<Level> levels(String namespace, String runbook, String tool) {
    return List.of(
        Level.CLUSTER,
        Level.namespace(namespace),
        Level.runbook(namespace, runbook),
        Level.tool(namespace, tool));
  }

  private static final class Index {
    final long edition;
    final CatalogState state;
    final Set<Level> held;
    final Map<String, Integer> serverLimits;
    final Map<Level, Guessing> guessing;
    final ServerDeadlines serverDeadlines;

    /** Most changes leave the lists of controls as they are, and so their indexes too. */
    @SuppressWarnings("ReferenceEquality")
    Index(CatalogState state, @Nullable Index before) {
      edition = before == null ? 0 : before.edition + 1;
      this.state = state;
      serverDeadlines = new ServerDeadlines(state.volumes());
      serverLimits =
          before != null && before.state.servers() == state.servers()
              ? before.serverLimits
              : state.serverLimits().stream()
                  .collect(Collectors.toMap(ServerLimit::server, ServerLimit::maxConcurrency));
      held =
          before != null && before.state.holds() == state.holds()
              ? before.held
              : state.holds().stream().map(Hold::level).collect(Collectors.toSet());
      guessing =
          before != null && before.state.guessing() == state.guessing()
              ? before.guessing
              : state.guessing().stream()
                  .collect(Collectors.toMap(GuessingRule::level, GuessingRule::setting));
    }
  }
}
