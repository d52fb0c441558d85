package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.fill;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the fixture of the current format, in about a minute:
 *
 * <pre>bin/test -pl e2e -am -Dtest=FixtureWriter -Dformat=N</pre>
 */
@EnabledIfSystemProperty(named = "format", matches = "\\d+")
class FixtureWriter {
  /** The data is opened for years, and nothing in it may have run out by then. */
  private static final String AGES = "3650d";

  private static final String NEVER_GIVE_UP = "retry_for: '" + AGES + "', timeout: '10m'";

  /** A write that was tried again while the files are copied would be in doubt in the copy. */
  private static final Reply LATER = Reply.status(429).with("Retry-After", 60);

  /** Enough for a stand-in. */
  private static final int LARGE_CHARS = 33_000;

  private static final int FILLER_BYTES = 2_000_000;

  private static final int SHARDS = 2;

  private final Fixture fixture =
      new Fixture(Fixture.ALL.resolve(System.getProperty("format", "")));
  private final ToolServer tools = Fixture.serveTools();
  private final Map<String, Workflow> workflows = new TreeMap<>();
  private LocalCluster cluster;
  private Api api;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = Fixture.clusterIn(directory);
    cluster.up();
    cluster.down();
    Path config = directory.resolve("config/c0.yaml");
    Files.writeString(
        config, Files.readString(config) + "history: " + AGES + "\n" + SixthFormatCatalog.CONFIG);
    cluster.up();
    api = cluster.api();
  }

  @AfterEach
  void stop() {
    cluster.close();
    tools.close();
  }

  @Test
  void write(@TempDir Path scratch) throws Exception {
    Files.createDirectories(fixture.directory());
    listShapes();
    defineTools();
    new FourthFormatWorkflows(api, tools).start();
    new SixthFormatWorkflows(api, tools).start();
    new SixthFormatCatalog(api).define();
    startEnded();
    startOpen();
    startHalfDone();
    growAndThenAbandonAGrowth();
    ObjectNode seen = (ObjectNode) json("{tokens: %s}", makeTokens());
    seen.set("workflows", states());
    for (String tool : List.of("resent", "unsure")) {
      seen.withObjectProperty("keys").put(tool, tools.tool(tool).calls().getFirst().key());
    }
    Files.writeString(fixture.seenFile(), seen.toPrettyString() + "\n");

    try (var server = new S3Server(scratch)) {
      new FixtureBucket(fixture, server).save(api);
    }
    assertThat(snapshots()).isZero();
    pack("log");
    Files.deleteIfExists(fixture.backup());
    cluster.forkline("backup", fixture.backup()).exits(0);
    fillUntilSnapshots();
    pack("snapshot");
    assertThat(states()).as("nothing has moved on meanwhile").isEqualTo(seen.get("workflows"));
  }

  private void listShapes() throws Exception {
    var sent = Shapes.sent();
    List<Class<?>> roots = sent.values().stream().flatMap(List::stream).toList();
    Files.write(fixture.list("carriers"), sent.keySet());
    Files.write(fixture.list("sent"), new Shapes(fixture.format(), roots).names());
    Files.write(fixture.list("stored"), new Shapes(fixture.format(), Shapes.stored()).names());
    var all = new ArrayList<>(Shapes.stored());
    all.addAll(roots);
    Files.write(fixture.list("layouts"), new Shapes(fixture.format(), all).layouts());
  }

  private void defineTools() {
    tool("read", "effect: 'read'");
    tool("slow", "effect: 'read', max_concurrency: 10").hold();
    tool("refusing", "effect: 'read'").answers(Reply.status(400));
    tool("page", "effect: 'write'");
    tool("held", "effect: 'write'");
    tool("busy", "effect: 'write'").answers(LATER);
    tool("broken", "effect: 'write'").answers(Reply.status(500));
    tool("unsure", "effect: 'write'").hold();
    tool("resent", "effect: 'write', deduplicates: '" + AGES + "'").hold();
    api.put("/tools/held/hold", json("{reason: 'drill'}")).is(200, 201);
    api.put("/tools/slow/guessing", json("{enabled: false}")).is(200, 201);
  }

  private void startEnded() {
    start("completed", "tool: 'read', for_each: '[1, 2]', args: {n: '${{ item }}'}")
        .ends("completed");
    start("skipped", "tool: 'page', if: 'false'").ends("completed");
    start("failed", "tool: 'refusing'").ends("failed");
    start("paged", shared("page")).ends("completed");
    start("shared", shared("page")).ends("completed");
    Workflow cancelled = start("cancelled", "wait: '1d'");
    cancelled.stops("waiting");
    cancelled.cancel();
    Workflow resolved = start("resolved", "tool: 'broken'");
    resolved.resolve("outcome: 'applied', output: 41").is(200);
    resolved.ends("completed");
  }

  private void startOpen() {
    start("reading", "tool: 'slow'");
    start("polling", "tool: 'slow', until: 'true', every: '1s', for: '" + AGES + "'");
    start("retrying", "tool: 'busy'");
    start("sending", "tool: 'unsure'");
    start("resending", "tool: 'resent'");
    tools.tool("slow").awaitCalls(2);
    List.of("busy", "unsure", "resent").forEach(tool -> tools.tool(tool).awaitCalls(1));
    start("approving", "approval: {message: 'Go on?'}").stops("waiting");
    start("holding", "tool: 'held'").stops("waiting");
    start("doubting", shared("broken")).stops("in_doubt");
    start("doubting-too", shared("broken")).stops("in_doubt");
    start("sleeping", "wait: '90s'").stops("waiting");
  }

  /** Two lists of writes that stand at their third item, and a stand-in that is yet to be read. */
  private void startHalfDone() {
    Tool each =
        tool("each", "effect: 'write'")
            .answers(
                call -> {
                  if (call.args().path("item").asInt() < 3) {
                    return Reply.text(call.body());
                  }
                  return call.workflow().equals("stopped") ? Reply.status(400) : LATER;
                });
    String list = "tool: 'each', for_each: '[1, 2, 3, 4]', args: {item: '${{ item }}'}";
    Workflow listing = start("listing", list);
    start("stopped", list).ends("failed");
    api.post("/workflows/stopped/resume", "").isCreated();
    var resumed = new Workflow(api, "stopped:r1");
    workflows.put(resumed.id(), resumed);
    await("both lists are at their third item")
        .until(() -> each.callsOf(listing).size() >= 3 && !each.callsOf(resumed).isEmpty());

    tool("large", "effect: 'read'").answers(Reply.ok("{text: '%s'}", "x".repeat(LARGE_CHARS)));
    String runbook =
        """
        {steps: [{id: 'first', tool: 'large'},
                 {id: 'middle', tool: 'slow', args: {n: '${{ input.n }}'}}],
         output: '${{ steps.middle.n + size(steps.first.text) - %s }}'}
        """;
    startWith("standing-in", json(runbook, LARGE_CHARS - 1));
  }

  private void growAndThenAbandonAGrowth() {
    cluster.forkline("grow", "--shards", SHARDS).exits(0);
    api.ask("PUT", "/v1/cluster/growth", json("{shards: %s}", 2 * SHARDS)).is(200, 201, 202);
    await("the copy has begun").until(() -> !growthStage().equals("founding"));
    api.ask("DELETE", "/v1/cluster/growth", "").is(200, 204);
    assertThat(growthStage()).isEqualTo("abandoned");
  }

  private String growthStage() {
    return api.ask("GET", "/v1/cluster", "").is(200).json().at("/growth/stage").asText();
  }

  private static String shared(String tool) {
    return fill("tool: '%s', idempotency_key: 'k', idempotency_window: '%s'", tool, AGES);
  }

  private Tool tool(String name, String fields) {
    Tool tool = tools.tool(name);
    api.put("/tools/" + name, json("{url: '%s', %s, %s}", tool.url(), fields, NEVER_GIVE_UP))
        .isCreated();
    return tool;
  }

  /** A runbook and its one workflow, with this step between two others. */
  private Workflow start(String name, String step) {
    String runbook =
        """
        {steps: [{id: 'first', tool: 'read', args: {n: '${{ input.n }}', text: 'é'}},
                 {id: 'middle', %s},
                 {id: 'last', tool: 'read', args: {n: '${{ steps.first.n + 1 }}'}}],
         output: '${{ steps.last.n }}'}
        """;
    return startWith(name, json(runbook, step));
  }

  private Workflow startWith(String name, JsonNode runbook) {
    api.put("/runbooks/" + name, runbook).isCreated();
    var workflow = new Workflow(api, name);
    api.put(workflow.path(), json("{runbook: '%s', input: {n: 9007199254740993}}", name))
        .isCreated();
    workflows.put(name, workflow);
    workflow.commits(1);
    return workflow;
  }

  private JsonNode makeTokens() {
    api.ask("PUT", "/v1/namespaces/other", "{}").isCreated();
    Function<String, JsonNode> make =
        name ->
            api.post("/tokens", json("{name: '%s', role: 'read'}", name))
                .isCreated()
                .json()
                .get("token");
    JsonNode secrets =
        json("{reader: %s, revoked: %s}", make.apply("reader"), make.apply("revoked"));
    api.ask("DELETE", Api.DEFAULT + "/tokens/revoked", "").is(200, 204);
    return secrets;
  }

  private JsonNode states() {
    ObjectNode states = (ObjectNode) json("{}");
    // Why a step is being retried is only in its leader's memory.
    workflows.forEach(
        (id, workflow) -> states.set(id, ((ObjectNode) workflow.state()).without("retrying")));
    return states;
  }

  /** A group takes a snapshot after so many bytes, and these compress to nearly nothing. */
  private void fillUntilSnapshots() throws IOException {
    String filler = "x".repeat(FILLER_BYTES);
    for (int round = 0; snapshots() < 1 + SHARDS; round++) {
      api.put(
              "/runbooks/filler",
              json("{description: '%s', steps: [{id: 'a', wait: '1ms'}]}", filler + round))
          .is(200, 201);
      var workflow = new Workflow(api, "filler-" + round);
      api.put(workflow.path(), json("{runbook: 'filler'}")).isCreated();
      workflow.ends("completed");
      api.ask("DELETE", Api.DEFAULT + "/runbooks/filler", "").is(200, 204);
    }
  }

  /** How many groups have one. */
  private long snapshots() {
    Path data = cluster.coordinators().getFirst().data();
    return Command.run("find", data, "-path", "*/snapshots/*", "-name", "manifest")
        .printed()
        .lines()
        .map(path -> path.substring(0, path.lastIndexOf("/snapshots/")))
        .distinct()
        .count();
  }

  /** Takes the files as a crash would leave them. */
  private void pack(String form) {
    Node node = cluster.coordinators().getFirst();
    Path copy = Path.of("target/fixture-" + cluster.port());
    Command.run("mkdir", copy).exits(0);
    node.signal("STOP");
    Command.run("cp", "-a", cluster.directory().resolve("config"), node.data(), copy).exits(0);
    node.signal("CONT");
    // A start makes the stores afresh, from the snapshots and logs.
    Command.run(
            "tar", "-czf", fixture.archive(form), "-C", copy, "--exclude=stores", "config", "c0")
        .exits(0);
    Command.run("rm", "-rf", copy).exits(0);
  }
}
