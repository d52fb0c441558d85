package dev.forkline.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands, from a runbook to a real process and back. */
@EnabledOnOs(OS.LINUX)
class CommandsTest {
  /** It speaks the first revision, pings, and counts its starts. */
  private static final String MCP_SERVER =
      """
      echo started >>starts
      while read -r line; do
        id=$(sed -nE 's/.*"id":([0-9]+).*/\\1/p' <<<"$line")
        case $line in
          *'"initialize"'*) echo '{"id":'$id',"result":{"protocolVersion":"2024-11-05"}}' ;;
          *'"hang"'*) echo $$ >pid; sleep 600 ;;
          *'"look"'*) echo 'a stray log line'; echo '{"jsonrpc":"2.0","id":"p","method":"ping"}'
            echo '{"id":'$id',"result":{"content":[{"type":"text","text":"seen"}]}}' ;;
        esac
      done
      """;

  private final Path directory;
  @AutoClose private final Site site;
  private final Client team;

  CommandsTest(@TempDir Path directory) {
    this.directory = directory;
    site = new Site(directory);
    team = site.team;
  }

  @Test
  void aProgramGetsItsArgumentsAndHeadersInTheConfigsFolder() throws IOException {
    site.start(
        "cat >args; env | grep -E '^(FORKLINE_|MINE)' | sort",
        "effect: write, run: [./it], env: {MINE: '1'}");

    JsonNode step = site.run("effect: write").at("/steps/0");

    assertThat(step.get("output").asText())
        .matches("FORKLINE_IDEMPOTENCY_KEY=\\S+\nFORKLINE_STEP=a\nFORKLINE_WORKFLOW=w1\nMINE=1\n");
    assertThat(directory.resolve("args")).hasContent("{\"q\":\"$(touch no); x\"}");
    assertThat(directory.resolve("no")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          echo '{"a": [1]}'                     | {"a":[1]}
          echo 7                                | 7
          true                                  | null
          printf '[12:00] up'                   | "[12:00] up"
          exec > >(sleep 2.5; cat); echo 8      | 8
          echo [9]; while sleep 0.1 && [ -e it ]; do :; done & | [9]
          """)
  void itsOutputIsJsonOrElseText(String script, String output) throws IOException {
    site.start(script, "effect: read, run: [./it]");

    assertThat(site.run("effect: read").at("/steps/0/output")).hasToString(output);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          echo '{"a": 1,}'        | effect: read, run: [./it]               | effect: read  | broken JSON
          echo half; sleep 600 &  | effect: read, run: [./it]               | effect: read, timeout: 1s, retry_for: 0s | kept its output open
          yes                     | effect: read, run: [./it]               | effect: read  | larger than 4 MiB
          echo no way >&2; exit 5 | effect: write, run: [./it], failed: [5] | effect: write | exited with 5: no way
          touch ran               | effect: write, run: [./missing]         | effect: write | cannot be started
          touch ran               | effect: write, run: [./w.yaml]          | effect: write | cannot be started
          touch ran               | effect: write, run: [./it]              | effect: read  | marked as a write
          touch ran               | effect: read, mcp: [./it], tools: [a]   | effect: read  | needs mcp
          touch ran               | effect: read, mcp: [./it], tools: [a]   | effect: read, mcp: {tool: b} | does not list
          touch ran               | effect: write, mcp: [./no], tools: [a]  | effect: write, mcp: {tool: a} | cannot be started
          """)
  void aStepFailsAndSaysWhy(String script, String command, String tool, String why)
      throws IOException {
    site.start(script, command);

    JsonNode state = site.run(tool);

    assertThat(state.get("status").asText()).isEqualTo("failed");
    assertThat(state.at("/steps/0/error").asText()).contains(why);
    assertThat(directory.resolve("ran")).doesNotExist();
  }

  @Test
  void aWriteThatRanIsNotTakenForUnstartedWhateverItSays() throws IOException {
    site.start("cd /; setsid ./it; exit $?", "effect: write, run: [./it]");

    assertThat(site.run("effect: write").get("status").asText()).isEqualTo("in_doubt");
  }

  @Test
  void noPartOfAScriptSeesAnotherPartKilled() throws IOException {
    site.start(
        """
        for i in {1..40}; do
          (echo >>ready; sleep 600 || echo fallback >>woken) &
          sleep 600 | (echo >>ready; read -r; echo end of input >>woken) &
          bash -c 'set -m; (trap "echo hung up >>woken" HUP; echo >>ready; sleep 600 & wait)
            echo job stopped >>woken' &
        done
        until [ "$(wc -l <ready)" = 120 ]; do sleep 0.05; done
        exit 1""",
        "effect: write, run: [./it]");

    site.awaitSenderStopped(site.submit("effect: write, timeout: 1m"));

    assertThat(directory.resolve("woken")).doesNotExist();
  }

  @Test
  void aSenderHasNotStoppedWhileItsDaemonMayBeMakingItsWrite() throws IOException {
    site.start(
        """
        (setsid env -i bash -c 'echo $$ >daemon; exec sleep 600' &>/dev/null </dev/null &)
        until [ -s daemon ] && grep -q sleep /proc/$(<daemon)/comm; do sleep 0.05; done; exit 1""",
        "effect: write, run: [./it]");
    String id = site.submit("effect: write");
    assertThat(site.runs("daemon")).isTrue();

    assertThat(site.team.settled(id).at("/in_doubt/sender_stopped").toString()).isEqualTo("false");

    ProcessHandle.of(Long.parseLong(site.awaitLine("daemon"))).orElseThrow().destroyForcibly();
    site.awaitSenderStopped(id);
  }

  @Test
  void aReadPastItsStepsTimeOutGivesItsPlaceToItsRetry() throws IOException {
    site.start(
        "mkdir first 2>/dev/null && exec sleep 300; echo 7",
        "effect: read, run: [./it], at_once: 1");
    team.put("/tools/t", "{pool: site, command: c, effect: read, timeout: 5m}").expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: t, timeout: 2s, retry_for: 5m}]").expect(201);

