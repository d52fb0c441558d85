package dev.forkline.transport.config;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.transport.Address;
import dev.forkline.transport.WorkerToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VariablesTest {
  private static final String LEAST = "role: coordinator\nid: c0\ndata: d\n";

  @TempDir Path directory;

  @Test
  void eachFieldReadsAVariableAsItsOwnType() throws IOException {
    var config =
        read(
            """
            role: ${env:ROLE}
            id: ${env:N}
            zone: ${env:N}-${env:N}
            data: d
            token: t
            listen: ${env:PORT}
            coordinators: ["localhost:${env:PORT}"]
            shards: ${env:N}
            replicas: "${env:ONE}"
            witness: ${env:YES}
            """,
            Map.of("ROLE", "coordinator", "N", "007", "PORT", "9001", "ONE", "1\n", "YES", "true"));

    var duties = (NodeConfig.Coordinator) config.duties();
    assertThat(config.id()).isEqualTo("007");
    assertThat(config.zone()).isEqualTo("007-007");
    assertThat(config.coordinators()).containsExactly(new Address("localhost", 9001));
    assertThat(duties.listen().port()).isEqualTo(9001);
    assertThat(duties.shards()).isEqualTo(7);
    assertThat(duties.replicas()).isEqualTo(1);
    assertThat(duties.witness()).isTrue();
  }

  @Test
  void aValueIsNeitherParsedNorSearchedAgain() throws IOException {
    String odd = "a\"b: #c\\1 $1 ${env:OTHER}\nzone: elsewhere";

    var config = read(LEAST + "token: ${env:T} # ${env:UNSET}\n", Map.of("T", odd, "OTHER", "x"));

    assertThat(config.token()).isEqualTo(odd);
    assertThat(config.zone()).isEqualTo("default");
  }

  @Test
  void everyUnsetNameIsGivenAndNothingElseIsBlamed() {
    assertThatThrownBy(
            () ->
                read(
                    LEAST + "token: ${env:T}\ntls: {ca: '${env:CA}'}\nzone: ${env:Z:-a}\n",
                    Map.of()))
        .hasMessageContainingAll(
            "\"token\" needs the environment variable T, which is not set",
            "\"tls.ca\" needs the environment variable CA",
            "\"zone\" must give a variable as ${env:NAME}")
        .message()
        .hasLineCount(3);
  }

  @Test
  void aVariableInAnotherSpellingIsNotTakenForTheValue() throws IOException {
    for (String text : new String[] {"${T}", "${ENV:T}", "${{ env.T }}", "$(T)", "$T", "$T/x"}) {
      assertThatThrownBy(() -> read(LEAST + "token: " + text, Map.of("T", "secret")))
          .hasMessageContaining("\"token\" looks like a variable");
    }
    assertThatThrownBy(() -> read("role: coordinator\nid: c\ntoken: t\ndata: ${D}/c", Map.of()))
        .hasMessageContaining("\"data\" looks like a variable");
    assertThat(read(LEAST + "token: $k9$X(4{", Map.of()).token()).isEqualTo("$k9$X(4{");
  }

  @Test
  void aGuessableTokenIsRefusedWhereverItComesFrom() throws IOException {
    for (String text :
        new String[] {"one\n# new", "${T}", "${T:?unset}", "$(T)", "$(cat t)", "one\n$K8S_T"}) {
      Files.writeString(directory.resolve("t"), text);
      String inPlace = "token: \"%s\"".formatted(text.replace("\n", "\\n"));
      for (String field : new String[] {inPlace, "token: ${env:T}", "token_file: t"}) {
        assertThatThrownBy(() -> read(LEAST + field, Map.of("T", text)), "%s in %s", text, field)
            .hasMessageFindingMatch("looks like a variable|take comments out")
            .message()
            .hasLineCount(1);
      }
    }
  }

  @Test
  void aVariableThatIsNoNumberIsRefused() {
    for (String text : new String[] {"", "3.5", "three", "-1", "4294967299"}) {
      assertThatThrownBy(() -> read(LEAST + "token: t\nshards: ${env:N}\n", Map.of("N", text)))
          .hasMessageContaining("\"shards\" must be a whole number from 1 to 512")
          .hasMessageNotContaining("quotes");
    }
  }

  @Test
  void anEmptyVariableNamesNoZoneOrRegion() throws IOException {
    var config = read(LEAST + "token: t\nzone: ${env:E}\nregion: ${env:E}\n", Map.of("E", ""));

    assertThat(config.zone()).isEqualTo("default");
    assertThat(config.region()).isEqualTo("default");
  }

  @Test
  void aPoolsCommandsTakeThemToo() throws IOException {
    var config =
        read(
            """
            {"role": "worker", "id": "w", "connect": ["https://f.test"], "token": "${env:T}",
             "commands": {"x": {"effect": "read", "run": ["x", "${env:N}", "${HOME}"],
                                "at_once": "${env:N}", "failed": ["${env:N}"]}}}
            """,
            Map.of("N", "3", "T", WorkerToken.issue().token().secret()));

    var pool = requireNonNull(((NodeConfig.Worker) config.duties()).pool());
    CommandConfig command = requireNonNull(pool.commands().get("x"));
    assertThat(command.atOnce()).isEqualTo(3);
    assertThat(command.failed()).containsExactly(3);
    assertThat(command.words()).containsExactly("x", "3", "${HOME}");
  }

  private NodeConfig read(String text, Map<String, String> environment) throws IOException {
    Path file = Files.writeString(directory.resolve("node.yaml"), text);
    return new ConfigReader(file, true, environment).read();
  }
}
