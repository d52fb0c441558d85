package dev.forkline.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two teams' pipelines, against a real coordinator. */
@Timeout(120)
class PipelineTest {
  @TempDir static Path cluster;
  @TempDir Path repo;
  private final String namespace = "n" + UUID.randomUUID();

  @BeforeAll
  static void up() throws IOException {
    Shell.forkline(
            "up",
            "--dir",
            cluster,
            "--coordinators",
            1,
            "--workers",
            1,
            "--shards",
            1,
            "--timeout",
            "60s",
            "--port",
            FreePorts.inARow(3))
        .exits(0);
  }

  @AfterAll
  static void down() {
    Shell.forkline("down", "--dir", cluster).exits(0);
  }

  @BeforeEach
  void makeTheNamespace() {
    Shell.forkline("namespace", "create", namespace, "--dir", cluster).exits(0);
  }

  private Shell.Result forkline(Object... words) {
    return Shell.forkline(
        Stream.concat(Stream.of(words), Stream.of("--dir", cluster, "-n", namespace)).toArray());
  }

  private Shell.Result pipeline(String command, String team) {
    return forkline(command, "-R", "--prune", "--owner", team, repo.resolve(team));
  }

  private Path write(String name, String text) throws IOException {
    Path file = repo.resolve(name);
    Files.createDirectories(requireNonNull(file.getParent()));
    return Files.writeString(file, text);
  }

  private void commit(String team, String runbook) throws IOException {
    write(
        team + "/runbooks/main.yaml",
        "kind: runbook\nname: %s\nsteps: [{id: a, end: completed, output: %s}]"
            .formatted(runbook, team));
    write(
        team + "/alerts/eu/route.yaml",
        "kind: route\nname: %1$s\nmatchers: [team=%1$s]\nrunbook: %2$s".formatted(team, runbook));
  }

  @Test
  void aTeamPreviewsAppliesRenamesAndRollsBackBesideAnother() throws IOException {
    commit("cart", "cart-errors");
    commit("pay", "pay-errors");
    assertThat(pipeline("diff", "cart").exits(1).out())
        .contains("runbook cart-errors would be created", "+runbook: cart-errors");
    assertThat(forkline("export").exits(0).out()).isEmpty();
    pipeline("apply", "cart").exits(0);
    pipeline("apply", "pay").exits(0);
    pipeline("diff", "cart").exits(0);
    String first = forkline("export").exits(0).out();

    commit("cart", "cart-failures");
    assertThat(pipeline("diff", "cart").exits(1).out())
        .contains(
            "runbook cart-errors would be deleted",
            "-runbook: cart-errors\n+runbook: cart-failures")
        .doesNotContain("pay");
    assertThat(pipeline("apply", "cart").exits(0).out()).contains("runbook cart-errors is deleted");
    forkline("run", "cart-failures").exits(0);
    forkline("run", "cart-errors").exits(Exit.REFUSED);
    pipeline("diff", "pay").exits(0);

    commit("cart", "pay-errors");
    assertThat(pipeline("diff", "cart").exits(2).err())
        .contains("runbook pay-errors belongs to pay");
    pipeline("apply", "cart").exits(Exit.REFUSED);

    commit("cart", "cart-errors");
    pipeline("apply", "cart").exits(0);
    assertThat(forkline("export").exits(0).out()).isEqualTo(first);
    assertThat(forkline("export", "--owner", "pay").exits(0).out())
        .contains("pay")
        .doesNotContain("cart");
  }

  @Test
  void nothingIsPrunedOverAFileThatCouldNotBeRead() throws IOException {
    commit("cart", "cart-errors");
    pipeline("apply", "cart").exits(0);
    Path route = write("cart/alerts/eu/route.yaml", "kind: route\nname: [cart");

    assertThat(pipeline("diff", "cart").exits(2).err()).contains("route.yaml:2");
    pipeline("apply", "cart").exits(Exit.REFUSED);

    Files.delete(route);
    assertThat(pipeline("apply", "cart").exits(Exit.REFUSED).err()).contains("it is empty");

    Files.delete(repo.resolve("cart/alerts/eu"));
    Files.delete(repo.resolve("cart/alerts"));
    Path link = Files.createSymbolicLink(repo.resolve("cart/shared"), repo.resolve("nowhere"));
    assertThat(pipeline("apply", "cart").exits(Exit.REFUSED).err()).contains("leads nowhere");

    Files.delete(link);
    Files.move(repo.resolve("cart/runbooks/main.yaml"), repo.resolve("cart/main.yaml"));
    assertThat(
            forkline("apply", "--prune", "--owner", "cart", repo.resolve("cart"))
                .exits(Exit.REFUSED)
                .err())
        .contains("Add -R");
    forkline("diff", repo.resolve("missing")).exits(2);
    assertThat(forkline("export").exits(0).out()).contains("kind: route");
  }

  @Test
  void theShippedExamplesAreExportedAsTheyApply() throws IOException {
    forkline("apply", "../examples/tools", "../examples/runbooks").exits(0);

    forkline("diff", write("all.yaml", forkline("export").exits(0).out())).exits(0);
    forkline("diff", write("all.json", forkline("export", "--json").exits(0).out())).exits(0);
  }

  @Test
  void anExportKeepsOddValuesAndCopiesThatAreOutOfDate() throws IOException {
    String part = "{kind: runbook, name: part, steps: [{id: a, wait: %s}]}";
    forkline("apply", write("part.yaml", part.formatted("1s"))).exits(0);
    String whole =
        """
        {"kind": "runbook", "name": "whole", "steps": [{"id": "p", "include": "part"}], "output": {
          "z": ["no", "1.10", "010", "a: b", "a #b", " a", "a ", "", "---", "\\u2028\\u0000\\u00e9\\n", "$x", "null", "~"],
          "y": [-0.0, 1.10, 1e3, 1.0, 1e-7, 1e21, 1.5e300, 12345678901234567890123, null, {}, []], "1": true, "": 0}}""";
    forkline("apply", write("whole.json", whole)).exits(0);
    forkline("apply", write("part.yaml", part.formatted("2s"))).exits(0);

    Path exported = write("all.yaml", forkline("export").exits(0).out());

    forkline("diff", exported).exits(0);
    assertThat(forkline("apply", exported).exits(0).out()).contains("whole is at version 1");
    assertThat(forkline("diff", repo.resolve("whole.json")).exits(1).out())
        .containsPattern("\\+ +wait: \"2s\"");
  }
}
