package dev.forkline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.cli.Shell.Result;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day, against one real coordinator and one real worker. */
@Timeout(120)
class ClientCommandsTest {
  private static final String DEFINITIONS =
      """
      kind: runbook
      name: triage
      steps:
        - {id: look, tool: echo, args: {got: "${{ input }}"}}
        - {id: wake, tool: page, args: {who: "${{ steps.look.got.who }}"}}
      output: "${{ steps.look.got }}"
      ---
      kind: runbook
      name: careful
      steps:
        - {id: consent, approval: {message: "${{ input.question }}"}}
      ---
      kind: runbook
      name: twice
      steps:
        - {id: first, approval: {message: Look}}
        - {id: second, approval: {message: Page}}
        - {id: wake, tool: page, args: {who: lost}}
      ---
      kind: runbook
      name: impatient
      steps:
        - {id: first, approval: {message: Look, timeout: 1ms}, on_error: continue}
        - {id: second, approval: {message: Page}}
        - {id: early, tool: page, args: {who: lost}, on_doubt: continue}
        - {id: late, tool: page, args: {who: lost}}
      output: "${{ steps.late != null }}"
      ---
      kind: runbook
      name: keyed
      steps:
        - {id: wake, tool: page, args: {who: lost}, idempotency_key: cart, idempotency_window: 1h, on_doubt: continue}
        - {id: consent, approval: {message: More?}}
      ---
      {kind: tool, name: echo, effect: read, url: "URL"}
      ---
      {kind: tool, name: page, effect: write, url: "URL"}
      """;

  private static final List<String> pages = new CopyOnWriteArrayList<>();
  private static final List<String> keysOfAnew = new CopyOnWriteArrayList<>();
  @TempDir static Path directory;
  private static HttpServer tools;

  @BeforeAll
  static void up() throws IOException {
    tools = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    tools.createContext("/", ClientCommandsTest::answer);
    tools.start();
    client(
            "up",
            "--coordinators",
            1,
            "--workers",
            1,
            "--shards",
            2,
            "--timeout",
            "60s",
            "--port",
            FreePorts.inARow(3))
        .exits(0);
    String url = "http://127.0.0.1:" + tools.getAddress().getPort() + "/";
    Path file = Files.writeString(directory.resolve("all.yaml"), DEFINITIONS.replace("URL", url));
    assertThat(client("apply", file).exits(0).out()).contains("runbook triage is at version 1");
  }

  @AfterAll
  static void down() {
    tools.stop(0);
    client("down").exits(0);
  }