    team.put("/workflows/w", "{'runbook': 'r', 'mode': 'serial'}").expect(201);

    assertThat(team.settled("w").at("/steps/0/output")).hasToString("7");
  }

  @Test
  void theLaunchersLocaleDoesNotOutrankACommandsOwn() throws IOException {
    site.launch(
        site.configure(
            "echo $LANG ${LC_ALL:-$LC_TIME}", "effect: read, run: [./it], env: {LC_TIME: POSIX}"),
        List.of(),
        "LC_ALL=C.UTF-8");

    assertThat(site.run("effect: read").at("/steps/0/output").asText())
        .isEqualTo("C.UTF-8 POSIX\n");
  }

  @Test
  void daemonsKeepNoRoomFromLaterWrites() throws IOException {
    String script =
        """
        (setsid bash -c 'echo $$ >"$FORKLINE_WORKFLOW"; exec sleep 300' &>/dev/null </dev/null &)
        until [ -s "$FORKLINE_WORKFLOW" ]; do sleep 0.05; done; exit 1""";
    site.startApart(site.configure(script, "effect: write, run: [./it]"), List.of("-Xmx128m"));
    site.team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    site.team
        .put("/runbooks/r", "steps: [{id: a, tool: t, args: {q: '${{ input.q }}'}}]")
        .expect(201);

    var daemons = new ArrayList<ProcessHandle>();
    try {
      for (int i = 0; i < 9; i++) {
        String id = "d" + i;
        site.team
            .put(
                "/workflows/" + id,
                "{'runbook': 'r', 'input': {'q': '%s'}}".formatted("x".repeat(900_000)))
            .expect(201);
        daemons.add(ProcessHandle.of(Long.parseLong(site.awaitLine(id))).orElseThrow());
        assertThat(site.team.settled(id).get("status").asText()).isEqualTo("in_doubt");
      }
    } finally {
      daemons.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void aProcessThatASuccessLeavesMayGoOnPrinting() throws IOException {
    site.start(
        """
        echo {}
        (until [ -e go ] || [ ! -e it ]; do sleep 0.05; done
          seq 100000 && seq 100000 >&2; echo $? >printed) &""",
        "effect: write, run: [./it]");
    assertThat(site.run("effect: write").get("status").asText()).isEqualTo("completed");

    Files.createFile(directory.resolve("go"));

    assertThat(site.awaitLine("printed")).isEqualTo("0");
  }

  @Test
  void aScriptWithWindowsLineEndsFailsUnsent() throws IOException {
    site.start("", "effect: write, run: [./it]");
    Files.writeString(directory.resolve("it"), "#!/bin/sh\r\ntouch ran\r\n");

    assertThat(site.run("effect: write").at("/steps/0/error").asText())
        .contains("cannot be started", "Windows line ends");
  }

  @Test
  void anyOtherExitRetriesARead() throws IOException {
    site.start("[ -e tried ] && exit; touch tried; exit 127", "effect: read, run: [./it]");

    assertThat(site.run("effect: read").get("status").asText()).isEqualTo("completed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(sleep 600 & echo $! >pid); exit 1",
        "(set -m; sleep 600 & echo $! >pid); sleep 600",
        "setsid sleep 600 & echo $! >pid; wait"
      })
  void aWriteIsUnknownAndItsSenderStoppedOnlyWithAllItsChildren(String script) throws IOException {
    site.start("echo once >>runs; " + script, "effect: write, run: [./it]");

    assertThat(site.run("effect: write, timeout: 2s").get("status").asText()).isEqualTo("in_doubt");

    assertStoppedWithItsSender();
    assertThat(directory.resolve("runs")).hasContent("once");
  }

  @Test
  void noMoreRunAtOnceThanTheOwnerAllows() throws IOException {
    site.start(
        "mkdir busy || exit 9; sleep 0.05; rmdir busy",
        "effect: read, run: [./it], failed: [9], at_once: 1");
    team.put("/tools/t", "{pool: site, command: c, effect: read}").expect(201);
    team.put(
            "/runbooks/r",
            "steps: [{id: a, tool: t, for_each: [1, 2, 3, 4], args: {n: '${{ item }}'}}]")
        .expect(201);

    assertThat(team.run("w", "r").get("status").asText()).isEqualTo("completed");
  }

  /** Or a worker that died at that moment would leave a write running with none. */
  @Test
  void itsArgumentsAreWholeBeforeItStarts() throws IOException {
    site.start("stat -Lc '%F, %s, %a' /dev/stdin", "effect: write, run: [./it]");

    assertThat(site.run("effect: write").at("/steps/0/output").asText())
        .isEqualTo("regular file, 23, 600\n");
  }

  @Test
  void aWriteThatWaitsForAPlaceIsStoppedByACancel() throws IOException {
    site.start(
        "echo $FORKLINE_WORKFLOW >>ran; until [ -e go ]; do sleep 0.05; done",
        "effect: write, run: [./it], at_once: 1");
    team.put("/tools/t", "{pool: site, command: c, effect: write}").expect(201);
    team.put("/runbooks/r", "steps: [{id: a, tool: t}]").expect(201);
    team.put("/workflows/first", "{'runbook': 'r'}").expect(201);
    Rig.until(() -> Files.exists(directory.resolve("ran")));
    team.put("/workflows/second", "{'runbook': 'r'}").expect(201);
    LockSupport.parkNanos(500_000_000); // For its order to reach the worker.

    team.post("/workflows/second/cancel", "{}");
    LockSupport.parkNanos(500_000_000); // For one that was released just before.
    Files.createFile(directory.resolve("go"));

    team.settled("first");
    team.settled("second");
    assertThat(directory.resolve("ran")).hasContent("first");
  }

  @Test
  void anMcpServerIsKeptBetweenCalls() throws IOException {
    site.start(MCP_SERVER, "effect: read, mcp: [./it], tools: [look]");

    for (int i = 0; i < 3; i++) {
      assertThat(site.run("effect: live-read, mcp: {tool: look}").at("/steps/0/output").asText())
          .isEqualTo("seen");
    }

    assertThat(directory.resolve("starts")).hasContent("started");
  }

  @Test
  void butKilledWhenAWriteTimesOut() throws IOException {
    site.start(MCP_SERVER, "effect: write, mcp: [./it], tools: [hang]");

    assertThat(site.run("effect: write, timeout: 2s, mcp: {tool: hang}").get("status").asText())
        .isEqualTo("in_doubt");

    assertStoppedWithItsSender();
  }

  @Test
  void aCommandNeedsAPoolAndTakesNothingOfHttp() {
    assertThat(team.put("/tools/t", "{effect: read, command: c}").detail(400)).contains("pool");
    assertThat(
            team.put("/tools/t", "{effect: read, pool: site, command: c, method: GET}").detail(400))
        .contains("does not apply to a command");
  }

  private void assertStoppedWithItsSender() {
    site.awaitSenderStopped("w1");
    assertThat(site.runs("pid")).isFalse();
  }
}
