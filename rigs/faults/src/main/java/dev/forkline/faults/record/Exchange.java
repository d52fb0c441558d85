package dev.forkline.faults.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/**
 * A request about a workflow and its answer, or one event of a stream.
 *
 * @param request what was sent, and what else the checker must know of the request
 * @param status 0 if no answer came
 */
public record Exchange(
    String workflow,
    Ask ask,
    String node,
    JsonNode request,
    long asked,
    long answered,
    int status,
    boolean retryAfter,
    JsonNode body)
    implements Entry {
  public boolean succeeded() {
    return status == 200 || status == 201;
  }

  /** Whether the cluster may have acted on it. */
  public boolean mayHaveActed() {
    return status / 100 != 4;
  }

  /** Whether the answer settles the request, so that there is no need to ask again. */
  public boolean definite() {
    return status != 0 && status != 429 && status < 500;
  }

  /** Whether the body is the workflow's state. */
  public boolean showsState() {
    return succeeded() && ask != Ask.STEP_EVENT && ask != Ask.TIMELINE;
  }

  public JsonNode steps() {
    return body.path("steps");
  }

  public String workflowStatus() {
    return body.path("status").asText();
  }

  public boolean showsEnd() {
    return showsState() && Set.of("completed", "failed", "cancelled").contains(workflowStatus());
  }
}
