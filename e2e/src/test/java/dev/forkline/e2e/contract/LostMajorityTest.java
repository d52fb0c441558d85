package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a group's three coordinators come back with empty disks. Workers run throughout. */
@Tag("long")
class LostMajorityTest {
  private static final String CONSENT = "forkline recover --accept-loss";

  private final ToolServer tools = new ToolServer(0);
  private final Tool owner = tools.tool("owner");
  private final Tool page = tools.tool("page");
  private final List<LocalCluster> clusters = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stop() {
    clusters.forEach(LocalCluster::close);
    tools.close();
  }

  @Test
  void nothingIsRepeatedOrLetInUntilAPersonDecides() throws IOException {
    LocalCluster cluster = start(3, 2);
    Api api = cluster.api();
    Api leaver = api.withToken(newToken(api));
    List<Node> lost = cluster.coordinators().subList(0, 2);
    Node survivor = cluster.coordinators().get(2);
    survivor.kill();
    Instant began = Instant.now();
    new Workflow(api, fire(api, "down", began)).ends("completed");
    api.ask("DELETE", Api.DEFAULT + "/tokens/leaver", "").is(204);

    replace(lost);
    survivor.start();
    awaitConsent(cluster, survivor);
    assertThat(cluster.forkline("status").exits(5)).contains("treated as restored", CONSENT);
    assertThat(cluster.forkline("recover", "--accept-loss").exits(0))
        .contains("forkline token keep", "forkline release cluster");

    assertThat(leaver.once("/v1/whoami", _ -> {}).status()).isEqualTo(503);
    assertThat(cluster.forkline("status").printed()).contains("forkline token keep");
    cluster.forkline("release", "cluster").exits(1);
    api.ask("DELETE", Api.DEFAULT + "/tokens/leaver", "").is(204);
    token(cluster, "keep");
    var repeat = new Workflow(api, fire(api, "down", began));
    Workflow later = submit(api, "later");
    Patience.await("the hold")
        .until(() -> later.state().at("/waiting/for").asText(), "hold"::equals);
    assertThat(page.calls()).hasSize(1);
    cluster.forkline("release", "cluster").exits(0);
    later.ends("completed");
    assertThat(repeat.entersDoubt().state().at("/in_doubt/restored").asBoolean()).isTrue();
    assertThat(page.calls()).hasSize(2);

    // Neither the leaders after a restart, nor the shards of a growth, are taken for a new loss.
    cluster.coordinators().forEach(Node::kill);
    cluster.coordinators().forEach(Node::start);
    cluster.awaitReady();
    api.ask("PUT", "/v1/cluster/growth", json("{shards: 4}")).is(200, 202);
    Patience.await("the growth").until(() -> status(api).path("shards").size() == 4);
    submitAll(api, "last", 12).forEach(workflow -> workflow.ends("completed"));
  }

  @Test
  void oneEmptyBesideOneThatIsGoneIsTreatedAlike() throws IOException {
    LocalCluster cluster = start(3, 2);
    Node survivor = cluster.coordinators().get(2);
    String secret = newToken(cluster.api());
    survivor.kill();
    Instant began = Instant.now();
    new Workflow(cluster.api(), fire(cluster.api(), "down", began)).ends("completed");
    cluster.api().ask("DELETE", Api.DEFAULT + "/tokens/leaver", "").is(204);

    cluster.coordinators().get(1).kill();
    Node empty = cluster.coordinators().getFirst();
    replace(List.of(empty));
    survivor.start();
    Api api = cluster.api(survivor);
    Patience.await("both to run")
        .until(() -> status(api).at("/metadata/waiting_for").asText().contains("an answer from"));
    cluster.api(empty).ask("GET", "/healthz", "").is(200);
    assertThat(cluster.forkline("recover", "--accept-loss").exits(0))
        .contains("forkline token keep", "forkline release cluster");

    assertThat(whoAmI(cluster, survivor, secret)).isEqualTo(503);
    api.ask("DELETE", Api.DEFAULT + "/tokens/leaver", "").is(204);
    token(cluster, "keep");
    cluster.forkline("release", "cluster").exits(0);
    var repeat = new Workflow(api, fire(api, "down", began));
    assertThat(repeat.entersDoubt().state().at("/in_doubt/restored").asBoolean()).isTrue();
    assertThat(page.calls()).hasSize(1);
    submit(api, "later").ends("completed");
  }

