package dev.forkline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.StandIn.Flaw;
import dev.forkline.bench.tools.ToolServer;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.WorkloadFiles;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(120)
class BenchCommandTest {
  private static final ToolServer TOOLS = new ToolServer("127.0.0.1", 0);
  private static final Map<String, String> SHORT =
      Map.of("rate", "2", "warmup", "5", "measure", "10", "modes", "[serial]");

  @TempDir Path dir;
  private final StringWriter output = new StringWriter();
  private Map<String, Map<?, ?>> documents = Map.of();

  @AfterAll
  static void stopTools() {
    TOOLS.close();
  }

  @Test
  void anHonestClusterPassesAndIsReportedInJson() throws IOException {
    var json = dir.resolve("new folder/report.json");
    var modes = Map.of("modes", "[speculative, serial]");
    assertThat(bench("chain", Flaw.NONE, modes, "--together", "--json", json.toString())).isZero();

    assertThat(output.toString().lines().toList().getLast())
        .startsWith("RESULT ok workload=chain")
        .contains("time_scale=0.01", "vs_serial_calls=1.000", "mismatches=0");
    var report = Documents.JSON.readTree(json.toFile());
    assertThat(report.at("/modes/0/checks/checked").asLong())
        .isGreaterThan(report.at("/modes/0/measured/workflows").asLong())
        .isEqualTo(report.at("/modes/1/checks/checked").asLong());
    assertThat(report.at("/modes/0/measured/wait/mean").asDouble())
        .isGreaterThan(report.at("/modes/0/measured/tool_sum/mean").asDouble());
  }

  @Test
  void theSumOfTwoGeneratorsHasEveryWorkflowAndFailsWithEither() throws IOException {
    String good = dir.resolve("good.json").toString();
    String bad = dir.resolve("bad.json").toString();
    bench("chain", Flaw.NONE, Map.of(), "--json", good);
    bench("chain", Flaw.WRONG_OUTPUT, Map.of("pace.ramp", "15"), "--json", bad);
    var plain = Documents.JSON.readTree(new File(good)).at("/modes/0");
    var ramped = Documents.JSON.readTree(new File(bad)).at("/modes/0");
    assertThat(ramped.at("/checks/checked").asLong())
        .isBetween(1L, plain.at("/checks/checked").asLong() * 3 / 4);

    assertThat(execute(new SumCommand(), List.of(good, good, "--against", good))).isZero();
    assertThat(output.toString())
        .containsPattern(
            "5 s on +%d +%.2f .1.000x."
                .formatted(
                    2 * plain.at("/measured/workflows").asLong(),
                    plain.at("/measured/wait/p50").asDouble()));
    assertThat(execute(new SumCommand(), List.of(good, bad))).isOne();
    assertThat(output.toString()).contains("TOTAL FAILED generators=2");
  }

  @Test
  void aGeneratorThatHasMissedItsStartDoesNotRun() {
    assertThat(bench("chain", Flaw.NONE, Map.of(), "--start-at", "1")).isEqualTo(2);
  }

  @Test
  void aWrongOutputFailsTheRun() {
    assertThat(bench("chain", Flaw.WRONG_OUTPUT, Map.of())).isOne();
    assertThat(output.toString())
        .contains("step r2: the output is not the serial", "RESULT FAILED");
  }

  @Test
  void aRightAnswerThatNoToolGaveFailsTheRun() {
    assertThat(bench("chain", Flaw.INVENTED_REPLY, Map.of())).isOne();
    assertThat(output.toString()).contains("step r2: the tool never gave this reply");
  }

  @Test
  void aDoubledWriteFailsTheRun() {
    assertThat(bench("chain", Flaw.DOUBLED_WRITE, Map.of())).isOne();
    assertThat(output.toString()).contains("step page: the write took effect more than once");
  }

