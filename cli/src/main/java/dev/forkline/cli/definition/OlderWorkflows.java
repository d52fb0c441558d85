package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import java.util.List;
import java.util.stream.Collectors;

/** Tells of the open workflows that a tool's new request does not reach. */
record OlderWorkflows(Cluster cluster, Request namespace, Terminal terminal) {
  private static final List<String> OPEN = List.of("running", "waiting", "in_doubt");
  private static final int MAX_COUNTED = 500;

  /** {@code older} is one of those that an apply answers with. */
  void tell(JsonNode older) throws InterruptedException {
    String count;
    try {
      count = count(older);
    } catch (ForklineException e) {
      count = "not known: " + e.getMessage(); // The files are applied all the same.
    }
    if (!count.equals("0")) {
      String tools =
          older.path("tools").valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
      terminal.note(
          "Open workflows of older versions of runbook %s may keep their old requests to %s. Their number is %s."
              .formatted(older.path("runbook").asText(), tools, count));
    }
  }

  private String count(JsonNode older) throws InterruptedException {
    Request list =
        namespace
            .under("workflows")
            .with("runbook", older.path("runbook").asText())
            .with("until", older.path("before").textValue())
            .with("limit", MAX_COUNTED);
    int count = 0;
    boolean more = false;
    for (String status : OPEN) {
      JsonNode page = cluster.send(list.with("status", status));
      count += page.path("workflows").size();
      more |= page.hasNonNull("next");
    }
    return (more ? "over " : "") + count;
  }
}
