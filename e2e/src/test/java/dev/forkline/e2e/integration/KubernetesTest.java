package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.client.Request;
import dev.forkline.transport.certs.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** scale-up on a real API server, which knows the worker by its client certificate. */
@Tag("long")
class KubernetesTest {
  private static final String DEPLOYMENTS = "/apis/apps/v1/namespaces/shop/deployments";
  private static final String RBAC = "/apis/rbac.authorization.k8s.io/v1/namespaces/shop/";

  @TempDir static Path directory;
  @AutoClose private static Machine machine;
  private static Kubernetes kubernetes;
  private static Site site;
  private static Stub slack;

  @BeforeAll
  static void start() throws Exception {
    machine = new Machine(directory);
    kubernetes = new Kubernetes(machine);
    kubernetes.create("/api/v1/namespaces", "metadata: {name: shop}");
    String[] rights =
        Files.readString(Machine.ROOT.resolve("examples/kubernetes-role.yaml")).split("---\n");
    kubernetes.create(RBAC + "roles", rights[0]);
    kubernetes.create(RBAC + "rolebindings", rights[1]);
    site = new Site(machine);
    slack = machine.own(new Stub(new StandIns()::slack));
    site.secret("SLACK_TOKEN", StandIns.SLACK_TOKEN);
    site.tools("kubernetes", kubernetes.url);
    site.tools("kubernetes-objects", kubernetes.url);
    site.tools("slack", slack.url());
    site.apply("default", "scale-up");
  }

  @BeforeEach
  void beForkline() throws IOException {
    become("forkline");
  }

  @Test
  void anApprovedWorkflowScalesTheDeploymentAndWaitsForItsPods() throws Exception {
    String cart = deploy("cart", 0);
    JsonNode waiting = site.run("grow", "scale-up", "{'name': 'cart'}");
    assertThat(waiting.at("/waiting/message").asText()).isEqualTo("Scale cart from 0 to 2?");
    kubernetes.patch(cart, "{'metadata': {'labels': {'touched': 'while-waiting'}}}");

    site.forkline("approve", "grow").exits(0);
    machine.until("it is scaled", () -> replicas(cart) == 2);
    assertStatus(site.workflows.get("grow"), "running");
    kubernetes.patch(cart + "/status", "{'status': {'replicas': 2, 'readyReplicas': 2}}");

    JsonNode state = site.ended("grow");
    assertStatus(state, "completed");
    assertThat(state.at("/output/approved_by").asText()).isEqualTo("root");
    site.forkline("test", "--record", "grow", "definitions/grow.test.yaml").exits(0);
  }

  @Test
  void aChangeOfAPodsStatusAfterTheReadDoesNotStopIt() throws Exception {
    String video = deploy("video", 3);
    changeAfterTheRead(
        "busy", "video", video + "/status", "{'status': {'replicas': 5, 'readyReplicas': 5}}");

    assertStatus(site.ended("busy"), "completed");
    assertThat(replicas(video)).isEqualTo(5);
  }

  @Test
  void aChangeAfterTheReadIsNotOverwritten() throws Exception {
    String search = deploy("search", 3);
    changeAfterTheRead("late", "search", search, "{'spec': {'replicas': 9}}");

    JsonNode state = site.ended("late");
    assertStatus(state, "failed");
    assertThat(step(state, "grow").path("error").asText()).contains("HTTP 422");
    assertThat(replicas(search)).isEqualTo(9);
    machine.until("the channel is told", () -> !slack.callsOf("late").isEmpty());
    assertThat(slack.callsOf("late").getFirst().json().path("text").asText())
        .startsWith("Scaling search stopped");
  }

  @Test
  void aScalingWhoseOutcomeIsUnknownIsFoundByItsFieldManager() throws Exception {
    String queue = deploy("queue", 1);
    Request tools = Request.to("namespaces", "default", "tools");
    ObjectNode blind =
        site.cluster.send(tools.under("scale-deployment")).path("document").deepCopy();
    blind.put("name", "scale-blindly").put("outcome", "'unknown'");
    blind.withObjectProperty("settle").put("for", "5s");
    site.cluster.send(tools.under("scale-blindly").put(blind));
    String args = "{'namespace': 'shop', 'name': 'queue', 'from': 1, 'replicas': 4}";
    site.cluster.send(
        Request.to("namespaces", "default", "runbooks", "blind")
            .put(
                Site.json(
                    "{'steps': [{'id': 'grow', 'tool': 'scale-blindly', 'args': %s}]}"
                        .formatted(args))));

    JsonNode state = site.run("blind", "blind", "{}");

    assertStatus(state, "completed");
    assertThat(step(state, "grow").path("settled_by").asText()).isEqualTo("deployment-managers");
    assertThat(replicas(queue)).isEqualTo(4);
    // The same count, but not by this write, whose test has failed.
    assertStatus(site.run("blind-again", "blind", "{}"), "in_doubt");
  }

