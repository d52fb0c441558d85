package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Edition;
import dev.forkline.faults.record.Hold;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Flood;
import dev.forkline.faults.workload.Runbook;
import dev.forkline.faults.workload.Tool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Beside the load and across every fault, holds writes, revises a runbook, and floods a tool. */
public record Admin(Api api, String namespace, @Nullable String pool, Recorder recorder) {
  // They take turns, so that a release left in a paused node is long gone by its tool's next hold.
  private static final List<Tool> HELD = List.of(Tool.RESTART, Tool.TICKET, Tool.NOTE, Tool.PAGE);
  private static final long HOLD_MILLIS = 4000;
  private static final long GAP_MILLIS = 8000;
  private static final long EDITION_MILLIS = 2000;
  private static final int FLOODERS = 8;

  public Admin(Api api, String namespace, Recorder recorder) {
    this(api, namespace, null, recorder);
  }

  public void start(String toolServer, Duration duration, Executor threads) {
    long end = Clock.now() + Clock.micros(duration);
    threads.execute(() -> recorder.expectAnswers(() -> hold(end)));
    threads.execute(() -> recorder.expectAnswers(() -> revise(end)));
    threads.execute(
        () -> {
          // The first needs no upgrade, so preparations meet one.
          String name = "runbooks/" + Runbook.FORESEE.name();
          optIn(name, Runbook.FORESEE.optedIn().put("prepare", true), end);
          optIn(name, Runbook.FORESEE.optedIn(), end);
        });
    threads.execute(() -> optIn("tools/" + Tool.PULSE.id(), Tool.PULSE.optedIn(toolServer), end));
    threads.execute(
        () -> optIn("tools/" + Tool.SEARCH.id(), placed(Tool.SEARCH.asJob(toolServer)), end));
    threads.execute(
        () -> optIn("tools/" + Tool.GAUGE.id(), placed(Tool.GAUGE.optedIn(toolServer)), end));
    IntStream.range(0, FLOODERS)
        .forEach(
            flooder -> threads.execute(() -> recorder.expectAnswers(() -> flood(flooder, end))));
  }

  /** A hold that got no answer may have taken effect after its release. */
  public void releaseAll() {
    recorder.expectAnswers(() -> HELD.forEach(this::release));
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
      recorder.probe(Rule.ALL_FINISH, api.runToEnd(path, submission).has("output"), path);
    }
  }

  /** Applies a definition as soon as the cluster's format allows it. */
  /** Does nothing in a run that has no pool. */
  public void moveToolsToPool(String toolServer) {
    if (pool != null) {
      for (Tool tool : Tool.values()) {
        api.insist(
            "PUT",
            "/v1/namespaces/" + namespace + "/tools/" + tool.id(),
            placed(tool.document(toolServer)));
      }
    }
  }

  private ObjectNode placed(ObjectNode tool) {
    return pool == null ? tool : tool.put("pool", pool);
  }

  private void optIn(String name, JsonNode document, long end) {
    String path = "/v1/namespaces/%s/%s".formatted(namespace, name);
    while (Clock.now() < end
        && api.send(api.anyNode(), "PUT", path, document).status() / 100 != 2) {
      Clock.sleep(EDITION_MILLIS);
    }
  }

  private void revise(long end) {
    String path = "/v1/namespaces/%s/runbooks/%s".formatted(namespace, Runbook.HURRY.name());
    for (int number = 1; Clock.now() < end; number++) {
      JsonNode document = Runbook.HURRY.document(number);
      long asked = Clock.now();
      boolean doubled = api.send(api.anyNode(), "PUT", path, document).status() / 100 != 2;
      if (doubled) {
        api.insist("PUT", path, document);
      }
      recorder.add(new Edition(number, asked, Clock.now(), doubled));
      Clock.sleep(EDITION_MILLIS);
    }
  }
}