  @Test
  void aRecheckFailsTheRunOnlyIfWhatWasShownIsLost() {
    assertThat(bench("chain", Flaw.NONE, Map.of(), "--recheck", "0.1")).isZero();
    assertThat(bench("chain", Flaw.LOST_STEP, Map.of(), "--recheck", "0.1")).isOne();
    assertThat(output.toString())
        .contains("a step that it had shown")
        .doesNotContain("the end that");
    assertThat(bench("chain", Flaw.LOST_END, Map.of(), "--recheck", "0.1")).isOne();
    assertThat(output.toString()).contains("the end that it had shown");
  }

  @Test
  void aWriteBeforeItsTurnFailsTheRun() {
    assertThat(bench("chain", Flaw.EARLY_WRITE, Map.of())).isOne();
    assertThat(output.toString()).contains("reached the tool before step r1 was answered");
  }

  @Test
  void aWorkflowThatTakesTooLongFailsTheRunForThatAlone() {
    assertThat(bench("chain", Flaw.NEVER_COMMITS, Map.of(), "--patience", "1")).isOne();
    assertThat(output.toString()).contains("it is waiting with 0 of").doesNotContain("got a write");
    assertThat(output.toString()).containsPattern("late=[1-9]\\d* unchecked=0 .* mismatches=0");
  }

  @Test
  void aWorkflowThatIsRefusedUntilItsDeadlineIsLateAndNotWrong() {
    assertThat(bench("chain", Flaw.ALWAYS_REFUSES, Map.of(), "--patience", "1")).isOne();
    assertThat(output.toString())
        .contains("it is refused or unanswered")
        .containsPattern("late=[1-9]\\d* unchecked=0 .* mismatches=0");
  }

  @Test
  void theWritesOfALateWorkflowAreStillChecked() {
    assertThat(bench("chain", Flaw.STUCK_AFTER_DOUBLED_WRITE, Map.of(), "--patience", "1")).isOne();
    assertThat(output.toString()).contains("LATE", "the write took effect more than once");
  }

  @Test
  void digestsPassForRightOutputsAndFailForAWrongOrInventedOne() {
    assertThat(bench("chain", Flaw.NONE, Map.of(), "--digests")).isZero();
    for (var flaw : List.of(Flaw.WRONG_OUTPUT, Flaw.INVENTED_REPLY)) {
      assertThat(bench("chain", flaw, Map.of(), "--digests")).isOne();
      assertThat(output.toString().lines().toList().getLast())
          .containsPattern(" checked=(\\d+) .* mismatches=\\1$");
    }
  }

  @Test
  void aLostWriteReplyIsADoubtAndNoMismatch() {
    var lossy = Map.of("tools.page.loses", "0.3", "tools.ticket.loses", "0.5");
    assertThat(bench("incident", Flaw.NONE, lossy)).isZero();
    assertThat(output.toString()).containsPattern("in doubt +([1-9]\\d*)\n.*lost a reply +\\1\n");
  }

  @Test
  void aSettledDoubtIsAuditedWhileTheRunGoesOn() {
    assertThat(bench("chain", Flaw.SETTLED_DOUBT, Map.of())).isZero();
    assertThat(output.toString()).contains(" unchecked=0 in_doubt=1 mismatches=0");
  }

  @Test
  void aWorkflowThatCannotBeCheckedFailsTheRunAndIsNoMismatch() {
    assertThat(bench("chain", Flaw.DROPPED_HISTORY, Map.of())).isOne();
    assertThat(output.toString())
        .containsPattern("UNCHECKED w-.*: 410 ")
        .contains("RESULT FAILED", " unchecked=1 in_doubt=0 mismatches=0");
  }

  @Test
  void aStormPassesOnlyIfEachGroupPagesOnce() {
    assertThat(bench("storm", Flaw.NONE, Map.of("bursts.at", "5"))).isZero();
    assertThat(output.toString()).containsPattern("writes shared +[1-9]");

    assertThat(bench("storm", Flaw.IGNORED_KEY, Map.of("bursts.at", "5"))).isOne();
    assertThat(output.toString()).contains("stands for two different writes");
  }

  @Test
  void requestsAreRetriedPastUnavailableNodes() {
    assertThat(bench("chain", Flaw.OFTEN_UNAVAILABLE, Map.of())).isZero();
    assertThat(output.toString()).containsPattern("API requests retried +[1-9]");
  }

