package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Tells of the open workflows that a tool's new request does not reach. */
record OlderWorkflows(Cluster cluster, Request namespace, Terminal terminal) {
  private static final List<String> OPEN = List.of("running", "waiting", "in_doubt");
  private static final int PAGE_ITEMS = 1_000;
  private static final int MAX_PAGES = 50;

  /** {@code older} is the list that an apply answers with. */
  void tell(JsonNode older) throws InterruptedException {
    if (older.isEmpty()) {
      return;
    }
    var byRunbook = new TreeMap<String, JsonNode>();
    older.forEach(each -> byRunbook.put(each.path("runbook").asText(), each));
    var counts = new TreeMap<String, Integer>();
    try {
      if (!count(byRunbook, counts)) {
        terminal.note("Too many workflows are open to count all that keep an old request.");
      }
    } catch (ForklineException e) {
      // The files are applied all the same.
      terminal.note("Not all workflows that keep an old request were counted: " + e.getMessage());
    }
    byRunbook.keySet().retainAll(counts.keySet());
    byRunbook.forEach(
        (runbook, each) ->
            terminal.note(
                "Open workflows of older versions of runbook %s may keep their old requests to %s. Their number is %d."
                    .formatted(runbook, toolsOf(each), counts.get(runbook))));
  }

  /** Returns whether it has seen them all. It lists once, however many runbooks there are. */
  private boolean count(SortedMap<String, JsonNode> older, Map<String, Integer> counts)
      throws InterruptedException {
    Request list =
        namespace
            .under("workflows")
            .with("runbook", older.size() == 1 ? older.firstKey() : null)
            .with("limit", PAGE_ITEMS);
    boolean all = true;
    for (String status : OPEN) {
      String next = null;
      int pages = 0;
      do {
        JsonNode page = cluster.send(list.with("status", status).with("cursor", next));
        for (JsonNode workflow : page.path("workflows")) {
          String runbook = workflow.path("runbook").asText();
          JsonNode versions = older.get(runbook);
          if (versions != null && beganBefore(workflow, versions.path("before"))) {
            counts.merge(runbook, 1, Integer::sum);
          }
        }
        next = page.path("next").textValue();
      } while (next != null && ++pages < MAX_PAGES);
      all &= next == null;
    }
    return all;
  }

  private static boolean beganBefore(JsonNode workflow, JsonNode time) {
    return !time.isTextual()
        || Instant.parse(workflow.path("started_at").asText())
            .isBefore(Instant.parse(time.asText()));
  }

  private static String toolsOf(JsonNode older) {
    return older
        .path("tools")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.joining(", "));
  }
}
