package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.process.FileTrees;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.Address;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real coordinators and workers in this process, on loopback, with real disks. */
final class TestCluster implements AutoCloseable {
  static final long PATIENCE_MILLIS = 60_000;

  final TestTools tools = new TestTools();
  private final Path root;
  private final long replaceAfterMillis;
  private final String token = UUID.randomUUID().toString();
  private final Map<String, NodeConfig> configs = new TreeMap<>();
  private final Map<String, RunningCoordinator> running = new ConcurrentHashMap<>();
  private final List<Address> seeds = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();

  /** Describes the first coordinators, and neither founds nor starts them. */
  TestCluster(Path root, int coordinators) throws IOException {
    this(root, coordinators, 0);
  }

  TestCluster(Path root, int coordinators, long replaceAfterMillis) throws IOException {
    this.replaceAfterMillis = replaceAfterMillis;
    this.root = root;
    for (int i = 0; i < coordinators; i++) {
      seeds.add(Address.parse(Contact.of(describe("c" + i)).linkAddress()));
    }
  }

  static TestCluster start(Path root, int coordinators, int shards) throws IOException {
    return start(new TestCluster(root, coordinators), shards);
  }

  static TestCluster start(TestCluster cluster, int shards) throws IOException {
    var founding = new Founding("test", cluster.contacts(), shards, 3);
    for (NodeConfig config : cluster.configs()) {
      Coordinator.found(config, founding);
    }
    cluster.startAll();
    cluster.defineRunbooks();
    return cluster;
  }

  List<NodeConfig> configs() {
    return List.copyOf(configs.values());
  }

  List<Contact> contacts() {
    return configs().stream().map(Contact::of).toList();
  }

  void startAll() throws IOException {
    for (String id : configs.keySet()) {
      start(id);
    }
    startWorkers(2);
    awaitReady();
  }

  void startWorkers(int inAll) {
    while (workers.size() < inAll) {
      String name = "w" + workers.size();
      var config = new NodeConfig(name, "a", seeds, token, null, new NodeConfig.Worker(null, 1));
      workers.add(Worker.start(name, config, new Secrets(null, Map.of())));
    }
  }

  /** Starts a coordinator with whatever its directory holds. A new id makes a new one. */
  RunningCoordinator start(String id) throws IOException {
    NodeConfig config = configs.containsKey(id) ? requireNonNull(configs.get(id)) : describe(id);
    var node = new RunningCoordinator(CoordinatorWiring.start(config, Observer.NONE));
    running.put(id, node);
    return node;
  }

  /** Gives a coordinator a config that names only these others. */
  void seed(String id, String... others) throws IOException {
    NodeConfig old = configs.containsKey(id) ? requireNonNull(configs.get(id)) : describe(id);
    List<Address> addresses =
        Stream.of(others)
            .map(
                other ->
                    Address.parse(Contact.of(requireNonNull(configs.get(other))).linkAddress()))
            .toList();
    configs.put(id, new NodeConfig(id, old.zone(), addresses, token, null, old.duties()));
  }

  RunningCoordinator node(String id) {
    return requireNonNull(running.get(id));
  }

  Collection<RunningCoordinator> nodes() {
    return running.values();
  }

