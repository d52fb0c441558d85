package dev.forkline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import dev.forkline.transport.Address;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A coordinator that a test drives by hand, over a real link. */
final class StandInLeader implements Link.Handler, AutoCloseable {
  static final String TOKEN = "the-cluster-token";
  static final WorkflowKey WORKFLOW = new WorkflowKey("default", "inc-1");
  static final WriteId WRITE = new WriteId(WORKFLOW, "n", "wake", 0);
  static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  final Address address;
  final CompletableFuture<Link> link = new CompletableFuture<>();
  int format = Formats.NEWEST;
  WorkflowKey workflow = WORKFLOW;
  Map<String, String> environment = Map.of();
  volatile ByteBudget room = ByteBudget.unlimited();
  volatile boolean lostALink;
  private final BlockingQueue<Uplink> heard = new LinkedBlockingQueue<>();
  private final Network network;
  private long calls;

  StandInLeader(String id) throws IOException {
    this(id, TOKEN);
  }

  StandInLeader(String id, String tokens) throws IOException {
    network =
        new Network(
            new Peer(id, NodeRole.COORDINATOR, "a", Incarnations.current()), tokens, null, 1);
    address = network.listen(Address.parse("0"), this);
  }

  /** A tool's source, from its fields in YAML. */
  static Json tool(String effect, String url, String... fields) {
    String yaml =
        "kind: tool\nname: t\neffect: %s\nurl: %s\n%s\n"
            .formatted(effect, url, String.join("\n", fields));
    var reading = Documents.read(List.of(new SourceFile("t.yaml", yaml.getBytes(UTF_8))), null);
    assertThat(reading.problems()).isEmpty();
    return reading.documents().getFirst().source();
  }

  Worker startWorker(Secrets secrets) {
    return startWorker(secrets, TOKEN);
  }

  Worker startWorker(Secrets secrets, String tokens) {
    var duties = new NodeConfig.Worker(null, 1);
    return Worker.start(
        "w0", new NodeConfig("w0", "a", List.of(address), tokens, null, duties), secrets);
  }

  /** Starts worker {@code w1} in a process of its own. */
  Process startProcess(Path directory, List<String> flags) throws IOException {
    return startProcess(directory, flags, "");
  }

  /** {@code fields} are more of its config, each followed by a comma. */
  Process startProcess(Path directory, List<String> flags, String fields) throws IOException {
    Path config = directory.resolve("w1.json");
    Files.writeString(
        config,
        """
        {%s "id": "w1", "role": "worker", "token": "%s", "coordinators": ["%s"]}"""
            .formatted(fields, TOKEN, address));
    var command = new ArrayList<>(flags);
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(WorkerMain.class.getName(), config.toString()));
    var process = new ProcessBuilder(command).redirectErrorStream(true);
    process.environment().putAll(WorkerMain.ENVIRONMENT);
    process.environment().putAll(environment);
    return process.redirectOutput(directory.resolve("w1.log").toFile()).start();
  }

  Outcome read(Json tool, String args) throws Exception {
    CallId call = startRead(tool, args);
    return report(FromWorker.ReadEnded.class, ended -> ended.call().equals(call)).outcome();
  }

  CallId startRead(Json tool, String args) throws Exception {
    return startRead(tool, args, Long.MAX_VALUE);
  }

  CallId startRead(Json tool, String args, long deadline) throws Exception {
    var call =
        new ToolCall(nextCall(), workflow, "logs", tool, Json.parse(args), true, null, null)
            .withRules(Dialect.REVISED.rules());
    order(
        new ToWorker.Read(call, new Version(workflow, "n", 0, 0, "t", call.args(), -1), deadline));
    return call.id();
  }

  /** For a step that has a time-out of its own. */
  void startImpatientRead(Json tool, long overdueMillis) throws Exception {
    Json args = Json.parse("{}");
    var call =
        new ToolCall(
            nextCall(),
            workflow,
            "logs",
            tool,
            args,
            false,
            null,
            null,
            overdueMillis,
            null,
            null,
            null,
            Dialect.REVISED.rules());
    order(new ToWorker.Read(call, new Version(workflow, "n", 0, 0, "t", args, -1), Long.MAX_VALUE));
  }

  Outcome write(Json tool, String args) throws Exception {
    return outcomeOf(release(tool, args, Long.MAX_VALUE));
  }

  CallId release(Json tool, String args, long deadline) throws Exception {
    var call =
        new ToolCall(nextCall(), WORKFLOW, "wake", tool, Json.parse(args), false, "k1", TRACE);
    order(new ToWorker.Release(call, WRITE, deadline));
    return call.id();
  }

  /** As a leader of format 3 releases a write. */
  CallId releaseTimed(Json tool, String args) throws Exception {
    return release(tool, args, ToolCall::wantingTimes);
  }

  CallId release(Json tool, String args, UnaryOperator<ToolCall> change) throws Exception {
    return release(tool, args, change, Long.MAX_VALUE);
  }

  CallId release(Json tool, String args, UnaryOperator<ToolCall> change, long deadline)
      throws Exception {
    var call =
        new ToolCall(nextCall(), WORKFLOW, "wake", tool, Json.parse(args), false, "k1", TRACE);
    order(new ToWorker.Release(change.apply(call), WRITE, deadline));
    return call.id();
  }

  Outcome outcomeOf(CallId write) throws InterruptedException {
    return report(FromWorker.WriteEnded.class, ended -> ended.call().equals(write)).outcome();
  }

  void order(ToWorker message) throws Exception {
    send(new Downlink.Order(message));
  }

  void send(Downlink message) throws Exception {
    link.get(60, SECONDS).send(Codec.encode(message, format));
  }

  <T extends FromWorker> T report(Class<T> type, Predicate<T> wanted) throws InterruptedException {
    return type.cast(
        await(
                Uplink.Report.class,
                r -> type.isInstance(r.message()) && wanted.test(type.cast(r.message())))
            .message());
  }

  /** Skips everything before it. */
  <T extends Uplink> T await(Class<T> type, Predicate<T> wanted) throws InterruptedException {
    while (true) {
      Uplink message = requireNonNull(heard.poll(60, SECONDS), "the worker is silent");
      if (type.isInstance(message) && wanted.test(type.cast(message))) {
        return type.cast(message);
      }
    }
  }

  @Override
  public void opened(Link opened) {
    link.complete(opened);
  }

  @Override
  public void received(Link from, byte[] message) {
    heard.add(Codec.decode(message, Uplink.class));
  }

  @Override
  public ByteBudget room(Link from) {
    return room;
  }

  @Override
  public void closed(Link closed) {
    lostALink = true;
  }

  @Override
  public void close() {
    network.close();
  }

  private CallId nextCall() {
    return new CallId(0, 1, ++calls);
  }
}
