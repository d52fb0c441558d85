package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.transport.certs.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** restart-failed-pods on a real API server, with two pages of pods of which the first is 5 MB. */
@Tag("long")
class FailedPodsTest {
  private static final String PODS = "/api/v1/namespaces/shop/pods";
  private static final String RBAC = "/apis/rbac.authorization.k8s.io/v1/namespaces/shop/";
  private static final String POD =
      """
      metadata:
        name: NAME
        annotations: {padding: PADDING}
        ownerReferences: [{apiVersion: apps/v1, kind: ReplicaSet, name: cart, uid: one}]
      spec: {containers: [{name: cart, image: cart}]}
      """;

  @Test
  void theFailedPodsOfEveryPageAreDeletedAndReported(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var kubernetes = new Kubernetes(machine);
      kubernetes.create("/api/v1/namespaces", "metadata: {name: shop}");
      kubernetes.create("/api/v1/namespaces/shop/serviceaccounts", "metadata: {name: default}");
      kubernetes.create(
          RBAC + "roles",
          "metadata: {name: pods}\nrules: [{apiGroups: [''], resources: [pods, pods/log], verbs: [list, get, delete]}]");
      kubernetes.create(
          RBAC + "rolebindings",
          "metadata: {name: pods}\nroleRef: {kind: Role, name: pods}\nsubjects: [{kind: User, name: forkline}]");
      for (int i = 0; i < 510; i++) {
        kubernetes.create(
            PODS,
            POD.replace("NAME", "cart-%03d".formatted(i)).replace("PADDING", "x".repeat(9_000)));
      }
      for (String name : List.of("cart-007", "cart-505")) {
        kubernetes.patch(PODS + "/" + name + "/status", "{'status': {'phase': 'Failed'}}");
      }
      var site = new Site(machine);
      var slack = machine.own(new Stub(_ -> new Stub.Answer(200, "ok")));
      TlsFiles user = kubernetes.authority.issue("forkline", List.of());
      site.secret("KUBE_CA", Files.readString(user.ca()));
      site.secret("KUBE_CERT", Files.readString(user.cert()));
      site.secret("KUBE_KEY", Files.readString(user.key()));
      site.secret("SLACK_WEBHOOK", "T0/B0/abcdef");
      site.tools("pods", kubernetes.url);
      site.tools("slack-webhook", slack.url());
      site.apply("default", "restart-failed-pods");

      JsonNode state = site.run("sweep", "restart-failed-pods", "{}");

      assertStatus(state, "completed");
      assertThat(state.path("output")).isEqualTo(Site.json("{'failed': 2, 'deleted': 2}"));
      assertThat(kubernetes.get(PODS + "?fieldSelector=status.phase=Failed").path("items"))
          .isEmpty();
      assertThat(slack.calls).hasSize(1);
      assertThat(slack.calls.getFirst().target().getPath()).isEqualTo("/services/T0/B0/abcdef");
      assertThat(slack.calls.getFirst().body()).contains("cart-007", "cart-505");
      assertThat(slack.calls.getFirst().json().path("mrkdwn")).hasToString("false");
    }
  }
}