  RunningCoordinator any() {
    List<RunningCoordinator> all = List.copyOf(running.values());
    return all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  Worker worker(int index) {
    return workers.get(index);
  }

  /** As on SIGTERM. */
  void stop(String id) {
    node(id).handOff();
    requireNonNull(running.remove(id)).close();
  }

  void wipe(String id) throws IOException {
    FileTrees.delete(root.resolve(id));
  }

  void damageFounding(String id) throws IOException {
    Files.write(root.resolve(id).resolve("founding"), new byte[0]);
  }

  void awaitReady() {
    for (RunningCoordinator node : nodes()) {
      await(node.id() + " to be ready", node::whyNotReady);
    }
  }

  /** Polls until {@code obstacle} gives null, and else fails with what it last gave. */
  static void await(String what, Supplier<? extends @Nullable Object> obstacle) {
    long until = ClusterClock.monotonicMillis() + PATIENCE_MILLIS;
    for (Object left = obstacle.get(); left != null; left = obstacle.get()) {
      if (ClusterClock.monotonicMillis() > until) {
        throw new AssertionError("Gave up waiting for " + what + ": " + left);
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(50));
    }
  }

  Verdict change(Change change) {
    return any().change(Command.of("root", 0, change)).join();
  }

  void defineRunbook(String name, String steps, Map<String, ToolEffect> uses) {
    String source =
        "{\"kind\": \"runbook\", \"name\": \"%s\", \"steps\": [%s]}".formatted(name, steps);
    assertThat(change(new Change.PutRunbook("default", name, Json.parse(source), uses)))
        .isInstanceOf(Verdict.Accepted.class);
  }

  static Request.Submit submission(String id, String runbook) {
    Json input = Json.parse("{\"name\":\"" + id + "\"}");
    return new Request.Submit(key(id), runbook, input, Mode.SPECULATIVE, false, "test", null);
  }

  static Request.Get untilNot(Status status, String id) {
    return new Request.Get(key(id), 0, PATIENCE_MILLIS, status, Integer.MAX_VALUE);
  }

  static WorkflowKey key(String id) {
    return new WorkflowKey("default", id);
  }

  Reply.Found ask(Request request) {
    return found(any().ask(request, PATIENCE_MILLIS).join());
  }

  static Reply.Found found(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Found.class);
    return (Reply.Found) reply;
  }

  @Override
  public void close() {
    workers.forEach(Worker::close);
    running.values().parallelStream().forEach(RunningCoordinator::close);
    tools.close();
  }

  void defineRunbooks() {
    defineTool("echo", ToolEffect.READ, "read");
    defineTool("page", ToolEffect.WRITE, "write");
    String look =
        """
        {"id": "look", "tool": "echo", "args": {"name": "${{ input.name }}"}}""";
    String page =
        """
        {"id": "page", "tool": "page", "args": {"name": "${{ steps.look.name }}"}""";
    String shared = ", \"idempotency_key\": \"storm\", \"idempotency_window\": \"1h\"}";
    var both = Map.of("echo", ToolEffect.READ, "page", ToolEffect.WRITE);
    defineRunbook("page", look + "," + page + "}", both);
    defineRunbook("page-once", look + "," + page + shared, both);
    defineRunbook(
        "ask-first",
        look + ", {\"id\": \"ok\", \"approval\": {\"message\": \"Page?\"}}," + page + "}",
        both);
  }

  private void defineTool(String name, ToolEffect effect, String word) {
    String source =
        "{\"kind\": \"tool\", \"name\": \"%s\", \"effect\": \"%s\", \"url\": \"%s\"}"
            .formatted(name, word, tools.url(name));
    assertThat(change(new Change.PutTool("default", name, Json.parse(source), effect, List.of())))
        .isInstanceOf(Verdict.Accepted.class);
  }

  /** Describes one more of the first coordinators. */
  TestCluster with(String id, String region, boolean witness) throws IOException {
    seeds.add(Address.parse(Contact.of(describe(id, region, witness)).linkAddress()));
    return this;
  }

  private NodeConfig describe(String id) throws IOException {
    return describe(id, NodeConfig.DEFAULT_REGION, false);
  }

  private NodeConfig describe(String id, String region, boolean witness) throws IOException {
    Address link = freeAddress();
    var duties =
        new NodeConfig.Coordinator(
            link,
            link,
            freeAddress(),
            link,
            root.resolve(id),
            0,
            0,
            0,
            0,
            replaceAfterMillis,
            witness,
            List.of(),
            null,
            "");
    var config = new NodeConfig(id, region, "a", seeds, token, null, duties);
    configs.put(id, config);
    return config;
  }

  private static Address freeAddress() {
    return new Address("127.0.0.1", FreePorts.one());
  }
}
