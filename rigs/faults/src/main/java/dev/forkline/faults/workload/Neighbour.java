package dev.forkline.faults.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.WorkflowIds;
import java.util.List;

/**
 * A second namespace with the same tools, runbooks, ids, inputs and shared keys. Only its tools'
 * answers differ, so anything that crosses between the two can be seen.
 */
public final class Neighbour {
  /** Ends its namespace's name, and starts the path of its tools. */
  public static final String NAME = "neighbour";

  /** Starts every value of its tools. */
  public static final String MARK = "nb~";

  /** Those that need nobody's approval. */
  public static final List<String> RUNBOOKS = List.of("triage", "escalate");

  private Neighbour() {}

  /** Its writes deduplicate, so that nobody has to resolve them. */
  public static ObjectNode tool(Tool tool, String server) {
    ObjectNode document = tool.document(server + "/" + NAME);
    return tool.writes() ? document.put("deduplicates", "1h") : document;
  }

  /** It varies, since a predictor that was sure of its own answer would borrow none. */
  public static ObjectNode reply(String workflow, String step) {
    String value = MARK + step + "-" + WorkflowIds.number(workflow) % 7;
    var reply = Json.object().put("value", value).put("hits", 500).put("serial", 0);
    reply.putArray("items").add(value);
    return reply;
  }
}
