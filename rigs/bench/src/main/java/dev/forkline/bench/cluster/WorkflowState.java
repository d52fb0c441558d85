package dev.forkline.bench.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of the API's answer about a workflow that the benchmark checks. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record WorkflowState(
    String status, List<Entry> steps, @Nullable Object output, @Nullable Object preparedAt) {

  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Entry(
      String id,
      String status,
      @Nullable Map<String, Object> args,
      @Nullable Object output,
      @Nullable Object error,
      @Nullable String sharedFrom,
      boolean shared) {

    /** Which of the tool's replies this entry claims to hold. */
    public String requestId() {
      return output instanceof Map<?, ?> reply ? String.valueOf(reply.get("request_id")) : "";
    }
  }

  public boolean open() {
    return status.equals("running") || status.equals("waiting");
  }

  public boolean inDoubt() {
    return status.equals("in_doubt");
  }
}
