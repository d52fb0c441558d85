package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Draws;
import dev.forkline.faults.workload.Neighbour;
import dev.forkline.faults.workload.Runbook;
import dev.forkline.faults.workload.Tool;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/** Runs some of the load's submissions a second time, in the {@link Neighbour}'s namespace. */
public record NeighbourLoad(Api api, String home, Draws draws, Recorder recorder) {
  private static final int CLIENTS = 3;

  public void define(String toolServer) {
    api.insist("PUT", namespace(), Json.object());
    for (Tool tool : Tool.values()) {
      api.insist("PUT", namespace() + "/tools/" + tool.id(), Neighbour.tool(tool, toolServer));
    }
    for (String name : Neighbour.RUNBOOKS) {
      api.insist("PUT", namespace() + "/runbooks/" + name, Runbook.named(name).document(0));
    }
  }

  public void start(double loadPerSecond, Duration duration, Executor threads) {
    long start = Clock.now();
    long end = start + Clock.micros(duration);
    Runnable client =
        () -> {
          while (Clock.now() < end) {
            // A little ahead of the load, so that either side may come first to a shared key.
            run(
                (int) ((Clock.now() - start) / 1e6 * loadPerSecond)
                    + ThreadLocalRandom.current().nextInt(32));
            Clock.sleep(50);
          }
        };
    for (int i = 0; i < CLIENTS; i++) {
      threads.execute(() -> recorder.expectAnswers(client));
    }
  }

  private void run(int number) {
    JsonNode submission = draws.submission(number);
    if (Neighbour.RUNBOOKS.contains(submission.path("runbook").asText())) {
      String path = namespace() + "/workflows/" + WorkflowIds.of(number);
      JsonNode state = api.runToEnd(path, submission);
      recorder.probe(Rule.ALL_FINISH, state.has("output"), path);
      boolean ownReplies =
          state.path("steps").findValues("output").stream()
              .allMatch(output -> output.toString().contains(Neighbour.MARK));
      recorder.probe(Rule.NAMESPACES_ARE_APART, ownReplies, ownReplies ? path : state.toString());
    }
  }

  private String namespace() {
    return "/v1/namespaces/" + home + "-" + Neighbour.NAME;
  }
}
