package dev.forkline.e2e.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/guides/kubernetes.md on a real control plane, whose pods run as processes. */
@Tag("long")
@EnabledOnOs(OS.LINUX)
class HelmChartTest {
  private static final String SERVICE = "forkline.forkline.svc";
  private static final String WORKFLOWS = "/v1/namespaces/default/workflows/";

  /** With no kubelet to ask, an `exec` starts its command as the pod's own was started. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      kubectl() {
        if [[ $1 != exec ]]; then command kubectl "$@"; return; fi
        while [[ $2 != -- ]]; do shift; done
        sh "exec/$1" "${@:3}"
      }
      """;

  private static final String PAGER =
      """
      require("http").createServer((request, reply) => {
        const { authorization, "forkline-workflow": workflow } = request.headers;
        require("fs").appendFileSync("pages", `${workflow} ${authorization}\\n`);
        setTimeout(() => reply.end("{}"), 200);
      }).listen(9000, "%s");
      """
          .formatted(PodNetwork.BRIDGE);

  private static final String DEFINITIONS =
      """
      {kind: tool, name: page, effect: write, url: "http://%s:9000", headers: {Authorization: "${{ secrets.PAGER }}"}}
      ---
      {kind: runbook, name: page, steps: [{id: page, tool: page}]}
      """
          .formatted(PodNetwork.BRIDGE);

  @TempDir Path directory;
  @AutoClose private Machine machine;
  private Kubelets kubelets;
  private final List<String> submitted = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    machine = new Machine(directory);
    Files.createSymbolicLink(directory.resolve("deploy"), Machine.ROOT.resolve("deploy"));
    machine.variables.putAll(
        Map.of(
            "PATH",
            "%s/helm/bin:%s/bin:%s".formatted(Machine.SERVERS, Machine.ROOT, System.getenv("PATH")),
            "HOME",
            directory.toString(),
            "KUBECONFIG",
            directory.resolve("kubeconfig").toString()));
    var kubernetes = new Kubernetes(machine);
    kubernetes.startControllers();
    kubelets = machine.own(new Kubelets(machine, kubernetes, "forkline"));
  }

  @Test
  void valuesThatCannotWorkAreRefusedAndARegionsReleaseNamesTheOthers() throws Exception {
    String render = "helm template east deploy/helm -n ops --set ";
    Map.of(
            "coordinators.count=2", "Each shard has 3 replicas",
            "coordinators.config.data=/tmp", "The chart sets \"data\" itself",
            "oidc.issuer=https://id.example.com", "client_id",
            "coordinator.count=5", "'coordinator' not allowed",
            "coordinators.resources.requests=null", "requests")
        .forEach((value, why) -> assertThat(shell(render + value).exits(1).err()).contains(why));

    assertThat(
            shell(
                    render
                        + "region=us,coordinators.count=1,coordinators.witness=true,workers.count=0,otherCoordinators='{a:1,b:1}',oidc.issuer=https://id.example.com,oidc.audience=a,oidc.client_id=c --set-string zone=1")
                .exits(0)
                .out())
        .containsSubsequence(
            "region: \"us\"",
            "zone: \"1\"",
            "east-forkline-0.east-forkline-peers.ops.svc.cluster.local:7401",
            "a:1",
            "witness: true",
            "oidc: {\"audience\":\"a\",\"client_id\":\"c\",\"issuer\":\"https://id.example.com\"}",
            "image: \"%s\"".formatted(shell("forkline --version").out().strip().replace(' ', ':')))
        .doesNotContain("Deployment");

    String bucket = "bucket.secret=s3,bucket.region=eu-west-1,bucket.endpoint=http://127.0.0.1:1";
    JsonNode pods =
        shell(
                render.replace("-n ops", "-s templates/coordinators.yaml")
                    + bucket
                    + " | kubectl create --dry-run=server -o json -f - | jq -s 'map(.spec.template // empty)'")
            .exits(0)
            .json();
    assertThat(pods.at("/0/spec/containers/0/envFrom/0/secretRef/name").asText()).isEqualTo("s3");
    assertThat(pods.at("/0/spec/containers/0/env").toString())
        .contains("\"AWS_REGION\",\"value\":\"eu-west-1", "\"AWS_ENDPOINT_URL\",\"value\":\"http");
  }

  @Test
  void theGuideTakesAClusterThroughItsLife() throws Exception {
    machine.serve(outside("node", machine.write("pager.cjs", PAGER)));

    install();
    underLoad(this::renewCertificates);
    underLoad(this::upgrade);
    underLoad(this::loseOneVolume);
    assertThat(directory.resolve("pages"))
        .content()
        .hasLineCount(submitted.size())
        .contains(submitted.stream().map(id -> id + " s3cret\n").toList());

    ask("/v1/cluster/backup", "-o", "backup.zip").exits(0);
    loseMostVolumes();
    follow("Every volume");
    assertRestored();
    assertThat(kubelets.troubles).isEmpty();
  }

  private void install() throws Exception {
    machine.write(
        "values.yaml",
        blocks("Installing", "yaml").replace("{history", "{shards: 3, history")
            + "workers: {count: 2, toolSecrets: {default: tool-secrets}}\n");
    follow("Installing");
    shell("kubectl label namespace forkline pod-security.kubernetes.io/enforce=restricted")
        .exits(0);
    shell("kubectl create secret generic tool-secrets --from-literal=PAGER=s3cret").exits(0);
    follow("Certificates");
    assertThat(follow("Founding")).contains("Founded cluster");
    awaitBalance();
    follow("Using it");
    shell(
            "helm template other deploy/helm --set coordinators.spread=preferred | kubectl create --dry-run=server -f -")
        .exits(0);
    machine.write("page.yaml", DEFINITIONS);
    shell("kubectl exec -i forkline-0 -- sh -c 'cat > /tmp/page.yaml' < page.yaml").exits(0);
    fl("apply /tmp/page.yaml").exits(0);

    JsonNode cluster = fl("status --json").exits(0).json();
    assertThat(cluster.path("coordinators").findValuesAsText("zone")).contains("a", "b", "c");
    assertThat(cluster.findValuesAsText("token_name")).containsOnly("(config)");
    machine.write("as-worker.sh", "forkline status --token-file /etc/forkline/worker-token/token");
    assertThat(shell("kubectl exec -i forkline-0 -- sh < as-worker.sh").exits(1).err())
        .contains("unknown or revoked");
  }

  private boolean renewCertificates() throws Exception {
    Map<String, Pod> before = Map.copyOf(kubelets.running);
    String oldAuthority = Files.readString(directory.resolve("certs/ca.pem"));
    String guide = blocks("Certificates", "sh");
    String secretsOnly = guide.substring(guide.indexOf("for role"));

    shell(
            "mv certs old; "
                + guide.substring(0, guide.indexOf("for role"))
                + "mv certs new; cp -r old certs; cat new/ca.pem >> certs/ca.pem")
        .exits(0);
    applyAndAwait(secretsOnly, 1);
    shell("cp new/coordinator.* new/worker.* certs").exits(0);
    applyAndAwait(secretsOnly, 2);
    shell("cp new/ca.* certs").exits(0);
    applyAndAwait(guide, 3);

    assertThat(directory.resolve("certs/ca.pem")).content().doesNotContain(oldAuthority);
    assertThat(kubelets.running).isEqualTo(before);
    assertThat(ask("/metrics").exits(0).out())
        .containsPattern("certificate_expiry_seconds 3.1\\d*E8");
    return true;
  }

  private void applyAndAwait(String commands, int round) throws Exception {
    shell(commands).exits(0);
    for (Pod pod : kubelets.running.values()) {
      until(
          pod.name + " has new files", () -> pod.log().split("use the new TLS", -1).length > round);
    }
  }

  /** The first new pod knows only the new authority, and links to ones that began with the old. */
  private boolean upgrade() throws Exception {
    List<Pod> before = List.copyOf(kubelets.running.values());
    shell("sed -i 's|/forkline}|/forkline, tag: next}|; s/14d/15d/' values.yaml").exits(0);

    follow("Upgrading");

    until("every old pod has gone", () -> before.stream().noneMatch(Pod::isAlive));
    awaitBalance();
    return true;
  }