  @Test
  void theGeneralToolsGetAndListObjects() throws Exception {
    deploy("shelf", 2);
    kubernetes.create("/api/v1/namespaces/shop/serviceaccounts", "metadata: {name: default}");
    kubernetes.create(
        "/api/v1/namespaces/shop/pods",
        "{metadata: {name: shelf-0, labels: {app: shelf}}, spec: {containers: [{name: a, image: b}]}}");
    machine.write(
        "definitions/look.yaml",
        """
        kind: runbook
        name: look
        steps:
          - {id: pods, tool: kube-list, args: {namespace: shop, kind: pods, labels: app=shelf}}
          - {id: pod, tool: kube-get, args: {namespace: shop, kind: pods, name: "${{ steps.pods[0].metadata.name }}"}}
          - {id: one, tool: kube-group-get, args: {group: apps, namespace: shop, kind: deployments, name: "${{ steps.pod.metadata.labels.app }}"}}
          - {id: all, tool: kube-group-list, args: {group: apps, namespace: shop, kind: deployments, fields: metadata.name=shelf}}
          - {id: node, tool: kube-cluster-get, args: {kind: nodes, name: n1}, on_error: continue}
        output: ${{ [steps.one.spec.replicas, size(steps.all)] }}
        """);
    site.apply("default");

    JsonNode state = site.run("look", "look", "{}");

    assertThat(state.path("output")).hasToString("[2,1]");
    assertThat(step(state, "node").path("error").asText()).contains("HTTP 403", "cluster scope");
  }

  @Test
  void aDryRunShowsTheWriteAndScalesNothing() throws Exception {
    String mail = deploy("mail", 1);

    String shown =
        site.forkline("run", "scale-up", "name=mail", "add:=4", "--dry-run").exits(0).out();

    assertThat(shown).contains("scale-deployment", "\"replicas\":5");
    assertThat(replicas(mail)).isEqualTo(1);
  }

  @Test
  void aRotatedCertificateIsUsedAtOnce() throws Exception {
    deploy("photos", 1);
    become("nobody");
    JsonNode refused = site.run("rotated", "scale-up", "{'name': 'photos'}");
    assertThat(refused.path("error").asText()).contains("HTTP 403", "nobody");

    become("forkline");
    String resumed = site.workflows.resume("rotated").path("id").asText();
    assertStatus(site.workflows.await(resumed), "waiting");
  }

  @Test
  void aChangeFromZeroIsNotOverwrittenEither() throws Exception {
    String idle = deploy("idle", 0);
    changeAfterTheRead("woken", "idle", idle, "{'spec': {'replicas': 9}}");

    assertStatus(site.ended("woken"), "failed");
    assertThat(replicas(idle)).isEqualTo(9);
  }

  private static void changeAfterTheRead(String id, String name, String path, String patch)
      throws Exception {
    site.run(id, "scale-up", "{'name': '%s'}".formatted(name));
    site.forkline("hold", "tool", "scale-deployment").exits(0);
    site.workflows.decide(id, "consent", true, "");
    machine.until(
        "the write is held",
        () -> site.workflows.get(id).at("/waiting/for").asText().equals("hold"));
    kubernetes.patch(path, patch);
    site.forkline("release", "tool", "scale-deployment").exits(0);
  }

  private static void become(String user) throws IOException {
    TlsFiles files = kubernetes.authority.issue(user, List.of());
    site.secret("KUBE_CA", Files.readString(files.ca()));
    site.secret("KUBE_CERT", Files.readString(files.cert()));
    site.secret("KUBE_KEY", Files.readString(files.key()));
  }

  private static String deploy(String name, int replicas) throws Exception {
    kubernetes.create(
        DEPLOYMENTS,
        """
        metadata: {name: %1$s}
        spec:
          replicas: %2$d
          selector: {matchLabels: {app: %1$s}}
          template: {metadata: {labels: {app: %1$s}}, spec: {containers: [{name: app, image: none}]}}
        """
            .formatted(name, replicas));
    return DEPLOYMENTS + "/" + name;
  }

  private static int replicas(String deployment) throws Exception {
    return kubernetes.get(deployment).at("/spec/replicas").asInt();
  }
}