  /** With no restarts, the lost terms are just those that the survivor would come to next. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workersTakeCallsAgainAndNoReplyOfALostTermIsUsed(boolean restarts) throws IOException {
    LocalCluster cluster = start(3, 6);
    Api api = cluster.api();
    List<Node> lost = cluster.coordinators().subList(0, 2);
    Node survivor = cluster.coordinators().get(2);
    survivor.kill();
    // The worker sees terms that the survivor never will.
    for (Node node : restarts ? lost : List.<Node>of()) {
      node.signal("TERM");
      Patience.await("its exit").until(() -> !node.isRunning());
      node.start();
      cluster.api(node).ask("GET", "/readyz", "").is(200);
    }
    owner.hold();
    submitAll(api, "old", 120);
    owner.awaitCalls(100);

    replace(lost);
    survivor.start();
    awaitConsent(cluster, survivor);
    cluster.forkline("recover", "--accept-loss").exits(0);
    token(cluster, "keep");
    cluster.forkline("release", "cluster").exits(0);
    List<Workflow> fresh = submitAll(api, "new", 120);
    owner.release();

    for (Workflow workflow : fresh) {
      workflow.ends("completed");
      assertThat(page.callsOf(workflow))
          .singleElement()
          .satisfies(call -> assertThat(call.args().path("to").asText()).isEqualTo(workflow.id()));
    }
    assertThat(page.calls()).hasSize(fresh.size());
    cluster.awaitReady();
    cluster.forkline("status").exits(0);
  }

  @Test
  void aCoordinatorWhoseCopyWasAheadIsBoundByWhatFollows() throws IOException {
    LocalCluster cluster = start(4, 4);
    Api api = cluster.api();
    String secret = newToken(api);
    List<Node> members = membersOf(cluster, status(api).path("metadata"));
    Node fourth =
        cluster.coordinators().stream().filter(it -> !members.contains(it)).findAny().orElseThrow();
    Node survivor = members.getFirst();
    survivor.kill();
    for (int i = 0; i < 10; i++) {
      api.ask("PUT", "/v1/namespaces/spare-" + i, "{}").is(200, 201);
    }

    replace(members.subList(1, 3));
    survivor.start();
    awaitConsent(cluster, survivor);
    cluster.forkline("recover", "--accept-loss").exits(0);
    assertThat(whoAmI(cluster, fourth, secret)).isEqualTo(503);
    token(cluster, "keep");
    cluster.forkline("release", "cluster").exits(0);
    Patience.await("the fourth to lead")
        .until(() -> status(api).path("shards").findValuesAsText("leader").contains(fourth.id()));

    cluster
        .api(survivor)
        .ask("PUT", "/v1/cluster/hold", json("{reason: 'emergency'}"))
        .is(200, 201);
    cluster.api(survivor).ask("DELETE", Api.DEFAULT + "/tokens/leaver", "").is(204);
    for (Workflow workflow : submitAll(api, "after", 20)) {
      Patience.await("the hold")
          .until(() -> workflow.state().at("/waiting/for").asText(), "hold"::equals);
    }
    assertThat(page.calls()).isEmpty();
    assertThat(whoAmI(cluster, fourth, secret)).isEqualTo(401);
  }

  @Test
  void oneShardsLossRestoresTheShardsThatRanOn() throws IOException {
    LocalCluster cluster = start(5, 5);
    Api api = cluster.api();
    String secret = newToken(api);
    List<Node> keepers = membersOf(cluster, status(api).path("metadata"));
    List<Node> members =
        status(api)
            .path("shards")
            .valueStream()
            .map(shard -> membersOf(cluster, shard))
            .filter(
                all -> 2 * all.stream().skip(1).filter(keepers::contains).count() < keepers.size())
            .findFirst()
            .orElseThrow();
    owner.hold();
    List<Workflow> open = submitAll(api, "open", 20);
    owner.awaitCalls(open.size());

    // It remembers their marks, which would have let the first of them refill by itself.
    Node survivor = members.getFirst();
    survivor.signal("STOP");
    replace(members.subList(1, 3));
    for (Node node : members.subList(1, 3)) {
      cluster.api(node).ask("GET", "/healthz", "").is(200);
    }
    survivor.signal("CONT");
    Patience.await("a shard to ask, and the metadata group to lead")
        .until(
            () -> status(api),
            it ->
                it.path("shards").toString().contains(CONSENT)
                    && it.path("metadata").hasNonNull("leader")
                    && !it.path("metadata").has("waiting_for"));
    cluster.forkline("recover", "--accept-loss").exits(0);

    cluster
        .coordinators()
        .forEach(node -> assertThat(whoAmI(cluster, node, secret)).isEqualTo(503));
    token(cluster, "keep");
    cluster.forkline("release", "cluster").exits(0);
    owner.release();
    for (Workflow workflow : open) {
      assertThat(workflow.entersDoubt().state().at("/in_doubt/restored").asBoolean()).isTrue();
    }
    assertThat(page.calls()).isEmpty();
    submitAll(api, "new", 20).forEach(workflow -> workflow.ends("completed"));
  }

  @Test
  void statusAnswersThoughTheMetadataHasForgottenAGrowth() throws IOException {
    LocalCluster cluster = start(4, 2);
    forgetAGrowth(cluster);

    cluster.coordinators().forEach(node -> status(cluster.api(node)));
  }

  @Test
  void shardsGoOnThoughTheMetadataHasForgottenTheirGrowth() throws IOException {
    LocalCluster cluster = start(4, 2);
    forgetAGrowth(cluster);

    assertThat(status(cluster.api()).path("shards")).hasSize(4);
  }

  /** The metadata's survivor is down for a growth, which the fourth coordinator sees. */
  private static void forgetAGrowth(LocalCluster cluster) {
    List<Node> members = membersOf(cluster, status(cluster.api()).path("metadata"));
    Node survivor = members.getFirst();
    survivor.kill();
    Api api = cluster.api(members.getLast());
    Patience.await("its absence").until(() -> status(api).toString().contains("unreachable"));
    cluster.forkline("grow", "--shards", 4).exits(0);

    replace(members.subList(1, 3));
    survivor.start();
    awaitConsent(cluster, survivor);
    api.ask("POST", "/v1/cluster/go-on", json("{accept_loss: true}")).is(200);
  }