  /** Echoes. A page for "lost" gets a 500, and one for "nobody" a 404. */
  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String who = Json.parse(body).tree().path("who").asText();
      if (!who.isEmpty()) {
        pages.add(who);
      }
      if ("anew".equals(exchange.getRequestHeaders().getFirst("Forkline-Workflow"))) {
        keysOfAnew.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      }
      exchange.sendResponseHeaders(who.equals("lost") ? 500 : who.equals("nobody") ? 404 : 200, 0);
      exchange.getResponseBody().write(body);
    }
  }

  @Test
  void runTakesFieldsOverAFileAndTheSameIdRunsOnce() throws IOException {
    Path input = Files.writeString(directory.resolve("input.yaml"), "who: nobody\nzone: eu\n");
    Object[] run = {
      "run",
      "triage",
      "who=@ann",
      "n:=9007199254740993",
      "s=7",
      "-f",
      input,
      "--id",
      "once",
      "--json"
    };

    assertThat(client(run).exits(0).json().path("output"))
        .isEqualTo(
            Json.parse("{\"who\":\"@ann\",\"zone\":\"eu\",\"n\":9007199254740993,\"s\":\"7\"}")
                .tree());
    client(run).exits(0);

    assertThat(pages).containsOnlyOnce("@ann");
    assertThat(client("get", "once").exits(0).out()).contains("look", "wake", "completed after");
    assertThat(client("get", "once", "--timeline").exits(0).out()).contains("TOOL_MS", "wake");
    assertThat(client("list", "--status", "completed", "--since", "1h").exits(0).out())
        .contains("once");
    client("run", "triage", "who=bob", "--id", "once").exits(Exit.REFUSED);
  }

  @Test
  void aWorkflowIsStartedWithLabelsAndAVersionAndFoundByThem() {
    assertThat(
            client(
                    "run",
                    "triage",
                    "who=lee",
                    "--id=tagged",
                    "-l",
                    "ticket=T=7",
                    "--label=env=prod",
                    "--version=1")
                .exits(0)
                .out())
        .contains("triage, version 1", "env=prod, ticket=T=7");
    client("run", "triage", "who=lee", "--version=99").exits(Exit.REFUSED);

    assertThat(client("list", "-l", "ticket=T=7", "-l", "env=prod").exits(0).out())
        .contains("tagged", "env=prod")
        .hasLineCount(2);
    assertThat(client("list", "-l", "ticket=T=7", "-l", "env=test").exits(0).out()).hasLineCount(1);
    assertThat(client("cancel", "--all", "-l", "env=test").exits(0).out())
        .contains("No workflow fits");
  }

  @Test
  void dryRunShowsTheWriteAndSendsNone() {
    assertThat(client("run", "triage", "who=dry", "--dry-run").exits(0).out())
        .contains("stopped before this write");
    assertThat(pages).doesNotContain("dry");
  }

  @Test
  void failedWorkflowHasItsOwnExitCodeAndResumesAtItsFailedStep() {
    client("run", "triage", "who=nobody", "--id", "failing").exits(Exit.WORKFLOW_FAILED);
    assertThat(
            client("resume", "failing", "--json")
                .exits(Exit.WORKFLOW_FAILED)
                .json()
                .path("resumed_from")
                .asText())
        .isEqualTo("failing");
  }

  @Test
  void approvalIsAskedForWithoutLettingItsTextDriveTheTerminal() {
    Result run =
        client("run", "careful", "question=\033[2Jok?\ncompleted", "--id", "asking")
            .exits(Exit.NEEDS_PERSON);

    assertThat(run.out()).contains("forkline approve asking --step consent");
    assertThat(run.out() + client("list").out()).doesNotContain("\033", "\ncompleted");
    client("approve", "asking", "-m", "go").exits(0);
    assertThat(client("watch", "asking").exits(0).out()).contains("\"comment\":\"go\"");
  }

  @Test
  void doubtsAreResolvedAloneOrTogetherAfterAPreview() {
    for (String id : List.of("doubt-1", "doubt-2", "doubt-3")) {
      assertThat(client("run", "triage", "who=lost", "--id", id).exits(Exit.NEEDS_PERSON).out())
          .contains(
              "forkline resolve " + id + " --step wake --attempt 1",
              "sent with: {\"who\":\"lost\"}");
    }
    client("resolve", "doubt-1", "--applied", "--attempt", 7).exits(Exit.REFUSED);
    client("resolve", "doubt-1", "--applied", "--output", "{\"n\":1}").exits(0);
    assertThat(client("watch", "doubt-1").exits(0).out()).contains("{\"n\":1} (resolved by");

    assertThat(client("resolve", "--all", "--applied").exits(0).out())
        .contains("2 would be resolved");
    client("resolve", "--all", "--applied", "--yes").exits(Exit.USAGE);
    String stale = previewCode();
    client("run", "triage", "who=lost", "--id", "unseen").exits(Exit.NEEDS_PERSON);
    assertThat(
            client("resolve", "--all", "--applied", "--yes", "--preview", stale)
                .exits(Exit.REFUSED)
                .err())
        .contains("nothing was done");
    assertThat(
            client("resolve", "--all", "--applied", "--yes", "--preview", previewCode())
                .exits(0)
                .out())
        .contains("3 resolved, 0 refused");
    client("watch", "doubt-3").exits(0);
  }

  @Test
  void repeatedCommandDoesNotAnswerTheNextQuestion() {
    client("run", "twice", "--id", "again").exits(Exit.NEEDS_PERSON);
    client("approve", "again").exits(0);
    client("run", "twice", "--id", "again").exits(Exit.NEEDS_PERSON);
    assertThat(client("approve", "again").exits(Exit.REFUSED).err()).contains("--step second");
    client("approve", "again", "--step", "second").exits(0);

    client("run", "twice", "--id", "again").exits(Exit.NEEDS_PERSON);
    client("resolve", "again", "--not-applied").exits(0);
    client("run", "twice", "--id", "again").exits(Exit.NEEDS_PERSON);
    assertThat(client("resolve", "again", "--not-applied").exits(Exit.REFUSED).err())
        .contains("--attempt 2");
    client("resolve", "again", "--applied", "--attempt", 2).exits(0);
  }

  @Test
  void writeIsSentAgainUnderANewKey() {
    client("run", "twice", "--id", "anew").exits(Exit.NEEDS_PERSON);
    for (String step : new String[] {"first", "second"}) {
      client("approve", "anew", "--step", step).exits(0);
      client("run", "twice", "--id", "anew").exits(Exit.NEEDS_PERSON);
    }
    assertThat(client("resolve", "anew", "--applied", "--new-key").err()).contains("Give either");

    client("resolve", "anew", "--not-applied", "--new-key").exits(0);

    client("run", "twice", "--id", "anew").exits(Exit.NEEDS_PERSON);
    assertThat(keysOfAnew).hasSize(2).doesNotHaveDuplicates();
    client("resolve", "anew", "--applied", "--attempt", 2).exits(0);
  }

  @Test
  void commandDoesNotAnswerAQuestionThatFollowsOneWhichNobodyAnswered() {
    client("run", "impatient", "--id", "moved-on").exits(Exit.NEEDS_PERSON);
    while (!client("get", "moved-on").out().contains("--step second")) {
      Thread.onSpinWait();
    }
    assertThat(client("approve", "moved-on").exits(Exit.REFUSED).err()).contains("--step second");
    client("approve", "moved-on", "--step", "second").exits(0);
    client("run", "impatient", "--id", "moved-on").exits(Exit.NEEDS_PERSON);

    assertThat(
            client("resolve", "moved-on", "--applied", "--output", "{}").exits(Exit.REFUSED).err())
        .contains("--step late");
    assertThat(
            client("resolve", "moved-on", "--step", "late", "--applied").exits(Exit.REFUSED).err())
        .contains("the output itself");
    client("resolve", "moved-on", "--step", "late", "--applied", "--output", "{}").exits(0);
    assertThat(client("watch", "moved-on", "--json").exits(0).json().path("output").asBoolean())
        .isTrue();
  }

  @Test
  void trueReplyThatLacksWhatIsLookedForCanBeInsistedOn() throws IOException {
    String runbook =
        "{kind: runbook, name: checks, steps: [{id: wake, tool: page, args: {who: lost}}],"
            + " output: '${{ has(steps.wake.error) }}'}";
    client("apply", Files.writeString(directory.resolve("checks.yaml"), runbook)).exits(0);
    client("run", "checks", "--id", "true").exits(Exit.NEEDS_PERSON);

    assertThat(client("resolve", "true", "--applied", "--output", "{}").exits(Exit.REFUSED).err())
        .contains("--force");
    client("resolve", "true", "--applied", "--output", "{}", "--force").exits(0);

    assertThat(client("watch", "true", "--json").exits(0).json().path("output"))
        .hasToString("false");
  }

  @Test
  void doubtWhoseStepCarriedOnIsResolvedByItsNumber() {
    client("run", "keyed", "--id", "carried").exits(Exit.NEEDS_PERSON);

    client("resolve", "carried", "--step", "wake", "--attempt", 1, "--applied", "--output", "7")
        .exits(0);

    Result later = client("run", "keyed", "--id", "later", "--json").exits(Exit.NEEDS_PERSON);
    assertThat(later.json().at("/steps/0/output").asInt()).isEqualTo(7);
    client("cancel", "carried").exits(0);
    client("cancel", "later").exits(0);
  }

  @Test
  void aKeysHolderThatHasCarriedOnOrEndedStillNeedsWhatItsSharersRead() throws IOException {
    String page =
        "{id: wake, tool: page, args: {who: lost}, idempotency_key: db, idempotency_window: 1h";
    String runbooks =
        """
        {kind: runbook, name: holder, steps: [%1$s, on_doubt: continue}, {id: consent, approval: {message: More}}]}
        ---
        {kind: runbook, name: sharer, steps: [%1$s}], output: "${{ steps.wake.incident }}"}
        """
            .formatted(page);
    client("apply", Files.writeString(directory.resolve("db.yaml"), runbooks)).exits(0);
    client("run", "holder", "--id", "holder").exits(Exit.NEEDS_PERSON);
    Supplier<Result> withNoOutput =
        () -> client("resolve", "holder", "--step", "wake", "--attempt", 1, "--applied");

    assertThat(withNoOutput.get().exits(Exit.REFUSED).err()).contains("/incident");
    client("cancel", "holder").exits(0);
    assertThat(withNoOutput.get().exits(Exit.REFUSED).err()).contains("/incident");

    client(
            "resolve",
            "holder",
            "--step",
            "wake",
            "--attempt",
            1,
            "--applied",
            "--output",
            "{\"incident\": 7}")
        .exits(0);
    client("run", "sharer").exits(0);
  }

  @Test
  void applyThatTheClusterWouldRefuseChangesNothing() throws IOException {
    String remove =
        """
        {kind: tool, name: remove, effect: write, method: DELETE, url: "http://a.test/", query: {q: "${{ args.?%1$s }}"}}
        ---
        {kind: runbook, name: clean, steps: [{id: a, tool: events, args: {%2$s: 5}}, {id: b, tool: remove, args: {%1$s: x}}]}
        """;
    String events =
        "{kind: tool, name: events, effect: read, method: GET, url: 'http://a.test/', query: {n: '${{ args.?limit }}'}}\n---\n";
    client("namespace", "create", "applies").exits(0);
    applyInItsNamespace(events + remove.formatted("selector", "limit")).exits(0);

    Result mistyped = applyInItsNamespace(remove.formatted("labels", "limt")).exits(Exit.REFUSED);
    assertThat(mistyped.out()).isEmpty();
    assertThat(mistyped.err()).contains("applied.yaml:3", "limt");

    // Only the cluster knows that the runbook "clean" needs this tool's argument.
    String added = "{kind: tool, name: added, effect: read, url: 'http://a.test/'}\n---\n";
    String moved = events.replace("a.test", "b.test");
    String narrowed = remove.formatted("labels", "").split("---", 2)[0];
    applyInItsNamespace(added + moved + narrowed).exits(Exit.REFUSED);
    assertThat(applyInItsNamespace(events + added).exits(0).out())
        .contains("tool events is at version 1", "tool added is at version 1");
    assertThat(client("audit", "-n", "applies").out()).doesNotContain("deleted tool added");
  }

  @Test
  void applySaysHowManyOpenWorkflowsKeepAnOldRequest() throws IOException {
    String files =
        """
        {kind: tool, name: purge, effect: write, method: DELETE, url: "http://a.test/", query: {q: "${{ args.%1$s }}"}}
        ---
        {kind: runbook, name: tidy, steps: [{id: ok, approval: {message: Sure}}, {id: b, tool: purge, args: {%1$s: x}}]}
        """;
    Path file = directory.resolve("tidy.yaml");
    client("namespace", "create", "keeps").exits(0);
    client("apply", "-n", "keeps", Files.writeString(file, files.formatted("a"))).exits(0);
    assertThat(client("apply", "-n", "keeps", Files.writeString(file, files.formatted("b"))).err())
        .isEmpty();

    client("run", "-n", "keeps", "tidy");
    assertThat(client("apply", "-n", "keeps", Files.writeString(file, files.formatted("c"))).err())
        .contains("runbook tidy may keep their old requests to purge. Their number is 1.");
  }

  private static Result applyInItsNamespace(String text) throws IOException {
    return client(
        "apply", "-n", "applies", Files.writeString(directory.resolve("applied.yaml"), text));
  }

  private static String previewCode() {
    return client("resolve", "--all", "--applied", "--json").exits(0).json().path("code").asText();
  }

  @Test
  void heldWriteWaitsUntilItIsReleasedOrCancelled() {
    assertThat(client("hold", "tool", "page", "--reason", "noisy").exits(0).out())
        .contains("noisy");
    client("run", "triage", "who=kept", "--id", "kept").exits(Exit.NEEDS_PERSON);
    client("run", "triage", "who=dropped", "--id", "dropped").exits(Exit.NEEDS_PERSON);
    client("cancel").exits(Exit.USAGE);
    assertThat(client("cancel", "--all", "--status", "waiting").exits(0).out())
        .contains("2 would be cancelled");
    client("cancel", "dropped").exits(0);

    assertThat(client("release", "tool", "page").exits(0).out()).contains("No writes are held");

    client("watch", "kept").exits(0);
    client("watch", "dropped").exits(Exit.WORKFLOW_FAILED);
    assertThat(pages).contains("kept").doesNotContain("dropped");
  }

  @Test
  void tokenWorksInItsNamespaceUntilItIsRevoked() {
    client("namespace", "create", "ops").exits(0);
    String token =
        client("token", "create", "pat", "--role", "read", "-n", "ops").exits(0).out().strip();

    client("list", "-n", "ops", "--token", token).exits(0);
    client("list", "--token", token).exits(Exit.REFUSED);
    assertThat(client("token", "list", "--cluster").exits(0).out())
        .contains("pat")
        .doesNotContain(token);
    client("token", "revoke", "pat", "-n", "ops").exits(0);
    client("list", "-n", "ops", "--token", token).exits(Exit.REFUSED);
    assertThat(client("audit", "-n", "ops").exits(0).out()).contains("pat");
    client("hold", "namespace", "ops").exits(0);
    assertThat(client("hold").exits(0).out()).contains("ops");
    client("release", "namespace", "ops").exits(0);
    assertThat(client("namespace", "list").exits(0).out()).contains("ops", "default");
  }

  @Test
  void operatorSeesTheClusterAndSetsGuessing() {
    assertThat(client("status").exits(0).out()).contains("2 of 2 shards have a leader, 1 workers");
    assertThat(client("guessing", "off", "tool", "echo").exits(0).out()).contains("echo", "false");
    assertThat(client("guessing", "reset", "tool", "echo").exits(0).out()).doesNotContain("echo");
    assertThat(client("placement", "--lead-in", "east,default").exits(0).out())
        .contains("Leaders: in default or east");
    assertThat(client("placement", "--replicas", "5").exits(Exit.REFUSED).err()).contains("five");
    assertThat(client("placement", "--lead-anywhere").exits(0).out()).contains("in any region");
    assertThat(client("stats").exits(0).out()).contains("Runbooks", "Tools");
    assertThat(client("recover", "--accept-loss").exits(0).out()).contains("No shard was waiting");
    client("members", "remove", "c0").exits(Exit.REFUSED);
  }

  private static Result client(Object... words) {
    return Shell.forkline(
        Stream.concat(Stream.of(words), Stream.of("--dir", directory.resolve("a cluster")))
            .toArray());
  }
}
