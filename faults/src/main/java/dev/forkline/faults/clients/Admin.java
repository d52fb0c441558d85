package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Tool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Beside the load and across every fault, holds writes and floods the tool that has a rate. */
public record Admin(Api api, String namespace, Recorder recorder) {
  // They take turns, so that a release left in a paused node is long gone by its tool's next hold.
  private static final List<Tool> HELD = List.of(Tool.RESTART, Tool.TICKET, Tool.NOTE, Tool.PAGE);
  private static final long HOLD_MILLIS = 4000;
  private static final long GAP_MILLIS = 8000;
  private static final int FLOODERS = 8;

  public void start(Duration duration, Executor threads) {
    long end = Clock.now() + Clock.micros(duration);
    threads.execute(() -> reportFailure(() -> hold(end)));
    IntStream.range(0, FLOODERS)
        .forEach(flooder -> threads.execute(() -> reportFailure(() -> flood(flooder, end))));
  }

  /** A hold that got no answer may have taken effect after its release. */
  public void releaseAll() {
    reportFailure(() -> HELD.forEach(this::release));
  }

  private void hold(long end) {
    for (int round = 0; Clock.now() < end; round++) {
      Tool tool = HELD.get(round % HELD.size());
      api.insist("PUT", holdOf(tool), Json.object().put("reason", "a fault run"));
      long began = Clock.now();
      Clock.sleep(HOLD_MILLIS);
      recorder.add(new Hold(tool.id(), began, Clock.now()));
      release(tool);
      Clock.sleep(GAP_MILLIS);
    }
  }

  private void release(Tool tool) {
    api.insist("DELETE", holdOf(tool), NullNode.instance);
  }

  private String holdOf(Tool tool) {
    return "/v1/namespaces/%s/tools/%s/hold".formatted(namespace, tool.id());
  }

  private void flood(int flooder, long end) {
    for (int round = 0; Clock.now() < end; round++) {
      String path = "/v1/namespaces/%s/workflows/flood-%d-%d".formatted(namespace, flooder, round);
      var submission = Json.object().put("runbook", Flood.NAME);
      submission.putObject("input");
      api.insist("PUT", path, submission);
      boolean completed =
          Clock.await(
              Duration.ofMinutes(5),
              () -> api.insist("GET", path + "?wait=3s", NullNode.instance).has("output"));
      recorder.probe(Rule.ALL_FINISH, completed, path);
    }
  }

  private void reportFailure(Runnable requests) {
    try {
      requests.run();
    } catch (IllegalStateException e) {
      recorder.probe(Rule.KNOWN_ANSWERS, false, String.valueOf(e.getMessage()));
    }
  }
}
