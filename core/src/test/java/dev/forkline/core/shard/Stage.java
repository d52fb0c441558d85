package dev.forkline.core.shard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.caching.CacheEvidence;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.port.Admission;
import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.port.SealKey;
import dev.forkline.core.port.WorkerLosses;
import dev.forkline.core.port.Workers;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.speculation.Outlook;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.speculation.Planner.Plan;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.core.state.Glimpse;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The node around a story's leader: its definitions, one worker, and a planner that obeys. */
final class Stage implements Catalog, Workers, Planner, Admission {
  private record Guess(WorkflowKey workflow, String step, Json args) {}

  /** While true, the planner wakes each workflow every millisecond. */
  boolean planning = true;

  /** If it is set, it plans in place of the one that obeys. */
  @Nullable Planner planner;

  private final CacheEvidence caches = new CacheEvidence();

  boolean connected = true;
  boolean visitorsHaveCome = true;
  List<SealKey> sealKeys = List.of(SealKey.PUBLIC);
  long othersDeadlineMillis = Long.MAX_VALUE;

  /** Who gets the next call that any worker may have. */
  WorkerId picked = Story.WORKER;

  /** Workers that take no calls. */
  final Set<WorkerId> away = new HashSet<>();

  /** While true, the planner says that its reads rest on no guess. */
  boolean sure;

  /** If it is set, the planner asks for these in place of guesses. */
  @Nullable Glimpse glimpse;

  boolean holding;
  @Nullable String heldRunbook;
  @Nullable String heldTool;

  /** Whoever asks whether this tool is held meets a bug. */
  @Nullable String brokenTool;

  /** Whether the cluster may once have run release 0.1. */
  boolean upgraded;

  boolean pausing;
  boolean stale;
  boolean workerStopped;
  boolean cutOff;
  long deafMillis;
  @Nullable String refusal;
  @Nullable Restore restore;
  Guessing guessing = Guessing.DEFAULT;
  int format = Formats.NEWEST;

  /** For the next leader. */
  ReadRoom room = ReadRoom.unlimited();

  ArgsRoom args = ArgsRoom.unlimited();
  long messageBytes = Integer.MAX_VALUE;

  /** Of the workflow that was opened last. */
  @Nullable Outlook outlook;

  private final Map<String, Json> tools = new HashMap<>();
  private Map<String, Json> besideRunbook = tools;
  private final Map<PoolId, StagePool> pools = new HashMap<>();
  private final List<Guess> guesses = new ArrayList<>();
  private final Json runbook;
  private final LongSupplier clock;
  private WorkerLosses losses;

  Stage(List<Document> documents, LongSupplier clock) {
    this.clock = clock;
    losses = new WorkerLosses(clock, 0);
    runbook =
        documents.stream()
            .filter(it -> it.name().equals("story"))
            .findFirst()
            .orElseThrow()
            .source();
    documents.stream()
        .filter(it -> it.kind() == Document.Kind.TOOL)
        .forEach(t -> tools.put(t.name(), t.source()));
  }

  /** The next leader's node has only just started, and knows of no worker that was lost. */
  void restartNode() {
    losses = new WorkerLosses(clock);
  }

  /** From now on the tools change for a newer version of the runbook. */
  void retireRunbook() {
    besideRunbook = Map.copyOf(tools);
  }

  /** The same, and the catalog no longer knows what stood beside this one. */
  void forgetRunbook() {
    besideRunbook = Map.of();
  }

  /** Replaces a tool's whole definition. */
  void replace(String tool, String fields) {
    tools.put(tool, Story.json("{'kind':'tool','name':'%s',%s}".formatted(tool, fields)));
  }

  /** Changes one field of a tool. */
  void dropField(String tool, String field) {
    tools.computeIfPresent(
        tool, (_, source) -> Json.inOrder(((ObjectNode) source.tree()).without(field)));
  }

  void redefine(String tool, String field, Object value) {
    JsonNode node = new JsonMapper().valueToTree(value);
    tools.computeIfPresent(
        tool, (_, source) -> Json.inOrder(((ObjectNode) source.tree()).set(field, node)));
  }

  @Override
  public @Nullable String refusal(String namespace, Priority priority) {
    return refusal;
  }

  void guess(WorkflowKey workflow, String step, Json args) {
    guesses.add(new Guess(workflow, step, args));
  }

