package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.node.BooleanNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.workload.Inquiry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The tools of {@link Inquiry}. */
public final class InquiryTools {
  private static final int MILLIS = 150;

  private final Map<String, Map<String, String>> notesByKey = new ConcurrentHashMap<>();

  Reply to(String tool, String workflow, String key, String body) {
    int n = Json.parse(body).path("n").asInt();
    if (tool.equals(Inquiry.THINK)) {
      return new Reply(
          200,
          Json.object().put("n", n).put("more", n + 1 < Inquiry.roundsWanted(workflow)),
          MILLIS,
          false);
    }
    notesByKey
        .computeIfAbsent(workflow, _ -> new ConcurrentHashMap<>())
        .put(key + body, Integer.toString(n));
    return new Reply(200, BooleanNode.TRUE, MILLIS, true);
  }

  /** The numbers that were noted, sorted and without resends. */
  public List<String> notesOf(String workflow) {
    return notesByKey.getOrDefault(workflow, Map.of()).values().stream().sorted().toList();
  }
}