  @Test
  void limitsAndGuessingSettingsReachTheCluster() {
    bench("outage", Flaw.NONE, Map.of(), "--namespace", "a", "--guessing", "{\"budget\": 0.5}");
    assertThat(documents).containsEntry("a-serial/guessing", Map.of("budget", 0.5));
    assertThat(String.valueOf(documents.get("a-serial/tools/logs"))).contains("max_concurrency");

    bench("outage", Flaw.NONE, Map.of(), "--namespace", "b", "--declare-limits", "false");
    assertThat(String.valueOf(documents.get("b-serial/tools/logs")))
        .contains("url")
        .doesNotContain("max_");
  }

  @Test
  void overheadAlsoProbesTheIdleGap() {
    assertThat(bench("overhead", Flaw.NONE, Map.of("probes", "{idle: 3, held: 10}"))).isZero();
    assertThat(output.toString()).contains("Idle gap: p50", "workflows held in a call");
  }

  @Test
  void learningIsReportedByRunNumber() {
    var small = Map.of("learning", "{trials: 2, runs: 3, every: 10}", "warmup", "0");
    assertThat(bench("learning", Flaw.NONE, small)).isZero();
    assertThat(output.toString()).contains("By run number").containsPattern("\n3 .*\n\n");
  }

  @Test
  void aWrongTokenIsRefusedAtOnce() {
    try (var cluster = new StandIn(WorkloadFiles.load("chain"), Flaw.NONE)) {
      assertThat(
              execute(
                  new BenchCommand(),
                  List.of("chain", "--api", cluster.url(), "--token", "x", "--tools", TOOLS.url())))
          .isEqualTo(2);
    }
    assertThat(output.toString()).contains("401");
  }

  @Test
  void theDemoStartsAndStopsItsClusterThroughALauncherInAPathWithASpace() throws IOException {
    var launcher = Files.createDirectories(dir.resolve("a space")).resolve("forkline");
    try (var cluster =
        new StandIn(WorkloadFiles.load("incident", Map.of("drift", "0")), Flaw.NONE)) {
      Files.writeString(
          launcher,
          """
          #!/bin/sh
          echo "$1 $3" >> "$0.log"
          echo '{"token": "secret", "nodes": [{"role": "coordinator", "pid": %d, "api": "%s"}]}' > "$3/cluster.json"
          """
              .formatted(ProcessHandle.current().pid(), cluster.url()));
      assertThat(launcher.toFile().setExecutable(true)).isTrue();
      System.setProperty("forkline.launcher", launcher.toString());
      assertThat(execute(new DemoCommand(), List.of("--time-scale", "0.03"))).isZero();
    } finally {
      System.clearProperty("forkline.launcher");
    }
    assertThat(output.toString()).contains("step by step", "with guessing", "| write");
    var calls = Files.readAllLines(Path.of(launcher + ".log"));
    var clusterDir = calls.getFirst().substring("up ".length());
    assertThat(calls).containsExactly("up " + clusterDir, "down " + clusterDir);
    assertThat(Path.of(clusterDir)).doesNotExist();
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  private int bench(String name, Flaw flaw, Map<String, String> changes, String... options) {
    var overrides = new HashMap<>(SHORT);
    overrides.putAll(changes);
    try (var cluster = new StandIn(WorkloadFiles.load(name, overrides), flaw)) {
      var args = new ArrayList<>(List.of(name, "--time-scale", "0.01", "--tools", TOOLS.url()));
      args.addAll(List.of("--api", cluster.url(), "--token", "secret"));
      overrides.forEach((path, value) -> args.addAll(List.of("--set", path + "=" + value)));
      args.addAll(List.of(options));
      documents = cluster.documents;
      return execute(new BenchCommand(), args);
    }
  }

  private int execute(Object command, List<String> args) {
    var writer = new PrintWriter(output, true);
    return new CommandLine(command)
        .setOut(writer)
        .setErr(writer)
        .execute(args.toArray(String[]::new));
  }
}