  private boolean loseOneVolume() throws Exception {
    assertThat(directory.resolve(volumeOf(0) + "/data/founding")).exists();

    follow("A lost volume");

    assertThat(directory.resolve(volumeOf(0) + "/data/founding")).doesNotExist();
    assertThat(fl("init").exits(0).out()).contains("nothing was changed");
    awaitBalance();
    return true;
  }

  private void loseMostVolumes() throws Exception {
    until("the budget allows a drain", () -> evict(1, "?dryRun=All").exit() == 0);
    shell("kubectl delete pvc data-forkline-0 data-forkline-1 --wait=false").exits(0);
    evict(1, "").exits(0);
    assertThat(evict(2, "").exits(1).err()).contains("disruption budget");
    shell("kubectl delete pod forkline-0 forkline-1").exits(0);

    until("consent is asked for", () -> fl("status").out().contains("--accept-loss"));
    assertThat(fl("init").exits(0).out()).contains("nothing was changed");
    until("no pod is ready", () -> kubelets.endpoints("forkline").isEmpty());
    follow("Most volumes");
    assertRestored();
  }

  /** Leaders move to a pod once it is ready, and each move is an election that `status` may see. */
  private void awaitBalance() throws Exception {
    until(
        "no leader is due to move",
        () -> {
          Machine.Result status = fl("status --json");
          return status.exit() == 0 && status.json().path("balanced").asBoolean();
        });
  }

