package dev.forkline.transport.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.transport.Address;
import dev.forkline.transport.WorkerToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigTest {
  @TempDir Path directory;

  @Test
  void aCoordinatorListensOnLoopbackByDefault() throws IOException {
    var config =
        read("{\"id\": \"c0\", \"role\": \"coordinator\", \"token\": \"t0ken\", \"data\": \"d\"}");

    var duties = (NodeConfig.Coordinator) config.duties();
    assertThat(duties.api()).hasToString("127.0.0.1:7400");
    assertThat(duties.advertise()).hasToString("127.0.0.1:7401");
    assertThat(duties.replication()).hasToString("127.0.0.1:7402");
    assertThat(duties.data()).isEqualTo(directory.resolve("d"));
    assertThat(config.toString()).doesNotContain("t0ken");
  }

  @Test
  void aCoordinatorNamesItsRegionAndMayBeAWitness() throws IOException {
    String least = "id: c0\nrole: coordinator\ntoken: t0ken\ndata: d\n";

    var witness = read(least + "region: eu-north\nwitness: true\n");

    assertThat(witness.region()).isEqualTo("eu-north");
    assertThat(((NodeConfig.Coordinator) witness.duties()).witness()).isTrue();
    assertThat(read(least).region()).isEqualTo("default");
    assertThatThrownBy(() -> read(least + "region: eu/north\nwitness: \"true\"\n"))
        .hasMessageContainingAll("\"region\" must be a name", "\"witness\" must be true or false");
  }

  @Test
  void anIssuerIsHttpsExceptOnLoopback() throws IOException {
    String text =
        "{id: c0, role: coordinator, token: t0ken, data: d, oidc: {audience: a, client_id: c, issuer: '%s'%s}}";

    for (String issuer :
        List.of("https://id.example.com/realms/ops", "http://localhost:8080", "http://[::1]")) {
      assertThat(((NodeConfig.Coordinator) read(text.formatted(issuer, "")).duties()).oidc())
          .isEqualTo(new OidcConfig(issuer, "a", "c", "email", "groups"));
    }
    for (String issuer :
        List.of(
            "http://id.example.com",
            "http://127.0.0.1.example.com",
            "id.example.com",
            "file:///keys",
            "https://id.example.com?a",
            "")) {
      assertThatThrownBy(() -> read(text.formatted(issuer, "")))
          .hasMessageContaining("\"oidc.issuer\" must be");
    }
    assertThatThrownBy(
            () -> read(text.formatted("https://id.example.com", ", secret: s, name_claim: 7")))
        .hasMessageContainingAll(
            "\"oidc\" has only the fields", "\"oidc.name_claim\" must be text");
  }

  @Test
  void thePublicUrlIsAnAddressThatAPathCanFollow() throws IOException {
    String text = "{id: c0, role: coordinator, token: t0ken, data: d, public_url: '%s'}";

    assertThat(
            ((NodeConfig.Coordinator) read(text.formatted("http://[::1]:7400/")).duties())
                .publicUrl())
        .isEqualTo("http://[::1]:7400");
    for (String url :
        List.of(
            "ops.example",
            "https://",
            "https://a/#/",
            "https://a?b",
            "https://u@a",
            "https://a/b c",
            "https://" + "a".repeat(1_000))) {
      assertThatThrownBy(() -> read(text.formatted(url)))
          .hasMessageContaining("\"public_url\" must be");
    }
  }

  @Test
  void filesSavedOnWindowsReadLikeCleanOnes() throws IOException {
    Files.writeString(directory.resolve("token"), "\uFEFFt0ken\r\n");

    var config =
        read(
            "\uFEFFid: w0\r\nrole: worker\r\ntoken_file: token\r\ncoordinators: [\"[::1]:7401\"]\r\n");

    assertThat(config.token()).isEqualTo("t0ken");
    assertThat(config.coordinators()).containsExactly(new Address("::1", 7401));
  }

  @Test
  void theWorkersSecretsAreOneToALineAndNoneIsAnyOtherKindOfToken() throws IOException {
    String text = "{id: c0, role: coordinator, token: t0ken, data: d, worker_token_file: secrets}";
    assertThatThrownBy(() -> read(text)).hasMessageContaining("secrets, which cannot be read");
    Path file = Files.writeString(directory.resolve("secrets"), "\uFEFFone \r\n\r\n two");

    var duties = (NodeConfig.Coordinator) read(text).duties();

    assertThat(duties.workerSecrets()).containsExactly("one", "two");
    assertThat(duties.toString()).doesNotContain("two");
    for (var wrong :
        Map.of(
                "\n",
                "which is empty",
                "one\nt0ken",
                "has the cluster's token",
                WorkerToken.issue().token().secret(),
                "has a token from `forkline token create`",
                "# workers\none",
                "take comments out",
                "x\n".repeat(65),
                "at most 64")
            .entrySet()) {
      Files.writeString(file, wrong.getKey());
      assertThatThrownBy(() -> read(text)).hasMessageContaining(wrong.getValue());
    }
  }

  @Test
  void aCommentInTheTokenFileIsNotTakenForAToken() throws IOException {
    String text = "{id: c0, role: coordinator, token_file: token, data: d}";
    Path file = directory.resolve("token");

    for (String tokens : List.of("# old\none\n# new\ntwo\n", "two\r\n  #one\r\n")) {
      Files.writeString(file, tokens);
      assertThatThrownBy(() -> read(text)).hasMessageContaining("take comments out");
    }
    Files.writeString(file, "4#kQ\n");
    assertThat(read(text).token()).isEqualTo("4#kQ");
  }

  @Test
  void aPoolsWorkerIsToldOfEachMistake() {
    assertThatThrownBy(
            () ->
                read(
                    """
                    role: worker
                    id: w0
                    connect: [http://forkline.example.com]
                    token: the-clusters
                    allow: ["http://prometheus"]
                    commands:
                      restart: {run: ./restart.sh, failed: [137], env: {FORKLINE_STEP: x}}
                      files: {effect: read, mcp: [server]}
                    """))
        .hasMessageContainingAll(
            "must use https",
            "must be a pool's",
            "\"allow\" has",
            "commands.restart.effect",
            "commands.restart.run",
            "commands.restart.failed",
            "cannot set FORKLINE_STEP",
            "commands.files.tools");
  }

  @Test
  void everyMistakeIsNamedAtOnce() {
    assertThatThrownBy(
            () ->
                read(
                    """
                    role: coordinator
                    listen: 0.0.0.0:7401
                    api: http://127.0.0.1:7400
                    coordinator: []
                    replicas: "1"
                    """))
        .hasMessageContainingAll(
            "node.yaml: \"id\" must be a name",
            "\"token\" or \"token_file\" must be given",
            "\"advertise\" must say where",
            "\"data\" must name",
            "\"api\" is wrong",
            "from 1 to 5, without quotes",
            "\"tls\" is required, because 0.0.0.0:7401 is not on loopback",
            "\"coordinator\" is not a field");
  }

  @Test
  void aWorkersTokenMustBeWholeAndIsNoCoordinators() throws IOException {
    String secret = WorkerToken.issue().token().secret();
    String worker = "{id: w0, role: worker, coordinators: [7401], token_file: token}";
    Path file = Files.writeString(directory.resolve("token"), "\uFEFF" + secret + "\r\n");
    assertThat(read(worker).token()).isEqualTo(secret);
    assertThatThrownBy(() -> read("{id: c0, role: coordinator, data: d, token_file: token}"))
        .hasMessageContaining("a coordinator needs the cluster's");

    for (String text : List.of(secret.substring(0, 100), "root\n" + secret, secret + "\nroot")) {
      Files.writeString(file, text);
      assertThatThrownBy(() -> read(worker)).hasMessageContaining("is not one whole token");
    }
  }

  private NodeConfig read(String text) throws IOException {
    return NodeConfig.read(Files.writeString(directory.resolve("node.yaml"), text));
  }
}
