package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How MCP servers on standard input start and end, and what ends with them. */
@EnabledOnOs(OS.LINUX)
class StdioServersTest {
  static final String COMMAND = "effect: write, mcp: [./it], tools: [first, second]";
  static final String FIRST = "effect: write, mcp: {tool: first}";
  private static final String SECOND = "effect: write, mcp: {tool: second}";

  @AutoClose private final Site site;

  StdioServersTest(@TempDir Path directory) {
    site = new Site(directory);
  }

  /** A server that runs these as it starts, and for its two tools. */
  static String server(String start, String first, String second) {
    return """
        answer() { echo '{"id":'$id',"result":{"content":[],"isError":'${1:-false}'}}'; }
        %s
        while read -r line; do
          id=$(sed -nE 's/.*"id":([0-9]+).*/\\1/p' <<<"$line")
          case $line in
            *'"initialize"'*) echo '{"id":'$id',"result":{}}' ;;
            *'"first"'*) %s ;;
            *'"second"'*) %s ;;
          esac
        done
        """
        .formatted(start, first, second);
  }

  @Test
  void anErrorEndsWhatItsCallStartedAndNothingOfAnEarlierWrite() throws IOException {
    site.start(
        server(
            "echo $$ >server",
            "setsid bash -c 'echo $$ >apart; exec sleep 600' & answer",
            "setsid sleep 600 & echo $! >failed; answer true"),
        COMMAND);
    assertThat(site.run(FIRST).get("status").asText()).isEqualTo("completed");
    site.awaitLine("apart");

    site.awaitSenderStopped(site.submit(SECOND));

    assertThat(site.runs("apart")).isTrue();
    assertThat(site.runs("failed")).isFalse();
    assertThat(site.runs("server")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          (nohup sleep 600 &>/dev/null & echo $! >older)               ~ answer true
          sleep 600 >/dev/null & echo $! >older                        ~ exit 1
          : | setsid bash -c 'echo $$ >older; exec sleep 600' >/dev/null & ~ answer true
          """)
  void aSenderHasNotStoppedWhileAnOlderProcessMayBeMakingItsWrite(String older, String second)
      throws IOException {
    String apart = "setsid bash -c 'echo $$ >apart; exec sleep 600' >/dev/null &";
    site.start(
        server("echo $$ >server", String.join("\n", apart, older, "answer"), second), COMMAND);
    assertThat(site.run(FIRST).get("status").asText()).isEqualTo("completed");
    List<String> all = List.of("server", "apart", "older");
    assertThat(all).allMatch(site::runs);

    String id = site.submit(SECOND);

    assertThat(site.team.settled(id).at("/in_doubt/sender_stopped").toString()).isEqualTo("false");
    assertThat(all).filteredOn(site::runs).containsExactly("apart", "older");

    ProcessHandle.of(Long.parseLong(site.awaitLine("older"))).orElseThrow().destroyForcibly();
    site.awaitSenderStopped(id);
    assertThat(site.runs("apart")).isTrue();
  }

  @Test
  void anErrorSparesAServiceThatAnEarlierWritesScriptStartsMeanwhile() throws IOException {
    String first = "mkfifo go; (read -r <go; sleep 600 &>/dev/null & echo $! >service) & answer";
    site.start(server("", first, "echo >go; wait; answer true"), COMMAND);
    site.run(FIRST);

    assertThat(site.run(SECOND).at("/in_doubt/reason").asText()).contains("reports an error");

    assertThat(site.runs("service")).isTrue();
  }

  @Test
  void norHasItWhileTheChildOfAHelperThatEndedWithItsServerRuns() throws IOException {
    String first =
        "exec 7> >(exec setsid bash -c 'echo >ready; read -r; sleep 600 & echo $! >child; read -r' &>/dev/null); answer";
    site.start(
        server("", first, "echo >&7; until [ -s child ]; do sleep 0.05; done; answer true"),
        COMMAND);
    site.run(FIRST);
    site.awaitLine("ready");

    assertThat(site.run(SECOND).at("/in_doubt/sender_stopped").toString())
        .isEqualTo(String.valueOf(!site.runs("child")));
  }

  @Test
  void norHasItWhileADaemonOfThatCallOrItsSuccessorRuns() throws IOException {
    String daemon =
        """
        (setsid bash -c 'echo $$ >one; until [ -e go ]; do sleep 0.05; done
          (setsid sleep 600 & echo $! >two)' &>/dev/null </dev/null &)
        until [ -s one ]; do sleep 0.05; done; exit 1""";
    site.start(server("", daemon, "echo >go; answer"), COMMAND);
    String id = site.submit(FIRST);
    assertThat(site.team.settled(id).at("/in_doubt/sender_stopped").toString()).isEqualTo("false");

    site.run(SECOND);
    long two = Long.parseLong(site.awaitLine("two"));
    Rig.until(() -> !site.runs("one"));
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));

    assertThat(site.team.settled(id).at("/in_doubt/sender_stopped").toString()).isEqualTo("false");
    ProcessHandle.of(two).orElseThrow().destroyForcibly();
    site.awaitSenderStopped(id);
  }

  @Test
  void aServiceHoldsUpNoDrain() throws Exception {
    Process worker =
        site.startApart(
            server("", "sleep 600 &>/dev/null & echo $! >service; answer", "answer true"), COMMAND);
    site.run(FIRST);
    String id = site.submit(SECOND);
    site.team.settled(id);

    worker.destroy();

    assertThat(worker.waitFor(Duration.ofMinutes(2))).isTrue();
    assertThat(worker.exitValue()).isZero();
    assertThat(site.runs("service")).isTrue();
    assertThat(site.team.settled(id).at("/in_doubt/sender_stopped").toString()).isEqualTo("false");
  }

  @Test
  void aServerThatExitsLeavesWhatItsWriteHasStarted() throws IOException {
    String first = "sleep 600 &>/dev/null & echo $! >service; echo $$ >server; answer; exit";
    site.start(server("", first, "answer"), COMMAND);
    assertThat(site.run(FIRST).get("status").asText()).isEqualTo("completed");
    Rig.until(() -> !site.runs("server"));

    site.run(SECOND);

    assertThat(site.runs("service")).isTrue();
  }

  @Test
  void aSlowStartTakesNothingOfAWritesTime() throws IOException {
    // The start is under half of the time-out, and only the two together pass it.
    site.start(server("sleep 3", "sleep 5; answer", ":"), COMMAND);

    assertThat(site.run(FIRST + ", timeout: 8s").get("status").asText()).isEqualTo("completed");
  }

  @Test
  void aServerThatDiesAsItStartsIsStartedAgain() throws IOException {
    site.start(server("mkdir once && exit 1", "answer", ":"), COMMAND);

    assertThat(site.run(FIRST).get("status").asText()).isEqualTo("completed");
  }

  @Test
  void everyAttemptAtAWriteHasItsKey() throws IOException {
    String first =
        "grep -o 'idempotency-key\":\"[^\"]*' <<<$line >>keys; mkdir once && exit; answer";
    site.start(server("", first, ":"), COMMAND);

    assertThat(site.run(FIRST + ", deduplicates: 1h").get("status").asText())
        .isEqualTo("completed");

    List<String> keys = site.textOf("keys").lines().toList();
    assertThat(keys).hasSize(2).containsOnly(keys.getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"resultType":"input_required","content":[]} | in_doubt
          {"content":null,"task":{}}                   | in_doubt
          {"isError":false}                            | completed
          """)
  void onlyAFinalResultCompletesAWrite(String result, String status) throws IOException {
    site.start(server("", "echo '{\"id\":'$id',\"result\":" + result + "}'", ":"), COMMAND);

    assertThat(site.run(FIRST).get("status").asText()).isEqualTo(status);
  }

  @Test
  void aLineOfItsLogIsNoAnswer() throws IOException {
    site.start(
        """
        read -r; echo '{"jsonrpc":"2.0","id":1,"result":{}}'; read -r; read -r
        echo '{"level":"warn","id":2,"error":"slow disk"}'
        echo '{"jsonrpc":"2.0","id":2,"result":{"content":[]}}'; read -r""",
        COMMAND);

    assertThat(site.run(FIRST).get("status").asText()).isEqualTo("completed");
  }

  @ParameterizedTest
  @CsvSource({"read", "write"})
  void aStepsOwnTimeBoundsItsWaitForAServerThatNeverStarts(String effect) throws IOException {
    site.start(server("cat >/dev/null", ":", ":"), COMMAND.replace("write", effect));

    assertThat(runStep(effect, "timeout: 500ms, retry_for: 2s")).isEqualTo("failed");
  }

  @Test
  void aStartThatOutlastsOneAttemptGoesOnForTheNext() throws IOException {
    site.start(
        server("echo >>starts; sleep 3", "answer", ":"),
        COMMAND.replace("write", "read") + ", at_once: 1");

    assertThat(runStep("read", "timeout: 1s, retry_for: 5m")).isEqualTo("completed");
    assertThat(site.textOf("starts")).hasSize(1);
  }

  private String runStep(String effect, String limits) {
    site.team.put(
        "/tools/t",
        "{pool: site, command: c, effect: %s, mcp: {tool: first}, timeout: 10m}".formatted(effect));
    site.team.put("/runbooks/r", "steps: [{id: a, tool: t, %s}]".formatted(limits));
    site.team.put("/workflows/w", "{'runbook': 'r', 'mode': 'serial'}").expect(201);
    return site.team.settled("w").get("status").asText();
  }

  @Test
  void aSlowStartTakesNothingOfAReadingStepsOwnTime() throws IOException {
    site.start(server("sleep 7", "answer", ":"), COMMAND.replace("write", "read"));
    site.team.put(
        "/tools/t", "{pool: site, command: c, effect: read, mcp: {tool: first}, timeout: 10m}");
    site.team.put("/runbooks/r", "steps: [{id: a, tool: t, timeout: 6s, retry_for: 0s}]");
    site.team.put("/workflows/w", "{'runbook': 'r', 'mode': 'serial'}").expect(201);

    assertThat(site.team.settled("w").get("status").asText()).isEqualTo("completed");
  }
}
