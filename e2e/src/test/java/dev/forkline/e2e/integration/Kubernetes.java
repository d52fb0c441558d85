package dev.forkline.e2e.integration;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.TlsFiles;
import dev.forkline.transport.certs.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A real API server and its etcd, under a private authority. There are no nodes or controllers. */
final class Kubernetes {
  final String url;
  final CertificateAuthority authority;
  private final Machine machine;
  private final TlsFiles admin;

  Kubernetes(Machine machine) throws Exception {
    this.machine = machine;
    int port = FreePorts.inARow(3);
    url = "https://127.0.0.1:" + port;
    authority = CertificateAuthority.in(machine.directory.resolve("pki"));
    admin = authority.issue("apiserver", List.of());
    String etcd = "http://127.0.0.1:" + (port + 1);
    String peer = "http://127.0.0.1:" + (port + 2);
    Path bin = Machine.SERVERS.resolve("kubernetes/bin");
    machine.serve(
        machine.command(
            bin.resolve("etcd"),
            "--data-dir=etcd",
            "--listen-client-urls=" + etcd,
            "--advertise-client-urls=" + etcd,
            "--listen-peer-urls=" + peer,
            "--initial-advertise-peer-urls=" + peer,
            "--initial-cluster=default=" + peer));
    machine.serve(
        machine.command(
            bin.resolve("kube-apiserver"),
            "--etcd-servers=" + etcd,
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--secure-port=" + port,
            "--cert-dir=pki",
            "--tls-cert-file=" + admin.cert(),
            "--tls-private-key-file=" + admin.key(),
            "--client-ca-file=" + admin.ca(),
            "--anonymous-auth=false",
            "--authorization-mode=RBAC",
            "--token-auth-file="
                + machine.write("tokens.csv", "admin-token,admin,1,system:masters\n"),
            "--service-cluster-ip-range=10.96.0.0/24",
            "--service-account-issuer=" + url,
            "--service-account-key-file=" + admin.cert(),
            "--service-account-signing-key-file=" + admin.key()));
    machine.until("the API server is ready", () -> curl("/readyz").exit() == 0);
  }

  JsonNode get(String path) throws IOException, InterruptedException {
    return curl(path).exits(0).json();
  }

  void create(String path, String yaml) throws IOException, InterruptedException {
    curl(path, "-H", "Content-Type: application/yaml", "--data-binary", yaml).exits(0);
  }

  void patch(String path, String json) throws IOException, InterruptedException {
    curl(path, "-XPATCH", "-H", "Content-Type: application/merge-patch+json", "-d", Site.json(json))
        .exits(0);
  }

  private Machine.Result curl(String path, Object... more)
      throws IOException, InterruptedException {
    var words = new ArrayList<Object>(List.of("curl", "-sS", "--fail-with-body", "--noproxy", "*"));
    words.addAll(
        List.of("--cacert", admin.ca(), "-H", "Authorization: Bearer admin-token", url + path));
    words.addAll(List.of(more));
    return machine.run(machine.command(words.toArray()));
  }
}
