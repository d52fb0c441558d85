package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Restore;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.oracle.Oracle;
import dev.forkline.sim.script.Front;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hosts and logs of one simulation. */
public final class Cluster {
  final World world;
  final Setting setting;
  final Oracle oracle;
  final Network network;
  final ToolServer tools;
  final Nemesis nemesis;
  final Liars liars;
  final MetadataLog metadata;
  final List<Coordinator> coordinators = new ArrayList<>();
  final List<Worker> workers = new ArrayList<>();
  final List<ShardLog> logs = new ArrayList<>();
  Definitions definitions;
  long lives;

  /** A namespace and a tool, at which every leader meets a planted bug. */
  @Nullable String brokenTool;

  @Nullable Restore restore;
  Consumer<Batch> onCommit = _ -> {};
  private final Map<WorkerId, Worker> everyWorker = new HashMap<>();

  public Cluster(World world, Setting setting, Oracle oracle) {
    this.world = world;
    this.setting = setting;
    this.oracle = oracle;
    network = new Network(world);
    tools = new ToolServer(world, setting.front(), oracle);
    nemesis = new Nemesis(this);
    liars = new Liars(this);
    metadata = new MetadataLog(this);
    definitions = define();
  }

  private Definitions define() {
    var runbooks = new HashMap<String, Json>();
    for (Script script : setting.scripts()) {
      Json source = script.source();
      world.tell("runbook", source::toString);
      runbooks.put(script.name(), source);
    }
    var guessing = new Catalog.Guessing(true, null, setting.unlimitedGuessing());
    var defined = new Definitions(runbooks, Map.of(), Set.of(), guessing);
    for (String name : Toolbox.ALL) {
      defined = defined.with(defineTool(name));
    }
    return defined;
  }

  Tool defineTool(String name) {
    Tool plain =
        Toolbox.define(name, setting.declaredLimits(), setting.sharesReads(), world.dice());
    Tool placed = setting.pooled() ? Toolbox.place(plain, world.dice()) : plain;
    Tool tool = setting.front() == Front.POST ? placed : Toolbox.readByGet(placed);
    world.tell("tool", () -> tool.source().toString());
    return tool;
  }

  /** Starts every host, and the faults. */
  public void start() {
    for (int index = 0; index < setting.workers(); index++) {
      workers.add(newWorker("w" + index, null));
    }
    if (setting.pooled()) {
      setting.namespaces().forEach(this::startPools);
    }
    for (int index = 0; index < setting.coordinators(); index++) {
      coordinators.add(new Coordinator(this, "c" + index));
    }
    for (int shard = 0; shard < setting.shards(); shard++) {
      logs.add(new ShardLog(this, shard));
    }
    reviewLinks();
    logs.forEach(ShardLog::elect);
    nemesis.start();
    if (world.mix().has(Fault.WORKFLOW_BUG)) {
      String tool =
          world.dice().among(setting.namespaces()) + "/" + world.dice().among(Toolbox.ALL);
      brokenTool = world.dice().chance(0.3) ? tool : null;
      long mendedAt = world.calmAt() + PlantedBugs.MENDED_AFTER_CALM_MILLIS;
      world.after(mendedAt - world.now(), () -> logs.forEach(ShardLog::depose));
    }
  }

  private void startPools(String namespace) {
    for (String name : Toolbox.POOLS) {
      String token = new PoolId(namespace, name).holderOf("0".repeat(64));
      for (int index = world.dice().between(1, 2); index > 0; index--) {
        workers.add(newWorker(name + index, token));
      }
    }
  }

  private Worker newWorker(String name, @Nullable String token) {
    var worker = new Worker(this, new WorkerId(name, Integer.toString(everyWorker.size()), token));
    everyWorker.put(worker.id, worker);
    return worker;
  }

  void restart(Host host) {
    world.tell(host, () -> "starts again");
    if (host instanceof Worker worker) {
      workers.set(workers.indexOf(worker), newWorker(worker.id.name(), worker.id.token()));
    } else {
      coordinators.set(coordinators.indexOf((Coordinator) host), new Coordinator(this, host.name));
    }
  }

  Worker worker(WorkerId id) {
    return requireNonNull(everyWorker.get(id));
  }

  Coordinator coordinator(String name) {
    return coordinators.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  ShardLog logOf(WorkflowKey workflow) {
    return logs.get(workflow.shard(metadata.shards()));
  }

  void reviewLinks() {
    coordinators.forEach(node -> node.run(node.links::review));
  }

  /** Sends to the node that the sender takes for the shard's leader, which it may no longer be. */
  void toLeader(@Nullable Host from, int shard, Consumer<Term> arrival) {
    Coordinator node = logs.get(shard).believedLeader();
    if (node != null) {
      network.send(from, node, () -> node.withTerm(shard, arrival));
    }
  }

  /** What is still unfinished or still held, or null once everything has returned to zero. */
  public @Nullable String leftovers() {
    return Stream.of(
            logs.stream().map(ShardLog::leftovers),
            coordinators.stream().map(Coordinator::leftovers),
            workers.stream().map(Worker::leftovers))
        .flatMap(each -> each)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
