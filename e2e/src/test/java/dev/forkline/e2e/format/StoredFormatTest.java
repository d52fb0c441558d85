package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens each fixture with today's code, and finishes what it left open. */
class StoredFormatTest {
  private static final Set<String> ENDED = Set.of("completed", "failed", "cancelled");
  private static final List<String> HALF_DONE_LISTS = List.of("listing", "stopped:r1");

  private final ToolServer tools = Fixture.serveTools();
  private LocalCluster cluster;

  static List<Fixture> fixtures() throws IOException {
    return Fixture.all();
  }

  @BeforeEach
  void prepare(@TempDir Path directory) {
    cluster = Fixture.clusterIn(directory);
    List.of("read", "slow", "page", "held", "busy", "broken", "unsure", "resent", "each", "large")
        .forEach(tools::tool);
    FourthFormatWorkflows.TOOLS.forEach(tools::tool);
    SixthFormatWorkflows.TOOLS.forEach(tools::tool);
  }

  @AfterEach
  void stop() {
    cluster.close();
    tools.close();
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aLogOpens(Fixture fixture) throws IOException {
    fixture.unpack("log", cluster);
    carryOn(fixture, false);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aSnapshotOpens(Fixture fixture) throws IOException {
    fixture.unpack("snapshot", cluster);
    carryOn(fixture, false);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  @Tag("long")
  void aBackupIsRestored(Fixture fixture) throws IOException {
    restore(fixture, Command.LAUNCHER, "restore", fixture.backup());
  }

  @ParameterizedTest
  @MethodSource("fixturesWithBuckets")
  @Tag("long")
  void aBucketIsRestored(Fixture fixture, @TempDir Path scratch) throws Exception {
    try (var server = new S3Server(scratch)) {
      new FixtureBucket(fixture, server).fill();
      String endpoint = "AWS_ENDPOINT_URL=" + server.endpoint();
      restore(fixture, "env", endpoint, Command.LAUNCHER, "restore", FixtureBucket.PLACE);
    }
  }

  static Stream<Fixture> fixturesWithBuckets() throws IOException {
    return Fixture.all().stream().filter(fixture -> fixture.format() >= Formats.SIXTH);
  }

  /** {@code command} lacks only the config. */
  private void restore(Fixture fixture, Object... command) throws IOException {
    fixture.unpack("log", cluster);
    Command.run("rm", "-rf", cluster.directory().resolve("c0")).exits(0);
    Files.writeString(
        cluster.directory().resolve("config/token"), "a-new-token-for-a-new-cluster-".repeat(2));
    Path config = cluster.directory().resolve("config/c0.yaml");
    Command.run(Stream.concat(Stream.of(command), Stream.of(config)).toArray()).exits(0);
    cluster.up();
    Command.forkline("token", "keep", "--dir", cluster.directory()).exits(0);
    cluster.forkline("release", "cluster").exits(0);
    var unsure = new ArrayList<>(List.of("retrying", "resending"));
    unsure.addAll(HALF_DONE_LISTS);
    for (String id : unsure) {
      new Workflow(cluster.api(), id).entersDoubt();
    }
    List.of("busy", "resent", "unsure", "each")
        .forEach(tool -> assertThat(tools.tool(tool).calls()).isEmpty());
    for (String id : unsure) {
      new Workflow(cluster.api(), id).resolve("outcome: 'not_applied'").is(200);
    }
    for (String id : HALF_DONE_LISTS) {
      var workflow = new Workflow(cluster.api(), id);
      await(id + " asks about its last item")
          .until(() -> workflow.state().at("/in_doubt/args/item").asInt() == 4);
      workflow.resolve("outcome: 'not_applied'").is(200);
    }
    carryOn(fixture, true);
  }

  /** Alerts are forgotten after 30 days, so the nodes' clocks are set back to the data's day. */
  @ParameterizedTest
  @MethodSource("formsWithAlerts")
  @Tag("long")
  void aFiringIsRemembered(Fixture fixture, String form) throws IOException {
    fixture.unpack(form, cluster);
    var written = Instant.parse(fixture.seen().at("/workflows/completed/ended_at").asText());
    long shift = Duration.between(Instant.now(), written).plusMinutes(10).toSeconds();
    Command.run(
            "env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME=%+d".formatted(shift),
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "NO_FAKE_STAT=1",
            Command.LAUNCHER,
            "up",
            "--dir",
            cluster.directory())
        .exits(0);
    cluster.up();

    new FourthFormatWorkflows(cluster.api(), tools).assertTheFiringIsKnown();
  }

  static Stream<Arguments> formsWithAlerts() throws IOException {
    return Fixture.all().stream()
        .filter(fixture -> fixture.format() >= Formats.FOURTH)
        .flatMap(it -> Stream.of(Arguments.of(it, "log"), Arguments.of(it, "snapshot")));
  }

  @Test
  void dataOfANewerFormatIsRefusedAndLeftAsItIs() throws IOException {
    Fixture.all().getLast().unpack("log", cluster);
    Path data = cluster.directory().resolve("c0");
    Files.writeString(data.resolve("format"), "Forkline data, format 999\n");
    String before = fingerprint(data);
    assertThat(cluster.forkline("up").exits(1)).contains("format 999", "Upgrade");
    assertThat(fingerprint(data)).isEqualTo(before);
  }

  @Test
  @Tag("long")
  void aSnapshotOfANewerFormatIsNotSetAsideAsDamaged() throws IOException {
    Fixture.all().getLast().unpack("snapshot", cluster);
    Path data = cluster.directory().resolve("c0");
    Path label =
        Path.of(Command.run("find", data, "-name", "FORKLINE", "-print", "-quit").exits(0).strip());
    String older = Files.readString(label);
    String newer = older.replaceAll("format=\\d", "format=9");
    Files.writeString(label, newer);
    // A newer release would have summed its own label. Otherwise this is damage.
    Path manifest = label.resolveSibling("../manifest");
    var envelope = (ObjectNode) new ObjectMapper().readTree(manifest.toFile());
    String listed = envelope.get("value").asText().replace(":" + sum(older), ":" + sum(newer));
    Files.writeString(
        manifest, envelope.put("value", listed).put("checksum", sum(listed)).toString());
    cluster.forkline("up", "--timeout", "20s").exits(1);
    assertThat(cluster.directory().resolve("logs/c0.log"))
        .content()
        .contains("format 9", "Upgrade");
    assertThat(label).exists();
    assertThat(Command.run("find", data, "-name", "damaged").exits(0)).isEmpty();
  }

  private static long sum(String text) {
    var crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return crc.getValue();
  }

  static String fingerprint(Path data) {
    return Command.run("find", data, "-type", "f", "-exec", "cksum", "{}", "+").exits(0);
  }

  private void carryOn(Fixture fixture, boolean restored) throws IOException {
    JsonNode seen = fixture.seen();
    cluster.up();
    Api api = cluster.api();
    Api reader = api.withToken(seen.at("/tokens/reader").asText());
    reader.post("/workflows/approving/cancel", "").isProblem(403);
    api.withToken(seen.at("/tokens/revoked").asText()).get("/workflows/completed").isProblem(401);
    api.ask("GET", "/v1/namespaces/other", "").is(200);
    assertThat(api.get("/workflows?status=failed").is(200).text()).contains("\"id\":\"failed\"");

    intervene(api);
    if (restored) {
      new Workflow(api, "holding").entersDoubt().resolve("outcome: 'not_applied'").is(200);
    }
    seen.path("workflows").forEach(before -> assertCarriedOn(reader, before));

    api.put("/workflows/later", json("{runbook: 'paged', input: {n: 1}}")).isCreated();
    JsonNode later = new Workflow(api, "later").ends("completed");
    assertThat(later.at("/steps/1/shared_from").asText()).isEqualTo("paged");
    assertThat(tools.tool("page").calls()).isEmpty();
    assertThat(tools.tool("broken").calls()).isEmpty();
    assertThat(tools.tool("large").calls()).isEmpty();
    for (String id : HALF_DONE_LISTS) {
      assertThat(tools.tool("each").callsOf(new Workflow(api, id)))
          .extracting(call -> call.args().path("item").asInt())
          .containsExactly(3, 4);
    }
    for (String tool : List.of("resent", "unsure")) {
      assertThat(tools.tool(tool).calls())
          .extracting(Call::key)
          .containsExactly(seen.path("keys").path(tool).asText());
    }
    if (fixture.format() >= Formats.FOURTH) {
      new FourthFormatWorkflows(api, tools).finish(restored);
    }
    if (fixture.format() >= Formats.SIXTH) {
      new SixthFormatWorkflows(api, tools).finish(restored);
      new SixthFormatCatalog(api).assertKept();
    }
  }

  /** Does what each workflow that waits for a person needs. */
  private void intervene(Api api) {
    new Workflow(api, "approving").stops("waiting");
    api.post("/workflows/approving/approve", json("{step: 'middle'}")).is(200);
    new Workflow(api, "holding").stops("waiting");
    assertThat(tools.tool("held").calls()).isEmpty();
    api.ask("DELETE", Api.DEFAULT + "/tools/held/hold", "").is(200, 204);
    new Workflow(api, "doubting-too").resolve("outcome: 'applied', output: 41").is(200);
    new Workflow(api, "sending").resolve("outcome: 'not_applied', force: true").is(200);
  }

  private static void assertCarriedOn(Api api, JsonNode before) {
    var workflow = new Workflow(api, before.path("id").asText());
    if (ENDED.contains(Workflow.status(before))) {
      assertThat(workflow.state().properties()).containsAll(before.properties());
    } else {
      JsonNode now = workflow.ends("completed");
      assertThat(now.at("/steps/0")).isEqualTo(before.at("/steps/0"));
      assertThat(now.path("output")).isEqualTo(json("9007199254740994"));
    }
  }
}
