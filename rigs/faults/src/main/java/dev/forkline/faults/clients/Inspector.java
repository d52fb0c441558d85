package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Tool;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Looks at what a cluster says of itself: its metrics and its logs. No tool puts a guessable value
 * in a real error, so none has any business there.
 */
public final class Inspector {
  private static final Pattern IN_HAND =
      Pattern.compile("forkline_(live_workflows|open_calls|open_writes|watchers)\\b.*");

  /** A leader that breaks an invariant says this and resigns, so no answer need show it. */
  private static final String BUG = "met a bug";

  /** Nor does any answer show that a node could not read another's message. */
  private static final String UNREADABLE = "Dropped a message";

  private final Api api;
  private final Recorder recorder;

  public Inspector(Api api, Recorder recorder) {
    this.api = api;
    this.recorder = recorder;
  }

  public void scanMetrics() {
    String node = api.anyNode();
    Api.Answer metrics = api.get(node, "/metrics");
    if (metrics.status() == 200) {
      scan(Rule.NO_GUESS_IN_LOGS, Tool.GUESSABLE, node + "/metrics", metrics.text().lines());
    }
  }

  public void scanLogs(Path directory) throws IOException {
    try (var logs = Files.list(directory)) {
      for (Path log : logs.toList()) {
        List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
        scan(Rule.NO_GUESS_IN_LOGS, Tool.GUESSABLE, log.toString(), lines.stream());
        scan(Rule.NO_BUG_IN_LOGS, BUG, log.toString(), lines.stream());
        scan(Rule.NO_BUG_IN_LOGS, UNREADABLE, log.toString(), lines.stream());
      }
    }
  }

  private void scan(Rule rule, String unwanted, String where, Stream<String> lines) {
    Optional<String> found = lines.filter(line -> line.contains(unwanted)).findFirst();
    recorder.probe(rule, found.isEmpty(), where + found.map(line -> ": " + line).orElse(""));
  }

  public void expectIdle() {
    for (String node : api.nodes()) {
      Clock.await(Duration.ofSeconds(90), () -> leftOn(node).isEmpty());
      List<String> left = leftOn(node);
      recorder.probe(Rule.NOTHING_LEFT, left.isEmpty(), node + " " + left);
    }
  }

  private List<String> leftOn(String node) {
    List<String> gauges =
        api.get(node, "/metrics").text().lines().filter(IN_HAND.asMatchPredicate()).toList();
    if (gauges.isEmpty()) {
      return List.of("no metrics");
    }
    var workers = api.get(node, "/v1/cluster").json().path("workers").valueStream();
    return Stream.concat(
            gauges.stream()
                .filter(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) != 0),
            workers
                .filter(worker -> worker.path("open_calls").asInt() != 0)
                .map(JsonNode::toString))
        .toList();
  }
}
