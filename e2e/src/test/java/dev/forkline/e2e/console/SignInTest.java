package dev.forkline.e2e.console;

import static dev.forkline.e2e.rig.Terse.json;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.testkit.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** People sign in at the real {@code oidc-provider}, in a real browser. */
@Tag("long")
@Timeout(600)
class SignInTest {
  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  @AutoClose private Browser browser;
  private final List<Process> started = new ArrayList<>();
  private final int issuerPort = FreePorts.one();
  private Process provider;

  @BeforeEach
  void start() throws IOException {
    cluster = new LocalCluster(directory.resolve("cluster"), 3, 1, "--shards", 3);
    cluster.up();
    cluster.down();
    String more =
        "\nhistory: 5s\noidc: {issuer: 'http://127.0.0.1:%d', audience: forkline, client_id: forkline}\n"
            .formatted(issuerPort);
    for (Node node : cluster.coordinators()) {
      Files.writeString(node.config(), more, APPEND);
    }
    cluster.up(); // The issuer is still down.

    var words =
        new ArrayList<>(
            List.of(
                "node",
                new File("src/test/resources/oidc-provider.mjs").getAbsolutePath(),
                "" + issuerPort));
    cluster.coordinators().forEach(node -> words.add(node.api()));
    provider =
        launch(new ProcessBuilder(words).directory(new File("../target/servers/oidc")), "provider");
    for (Node node : cluster.coordinators()) {
      cluster
          .api(node)
          .ask("POST", "/v1/sign-in", json("{'redirect_uri': 'http://127.0.0.1/'}"))
          .is(200);
    }
    browser = new Browser(directory);
  }

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void whatPeopleDidOutlastsACoordinatorTheIssuerAndTheHistory() throws Exception {
    Api root = cluster.api();
    Command.forkline("grant", "set", "on-call", "--role", "approve", "--dir", cluster.directory())
        .exits(0);
    root.ask("PUT", "/v1/grants/platform", json("{'role': 'admin'}")).isCreated();
    root.put(
            "/runbooks/ask",
            json(
                "{'steps': [{'id': 'ok', 'approval': {'message': 'Restart it?', 'approvers': ['on-call'], 'not_starter': true}}]}"))
        .isCreated();
    root.put("/workflows/inc-1", json("{'runbook': 'ask'}")).isCreated();
    Node first = cluster.coordinators().getFirst();
    String last = cluster.coordinators().getLast().api();

    browser.open(first.api() + "/?code=planted&state=planted");
    sees("This tab did not begin that sign-in");
    signInAtTheConsole(first, "nobody");
    sees("The sign-in was refused: access_denied");
    signInAtTheConsole(first, "eve");
    sees("no group of eve@example.com", "The JWT names sales");
    browser.shootWhole("sign-in");
    signInAtTheConsole(first, "ana");
    sees("ana@example.com (approve)", "Restart it?", "these groups may decide: on-call");
    assertThat(browser.evaluate("location.search")).isEqualTo("");
    browser.click("Approve…");
    browser.confirm("Approve");
    assertThat(browser.scriptErrors()).isEmpty();

    Process login = launch(forkline(last, "login", "--no-browser"), "login");
    Patience.await("the address").until(() -> printed("login").contains("\n"));
    browser.open(printed("login").lines().findFirst().orElseThrow().replace("Sign in at ", ""));
    browser.fill("input[name=login]", "bo" + Keys.ENTER);
    sees("go back to the terminal");
    assertThat(login.waitFor()).as(printed("login")).isZero();
    assertThat(printed("login")).contains("Signed in as bo@example.com", "platform");
    try (Stream<Path> saved = Files.list(directory.resolve("forkline/logins"))) {
      assertThat(Files.getPosixFilePermissions(saved.findAny().orElseThrow()))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    assertThat(exitOf(first.api(), "list")).as("at an address that it did not sign in to").isOne();
    assertThat(printed("list")).contains("Or sign in with `forkline login`");

    provider.destroyForcibly().waitFor();
    first.kill();
    root.get("/workflows?limit=1").is(200);
    assertThat(exitOf(last, "run", "ask", "--id", "inc-2")).as(printed("run")).isEqualTo(4);
    assertThat(exitOf(last, "cancel", "inc-2")).as(printed("cancel")).isZero();
    Patience.await("the history expires").until(() -> root.get("/workflows/inc-1").status() == 410);

    assertThat(exitOf(last, "audit", "--since", "1h", "--by", "ana@example.com")).isZero();
    assertThat(printed("audit"))
        .hasLineCount(2)
        .containsPattern("ana@example.com +default +approve +inc-1");
    assertThat(exitOf(last, "audit", "--cluster", "--all", "--limit", "1")).isZero();
    assertThat(printed("audit").replaceAll(" +", " "))
        .containsSubsequence(
            "bo@example.com default cancel inc-2",
            "bo@example.com default start inc-2",
            "approve inc-1",
            "granted the role approve to group on-call");
    assertThat(exitOf(last, "logout")).isZero();
    assertThat(exitOf(last, "list")).isOne();
    assertThat(printed("list")).contains("Or sign in with `forkline login`");
  }

  private void signInAtTheConsole(Node node, String login) {
    browser.open(node.api() + "/#/default/workflows/inc-1");
    browser.click("Sign in at 127.0.0.1:" + issuerPort);
    browser.fill("input[name=login]", login + Keys.ENTER);
  }

  private void sees(String... texts) {
    Browser.soon().untilAsserted(() -> assertThat(browser.find("body").getText()).contains(texts));
  }

  private ProcessBuilder forkline(String address, String... words) {
    var builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(Command.LAUNCHER.toString()), Stream.of(words)).toList());
    builder.environment().keySet().removeIf(name -> name.startsWith("FORKLINE_"));
    builder.environment().put("FORKLINE_ADDRESS", address);
    builder.environment().put("XDG_CONFIG_HOME", directory.toString());
    return builder;
  }

  private int exitOf(String address, String... words) throws IOException, InterruptedException {
    return launch(forkline(address, words), words[0]).waitFor();
  }

  private Process launch(ProcessBuilder builder, String name) throws IOException {
    started.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
    return started.getLast();
  }

  private String printed(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }
}
