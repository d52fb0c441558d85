package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.certs.Authorities;
import dev.forkline.transport.certs.CertificateAuthority;
import dev.forkline.transport.certs.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real API server and its etcd, under a private authority. It has no kubelets. */
final class Kubernetes {
  private static final Path BIN = Machine.SERVERS.resolve("kubernetes/bin");

  final String url;
  final CertificateAuthority authority;
  private final Machine machine;
  private final TlsFiles admin;
  private final HttpClient http;

  Kubernetes(Machine machine) throws Exception {
    this.machine = machine;
    int port = FreePorts.inARow(3);
    url = "https://127.0.0.1:" + port;
    authority = CertificateAuthority.in(machine.directory.resolve("pki"));
    admin = authority.issue("apiserver", List.of());
    String etcd = "http://127.0.0.1:" + (port + 1);
    String peer = "http://127.0.0.1:" + (port + 2);
    var tls = (JdkSslContext) Authorities.dialBy(admin.ca()).get();
    http =
        HttpClient.newBuilder()
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(tls.context())
            .build();
    machine.<AutoCloseable>own(http::shutdownNow);
    machine.serve(
        machine.command(
            BIN.resolve("etcd"),
            "--data-dir=etcd",
            "--listen-client-urls=" + etcd,
            "--advertise-client-urls=" + etcd,
            "--listen-peer-urls=" + peer,
            "--initial-advertise-peer-urls=" + peer,
            "--initial-cluster=default=" + peer));
    machine.serve(
        machine.command(
            BIN.resolve("kube-apiserver"),
            "--etcd-servers=" + etcd,
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--secure-port=" + port,
            "--cert-dir=pki",
            "--tls-cert-file=" + admin.cert(),
            "--tls-private-key-file=" + admin.key(),
            "--client-ca-file=" + admin.ca(),
            "--feature-gates=PodTopologyLabelsAdmission=true", // As from 1.35 on.
            "--anonymous-auth=false",
            "--authorization-mode=RBAC",
            "--token-auth-file="
                + machine.write("tokens.csv", "admin-token,admin,1,system:masters\n"),
            "--service-cluster-ip-range=10.96.0.0/24",
            "--service-account-issuer=" + url,
            "--service-account-key-file=" + admin.cert(),
            "--service-account-signing-key-file=" + admin.key()));
    machine.until(
        "the API server is ready",
        () -> send("GET", "/readyz", "text/plain", "").statusCode() == 200);
  }

  /** Starts the scheduler, and the controllers of pods. The file `kubeconfig` then leads here. */
  void startControllers() throws IOException {
    Path config =
        machine.write(
            "kubeconfig",
            """
            apiVersion: v1
            kind: Config
            clusters: [{name: test, cluster: {server: "%s", certificate-authority: "%s"}}]
            users: [{name: admin, user: {token: admin-token}}]
            contexts: [{name: test, context: {cluster: test, user: admin}}]
            current-context: test
            """
                .formatted(url, admin.ca()));
    String own = "--kubeconfig=" + Files.copy(config, config.resolveSibling("controllers.yaml"));
    String alone = "--leader-elect=false";
    machine.serve(machine.command(BIN.resolve("kube-scheduler"), own, alone, "--secure-port=0"));
    machine.serve(
        machine.command(
            BIN.resolve("kube-controller-manager"),
            own,
            alone,
            "--secure-port=0",
            "--controllers=statefulset,deployment,replicaset,disruption,serviceaccount,endpointslice,garbagecollector,persistentvolume-binder,pvc-protection"));
  }

  JsonNode get(String path) throws IOException, InterruptedException {
    return call("GET", path, "application/json", "");
  }

  /** Null if there is none. */
  @Nullable JsonNode find(String path) throws IOException, InterruptedException {
    HttpResponse<String> answer = send("GET", path, "application/json", "");
    return answer.statusCode() == 404 ? null : accepted(answer);
  }

  void create(String path, String yaml) throws IOException, InterruptedException {
    call("POST", path, "application/yaml", yaml);
  }

  void patch(String path, String json) throws IOException, InterruptedException {
    call("PATCH", path, "application/merge-patch+json", Site.json(json).toString());
  }

  void delete(String path) throws IOException, InterruptedException {
    call("DELETE", path, "application/json", "");
  }

  private JsonNode call(String method, String path, String type, String body)
      throws IOException, InterruptedException {
    return accepted(send(method, path, type, body));
  }

  private static JsonNode accepted(HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer::body).isBetween(200, 299);
    return Json.parse(answer.body()).tree();
  }

  private HttpResponse<String> send(String method, String path, String type, String body)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(URI.create(url + path))
            .headers("Authorization", "Bearer admin-token", "Content-Type", type)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
