package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import java.util.stream.IntStream;

/**
 * A tool with a {@code max_rate}, and a runbook that floods it. They stand apart from the other
 * runbooks, since a rate is tested only while calls queue, and a queue would stop all guessing.
 */
public final class Flood {
  /** Of the tool and of the runbook. */
  public static final String NAME = "flood";

  public static final int RATE = 10;
  public static final int BURST = 5;

  private Flood() {}

  public static ObjectNode tool(String server) {
    return Json.object()
        .put("effect", "read")
        .put("url", server + "/" + NAME)
        .put("timeout", Tool.TIMEOUT.toMillis() + "ms")
        .put("max_rate", RATE)
        .put("max_burst", BURST);
  }

  public static ObjectNode runbook() {
    var document = Json.object();
    var step = document.putArray("steps").addObject().put("id", NAME).put("tool", NAME);
    step.putObject("args").put("item", "${{ item }}");
    IntStream.range(0, RATE).forEach(step.putArray("for_each")::add);
    return document;
  }
}
