package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This node's latest catalog, indexed for the leaders, which ask at every step. Thread-safe. */
public final class LocalCatalog implements Catalog {
  private final IntSupplier format;
  private volatile BooleanSupplier unsafe = () -> false;
  private volatile Index index = new Index(CatalogState.INITIAL);

  public LocalCatalog(IntSupplier format) {
    this.format = format;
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

  public CatalogState state() {
    return index.state;
  }

  /** Takes a newer state. One that is not newer is ignored. */
  public synchronized void update(CatalogState state) {
    if (state.revision() > state().revision()) {
      index = new Index(state);
    }
  }

  @Override
  public @Nullable Program program(String namespace, String runbook) {
    Index now = index;
    Namespace in = now.state.namespaces().get(namespace);
    if (in == null || !in.runbooks().containsKey(runbook)) {
      return null;
    }
    return now.programs.computeIfAbsent(Level.runbook(namespace, runbook), _ -> link(in, runbook));
  }

  private static Program link(Namespace in, String name) {
    Namespace.RunbookEntry runbook = requireNonNull(in.runbooks().get(name));
    var tools = new HashMap<String, Json>();
    for (String tool : runbook.tools()) {
      tools.put(tool, requireNonNull(in.tools().get(tool)).current().source());
    }
    return Program.of(runbook.current().source(), tools);
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    Namespace in = state().namespaces().get(namespace);
    return in == null ? null : in.tool(name);
  }

  /** Why the namespace may not call the tool that has this source, or null if it may. */
  public @Nullable String whyBarred(String namespace, Json tool) {
    Index now = index;
    HostLimit limit = now.state.namespaces().getOrDefault(namespace, Namespace.EMPTY).hosts();
    return limit == null
        ? null
        : now.objections
            .computeIfAbsent(
                Map.entry(namespace, tool),
                _ -> Optional.ofNullable(limit.objection(Tool.of(tool))))
            .orElse(null);
  }

  /** Whether some namespace that has a tool of this name may not call this one. */
  public boolean barsAnywhere(Json tool) {
    Index now = index;
    String name = now.limited.isEmpty() ? "" : Tool.of(tool).name();
    return now.limited.entrySet().stream()
        .anyMatch(
            in -> in.getValue().tools().containsKey(name) && whyBarred(in.getKey(), tool) != null);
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
  public @Nullable Restore restore() {
    return state().restore();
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
    final CatalogState state;
    final Set<Level> held;
    final Map<String, Integer> serverLimits;
    final Map<Level, Guessing> guessing;
    final Map<Level, Program> programs = new ConcurrentHashMap<>();
    final Map<String, Namespace> limited;
    final Map<Map.Entry<String, Json>, Optional<String>> objections = new ConcurrentHashMap<>();

    Index(CatalogState state) {
      this.state = state;
      limited = new HashMap<>(state.namespaces());
      limited.values().removeIf(in -> in.hosts() == null);
      serverLimits =
          state.serverLimits().stream()
              .collect(Collectors.toMap(ServerLimit::server, ServerLimit::maxConcurrency));
      held = state.holds().stream().map(Hold::level).collect(Collectors.toSet());
      guessing =
          state.guessing().stream()
              .collect(Collectors.toMap(GuessingRule::level, GuessingRule::setting));
    }
  }
}