  private void assertRestored() throws Exception {
    until("it is ready", () -> ask(WORKFLOWS + submitted.getFirst()).exit() == 0);
    assertThat(fl("hold").exits(0).out()).contains("cluster");
    fl("release cluster").exits(0);
    runWorkflow();
  }

  private void underLoad(Callable<Boolean> step) throws Exception {
    var over = new AtomicBoolean();
    var load =
        new FutureTask<>(
            () -> {
              do {
                runWorkflow();
              } while (!over.get());
              return true;
            });
    Thread.ofPlatform().daemon().start(load);
    try {
      step.call();
    } finally {
      over.set(true);
    }
    load.get();
  }

  /** Through the Service, as a client that repeats a request which has failed. */
  private void runWorkflow() throws Exception {
    String id = "w" + submitted.size();
    submitted.add(id);
    until(
        "it takes " + id,
        () -> ask(WORKFLOWS + id, "-XPUT", "--json", "{\"runbook\": \"page\"}").exit() == 0);
    until(
        id + " completes",
        () -> ask(WORKFLOWS + id + "?wait=5s").out().contains("\"status\":\"completed\""));
  }

  private Machine.Result ask(String path, Object... more) throws IOException, InterruptedException {
    List<JsonNode> ready = kubelets.endpoints("forkline");
    if (ready.isEmpty()) {
      throw new IOException("The Service has no endpoint.");
    }
    String address = ready.get(submitted.size() % ready.size()).at("/addresses/0").asText();
    String token = Files.readString(directory.resolve("token")).strip();
    var words = new ArrayList<Object>(List.of("curl", "-fsS", "-m", 30, "--noproxy", "*"));
    words.addAll(List.of("--cacert", "certs/ca.pem", "--oauth2-bearer", token));
    words.addAll(
        List.of("--resolve", SERVICE + ":7400:" + address, "https://" + SERVICE + ":7400" + path));
    words.addAll(List.of(more));
    return machine.run(outside(words.toArray()));
  }

  private ProcessBuilder outside(Object... command) {
    return machine.command(kubelets.network.outside.enter(command).toArray());
  }

  private Machine.Result evict(int pod, String query) {
    return shell(
        "echo '{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"forkline-%d\"}}' | kubectl create -f - --raw '/api/v1/namespaces/forkline/pods/forkline-%1$d/eviction%s'"
            .formatted(pod, query));
  }

  private String volumeOf(int pod) {
    String name = "kubectl get pvc data-forkline-%d -o jsonpath={.spec.volumeName}".formatted(pod);
    return "volumes/" + shell(name).exits(0).out();
  }

  private void until(String what, Callable<Boolean> condition) throws Exception {
    machine.until(
        what,
        () -> {
          assertThat(kubelets.troubles).isEmpty();
          return condition.call();
        });
  }

  private String follow(String heading) throws IOException {
    Machine.Result result = shell(defineFl() + blocks(heading, "sh"));
    assertThat(kubelets.troubles).isEmpty();
    return result.exits(0).out();
  }

  private Machine.Result fl(String arguments) throws IOException {
    return shell(defineFl() + "fl " + arguments);
  }

  private static String defineFl() throws IOException {
    return blocks("Using it", "sh").lines().findFirst().orElseThrow() + "\n";
  }

  private Machine.Result shell(String commands) {
    try {
      return machine.run(machine.command("bash", "-c", PRELUDE + commands));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static String blocks(String heading, String language) throws IOException {
    return Page.at("docs/guides/kubernetes.md").section(heading).blocks(language);
  }
}
