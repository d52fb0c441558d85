package dev.forkline.faults.clients;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.SiteWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs each {@link SiteWrite} beside the load, and compares its steps with the effects on disk. */
public final class SiteLoad {
  private static final int CLIENTS = 12;
  private static final Duration LAST_EFFECTS = Duration.ofSeconds(90);

  private final Api api;
  private final String home;
  private final Path folder;
  private final Recorder recorder;
  private final Map<String, JsonNode> states = new ConcurrentHashMap<>();
  private final AtomicInteger numbers = new AtomicInteger();

  /** The commands run in {@code folder}, and nothing else does. */
  public SiteLoad(Api api, String namespace, Path folder, Recorder recorder) throws IOException {
    this.api = api;
    this.home = "/v1/namespaces/" + namespace;
    this.folder = folder.toRealPath();
    this.recorder = recorder;
    Files.createFile(folder.resolve("effects"));
  }

  public void define(String pool) {
    for (SiteWrite write : SiteWrite.values()) {
      api.insist("PUT", home + "/tools/" + write.id(), write.tool(pool));
    }
    api.insist("PUT", home + "/runbooks/" + SiteWrite.RUNBOOK, SiteWrite.runbook());
  }

  /**
   * Nothing is submitted before {@code upgraded}: the workers of earlier releases are known to
   * break these rules, and are past mending.
   */
  public void start(Duration duration, CompletableFuture<?> upgraded, Executor threads) {
    long end = Clock.now() + Clock.micros(duration);
    Runnable client =
        () -> {
          while (Clock.now() < end) {
            String id = SiteWrite.RUNBOOK + "-" + numbers.incrementAndGet();
            var submission = Json.object().put("runbook", SiteWrite.RUNBOOK);
            submission.putObject("input").put("workflow", id);
            states.put(id, api.runToEnd(home + "/workflows/" + id, submission));
          }
        };
    for (int i = 0; i < CLIENTS; i++) {
      long headStart = 400L * i; // So that a fault meets every kind of write.
      threads.execute(
          () -> {
            upgraded.join();
            Clock.sleep(headStart);
            recorder.expectAnswers(client);
          });
    }
  }

  /** For when the workers have been killed, which must leave none of their commands running. */
  public void check() throws IOException {
    Clock.await(LAST_EFFECTS, () -> running().isEmpty());
    List<ProcessHandle> left = running();
    recorder.probe(
        Rule.NOTHING_LEFT,
        left.isEmpty(),
        "commands: " + left.stream().map(it -> it.info().commandLine().orElse("?")).toList());
    Map<String, Long> effects =
        Files.readAllLines(folder.resolve("effects")).stream()
            .collect(groupingBy(identity(), counting()));
    Clock.await(
        LAST_EFFECTS,
        () -> running().stream().filter(ProcessHandle::destroyForcibly).toList().isEmpty());
    states.forEach(
        (id, state) -> {
          recorder.probe(Rule.ALL_FINISH, state.path("status").asText().equals("completed"), id);
          state.path("steps").forEach(step -> check(id, step, effects));
        });
  }

  private void check(String workflow, JsonNode step, Map<String, Long> effects) {
    String id = step.path("id").asText();
    String name = workflow + " " + id;
    long acted = effects.getOrDefault(name + " acted", 0L);
    boolean ended = effects.containsKey(name + " ended");
    String status = step.path("status").asText();
    boolean completed = status.equals("completed");
    String seen =
        "%s is %s, acted %d times, and %s"
            .formatted(name, status, acted, ended ? "ended" : "never ended");

    recorder.probe(Rule.AT_MOST_ONCE, acted <= 1, seen);
    recorder.probe(
        Rule.EFFECT_IS_SHOWN, acted == 0 || completed || status.equals("in_doubt"), seen);
    if (completed) {
      recorder.probe(
          Rule.REAL_OUTPUT, ended && step.at("/output/workflow").asText().equals(workflow), seen);
    }
    if (acted > 0 && !id.equals(SiteWrite.HANG.id())) {
      recorder.probe(Rule.COMMAND_IS_WHOLE, ended, seen);
    }
    if (completed && id.equals(SiteWrite.LAUNCH.id())) {
      recorder.probe(
          Rule.COMMAND_IS_WHOLE, effects.containsKey(name + " lasted"), "the service of " + name);
    }
  }

  private List<ProcessHandle> running() {
    return ProcessHandle.allProcesses().filter(this::runsInFolder).toList();
  }

  private boolean runsInFolder(ProcessHandle process) {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd")).equals(folder);
    } catch (IOException goneOrAnothers) {
      return false;
    }
  }
}