  private LocalCluster start(int coordinators, int shards) throws IOException {
    var cluster =
        new LocalCluster(directory.resolve("cluster"), coordinators, 1, "--shards", shards);
    clusters.add(cluster);
    cluster.up();
    owner.answers(call -> Reply.ok("{name: '%s'}", call.workflow()));
    String definitions =
        """
        {kind: tool, name: owner, effect: live-read, url: "%s", timeout: 5m}
        ---
        {kind: tool, name: page, effect: write, url: "%s"}
        ---
        kind: runbook
        name: page
        steps:
          - {id: who, tool: owner}
          - {id: page, tool: page, args: {to: "${{ steps.who.name }}"}}
        """
            .formatted(owner.url(), page.url());
    cluster
        .forkline("apply", Files.writeString(directory.resolve("all.yaml"), definitions))
        .exits(0);
    Api api = cluster.api();
    api.put("/alert-routes", json("{routes: [{match: {}, runbook: 'page'}]}")).is(200);
    Patience.await("the replicas to spread").until(() -> status(api).path("balanced").asBoolean());
    return cluster;
  }

  private static void replace(List<Node> nodes) {
    nodes.forEach(Node::kill);
    nodes.forEach(node -> Command.run("rm", "-r", node.data()).exits(0));
    nodes.forEach(Node::start);
  }

  private static void awaitConsent(LocalCluster cluster, Node asked) {
    Patience.await("the metadata group to ask")
        .until(
            () ->
                status(cluster.api(asked)).at("/metadata/waiting_for").asText().contains(CONSENT));
  }

  private static JsonNode status(Api api) {
    return api.ask("GET", "/v1/cluster", "").is(200).json();
  }

  private static List<Node> membersOf(LocalCluster cluster, JsonNode group) {
    List<String> ids = group.path("replicas").valueStream().map(JsonNode::asText).toList();
    return cluster.coordinators().stream().filter(node -> ids.contains(node.id())).toList();
  }

  private static void token(LocalCluster cluster, String decision) {
    Command.forkline("token", decision, "--dir", cluster.directory()).exits(0);
  }

  private static String newToken(Api api) {
    return api.post("/tokens", json("{name: 'leaver', role: 'run'}"))
        .isCreated()
        .json()
        .path("token")
        .asText();
  }

  private static int whoAmI(LocalCluster cluster, Node node, String secret) {
    return cluster.api(node).withToken(secret).once("/v1/whoami", _ -> {}).status();
  }

  private static Workflow submit(Api api, String id) {
    api.put("/workflows/" + id, json("{runbook: 'page'}")).is(200, 201);
    return new Workflow(api, id);
  }

  private static List<Workflow> submitAll(Api api, String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> submit(api, prefix + "-" + i)).toList();
  }

  private static String fire(Api api, String fingerprint, Instant startsAt) {
    var delivery =
        json(
            "{alerts: [{status: 'firing', fingerprint: '%s', startsAt: '%s', labels: {}, annotations: {}}]}",
            fingerprint, startsAt);
    return api.post("/alertmanager", delivery).is(200).json().at("/alerts/0/workflow").asText();
  }
}
