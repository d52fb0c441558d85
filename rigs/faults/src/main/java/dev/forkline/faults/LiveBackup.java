package dev.forkline.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.clients.Api;
import dev.forkline.faults.cluster.LocalCluster;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A backup taken under load and faults, and what a cluster restored from it must show. */
final class LiveBackup {
  private static final int SAMPLE = 300;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Path directory;
  private final String workflows;
  private final Recorder recorder;
  private final Map<String, JsonNode> shown = new ConcurrentHashMap<>();
  private int tries;

  LiveBackup(Path directory, String namespace, Recorder recorder) {
    this.directory = directory;
    this.workflows = "/v1/namespaces/" + namespace + "/workflows";
    this.recorder = recorder;
  }

  Path file() {
    return directory.resolve("live-backup-" + tries + ".zip");
  }

  /** Reads the newest workflows, and then backs up. A fault may spoil a try. */
  boolean take(LocalCluster cluster, Api api, int newest) {
    boolean taken =
        Clock.await(
            PATIENCE,
            () -> {
              read(api, newest);
              return !shown.isEmpty() && tryBackUp(cluster);
            });
    recorder.probe(Rule.RESTORE_KEEPS_SHOWN, taken, "a backup under load, in " + tries + " tries");
    return taken;
  }

  private void read(Api api, int newest) {
    try (var readers = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.rangeClosed(Math.max(0, newest - SAMPLE), newest)
          .mapToObj(WorkflowIds::of)
          .forEach(id -> readers.execute(() -> remember(id, api.get(api.anyNode(), pathOf(id)))));
    }
  }

  private void remember(String id, Api.Answer answer) {
    if (answer.status() == 200) {
      shown.put(id, answer.json().path("steps"));
    }
  }

  private boolean tryBackUp(LocalCluster cluster) {
    tries++;
    try {
      cluster.backUp(file());
      return true;
    } catch (IllegalStateException e) {
      return false;
    }
  }

  void checkShown(Api restored) {
    shown.forEach(
        (id, before) -> {
          JsonNode after = restored.insist("GET", pathOf(id), NullNode.instance).path("steps");
          recorder.probe(
              Rule.RESTORE_KEEPS_SHOWN,
              IntStream.range(0, before.size()).allMatch(i -> before.get(i).equals(after.get(i))),
              id + " showed " + before + " and then " + after);
        });
  }

  private String pathOf(String id) {
    return workflows + "/" + id;
  }
}