  @Override
  public CacheEvidence cacheEvidence() {
    return caches;
  }

  @Override
  public Lookahead open(Outlook outlook) {
    this.outlook = outlook;
    if (planner != null) {
      return planner.open(outlook);
    }
    return new Lookahead() {
      @Override
      public Plan plan(long now) {
        var wants = new ArrayList<Want>();
        for (Step step : outlook.runbook().steps()) {
          for (Guess guess : List.copyOf(guesses)) {
            if (guess.step().equals(step.id())
                && guess.workflow().equals(outlook.submission().key())) {
              guesses.remove(guess);
              if (glimpse != null) {
                var version = outlook.version(step, guess.args()).as(glimpse);
                wants.add(new Want(version, false, new CallGate.Bid(0, 1, false)));
                continue;
              }
              var bid = new CallGate.Bid(1, 1, step.index() == outlook.turn());
              CallGate.Bid offered = sure && !bid.hedge() ? null : bid;
              wants.add(new Want(outlook.version(step, guess.args()), sure, offered));
            }
          }
        }
        return new Plan(wants, planning ? now + 1 : Long.MAX_VALUE);
      }

      @Override
      public void confirmed(Step step, StepRecord record, List<Outlook.Call> calls, long now) {}

      @Override
      public void close(long now) {}
    };
  }

  @Override
  public @Nullable Program program(String namespace, String name) {
    return name.startsWith("story") ? Program.of(runbook, tools) : null;
  }

  @Override
  public long shortestDeadlineMillis(String namespace, String tool) {
    return othersDeadlineMillis;
  }

  @Override
  public @Nullable Tool tool(String namespace, String name) {
    Json source = tools.get(name);
    return source == null ? null : Tool.of(source);
  }

  @Override
  public @Nullable Tool toolBeside(String namespace, String name, String source, String tool) {
    Json beside = besideRunbook.get(tool);
    return beside == null ? null : Tool.of(beside);
  }

  @Override
  public boolean holds(String namespace, String name, String tool) {
    if (tool.equals(brokenTool)) {
      throw new IllegalStateException("a planted bug");
    }
    return holding || name.equals(heldRunbook) || tool.equals(heldTool);
  }

  @Override
  public boolean isHeldByRestore() {
    return holding && restore != null;
  }

  @Override
  public @Nullable Restore restore() {
    return restore;
  }

  @Override
  public boolean mayHaveOlderKeys() {
    return upgraded;
  }

  @Override
  public int format() {
    return format;
  }

  @Override
  public boolean isCurrent() {
    return !stale;
  }

  @Override
  public boolean pausesWrites() {
    return pausing;
  }

  @Override
  public Guessing guessing(String namespace, String name, String tool) {
    return guessing;
  }

  @Override
  public @Nullable WorkerId pick() {
    return connected ? picked : null;
  }

  @Override
  public List<WorkerId> all() {
    return connected ? List.of(Story.WORKER) : List.of();
  }

  @Override
  public boolean takesCalls(WorkerId worker) {
    return !away.contains(worker);
  }

  @Override
  public long clockMillis(WorkerId worker) {
    return clock.getAsLong();
  }

  @Override
  public StagePool pool(PoolId pool) {
    return pools.computeIfAbsent(pool, StagePool::new);
  }

  @Override
  public @Nullable String holderOf(PoolId pool) {
    return pool(pool).deleted ? null : pool(pool).worker.token();
  }

  @Override
  public boolean isBelieved(WorkerId worker) {
    PoolId pool = worker.pool();
    return pool == null || !pool(pool).deleted;
  }

  @Override
  public WorkerLosses losses() {
    return losses;
  }

  @Override
  public ReadRoom readRoom() {
    return room;
  }

  @Override
  public ByteBudget messageBudget(int shards) {
    return new ByteBudget(messageBytes / shards);
  }

  @Override
  public ArgsRoom argsRoom() {
    return args;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public long deafMillis() {
    return deafMillis;
  }

  @Override
  public List<SealKey> sealKeys() {
    return format >= Formats.FOURTH ? sealKeys : List.of();
  }

  @Override
  public boolean hasStopped(WorkerId worker) {
    return workerStopped;
  }

  @Override
  public BooleanSupplier summon(int shard, int shards, List<WorkerId> named) {
    return () -> visitorsHaveCome;
  }
}
