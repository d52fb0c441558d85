package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.step;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tool that echoes its secrets, in every kind of reply, on a real cluster. */
@Tag("long")
class SecretsTest {
  /** No four characters of these occur elsewhere, so a compressed file would still show them. */
  private static final String SECRET = "zQ7xKw9Jv3PqY5mXb2";

  private static final String ROTATED = "Hn4VzW8cRj6TyL1gDk";
  private static final String CONTROL = "Fp0BsU3eNq7ZiC9oMx";

  private static final String TOOL =
      """
      kind: tool
      name: %s
      effect: %s
      url: %s
      path: /${{ args.how }}
      query: {key: "${{ secrets.KEY }}", seen: "${{ args.?seen }}", why: "${{ args.?why }}"}
      headers: {Authorization: "Bearer ${{ secrets.KEY }}"}
      body: {key: "${{ args.how == 'expression' ? string(int(secrets.KEY)) : secrets.KEY }}"}
      retry_for: 2s
      ---
      """;
  private static final String RUNBOOK =
      """
      kind: runbook
      name: leaky
      steps:
        - {id: echo, tool: look, args: {how: "200"}}
        - {id: passed_on, tool: look, args: {how: "200", seen: "${{ steps.echo.said }}"}, on_error: continue}
        - {id: refused, tool: look, args: {how: "401"}, on_error: continue}
        - {id: broken, tool: look, args: {how: "500"}, on_error: continue}
        - {id: not_json, tool: look, args: {how: "203"}, on_error: continue}
        - {id: expression, tool: look, args: {how: expression}, on_error: continue}
        - {id: written, tool: change, args: {how: "200"}}
        - {id: doubted, tool: change, args: {how: "500"}}
      on_doubt: {tool: change, args: {how: "401", why: "${{ failure.reason }}"}}
      """;

  @Test
  void secretsReachTheToolAndNothingElse(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      Stub tool = machine.own(new Stub(SecretsTest::echo));
      machine.write(
          "definitions/leaky.yaml",
          TOOL.formatted("look", "read", tool.url())
              + TOOL.formatted("change", "write", tool.url())
              + RUNBOOK);
      site.apply("default");
      var answers = new StringBuilder();
      for (String secret : List.of(SECRET, ROTATED)) {
        site.secret("KEY", secret);
        String id = "run-" + secret.equals(ROTATED);
        JsonNode state = site.run(id, "leaky", "{'control': '" + CONTROL + "'}");
        assertStatus(state, "in_doubt");
        assertThat(step(state, "echo").at("/output/said").asText()).contains("Bearer [secret]");
        assertThat(step(state, "passed_on").path("error").asText()).contains("masked a secret");
        assertThat(step(state, "refused").path("error").asText()).contains("Bearer [secret]");
        assertThat(state.at("/in_doubt/reason").asText()).contains("Bearer [secret]");
        assertThat(tool.callsOf(id))
            .extracting(call -> call.header("Authorization"))
            .containsOnly("Bearer " + secret);
        machine.until(
            "the notice is sent",
            () -> tool.callsOf(id).getLast().header("Forkline-Step").startsWith("notice"));
        answers.append(state).append(site.forkline("get", id, "--timeline", "--json").exits(0));
      }
      for (String path : List.of("workflows", "statistics", "audit", "tools/look")) {
        answers.append(get(site, site.apis.getFirst(), "/v1/namespaces/default/" + path));
      }
      for (URI api : site.apis) {
        answers.append(get(site, api, "/metrics"));
      }
      site.forkline("backup", "backup.zip").exits(0);
      site.forkline("down").exits(0);

      // The control is an ordinary input: where it is found, a secret would have been.
      assertClean(answers.toString(), "answers", CONTROL);
      assertClean(unzipped(directory.resolve("backup.zip")), "the backup", CONTROL);
      assertClean(contents(site.directory.resolve("logs")), "logs", "[secret]");
      for (String node : List.of("c0", "c1", "c2")) {
        assertClean(contents(site.directory.resolve(node)), node, CONTROL);
      }
    }
  }

  private static Stub.Answer echo(Stub.Call call) {
    int status = Integer.parseInt(call.target().getPath().substring(1));
    String said = call.header("Authorization") + " " + call.target() + " " + call.body();
    return new Stub.Answer(
        status,
        status == 203 ? said : JsonNodeFactory.instance.objectNode().put("said", said).toString());
  }

  private static void assertClean(String text, String where, String control) {
    assertThat(text.contains(control)).as("%s hold %s", where, control).isTrue();
    assertThat(text.contains(SECRET) || text.contains(ROTATED))
        .as("%s hold a secret", where)
        .isFalse();
  }

  private static String get(Site site, URI api, String path) throws Exception {
    return Stub.get(api + path, "Authorization", "Bearer " + site.token);
  }

  private static String contents(Path directory) throws IOException {
    var all = new ByteArrayOutputStream();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(file, all);
      }
    }
    return all.toString(ISO_8859_1);
  }

  private static String unzipped(Path file) throws IOException {
    var all = new ByteArrayOutputStream();
    try (var zip = new ZipInputStream(Files.newInputStream(file))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        zip.transferTo(all);
      }
    }
    return all.toString(ISO_8859_1);
  }
}
