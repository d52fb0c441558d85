package dev.forkline.bench.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of the API's answer about a workflow that the benchmark checks. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record WorkflowState(
    String status,
    List<Entry> steps,
    @Nullable Object output,
    @Nullable String startedAt,
    @Nullable String preparedAt,
    @Nullable List<Doubt> doubts) {

  /** Stands for the state of a workflow about which the cluster has not answered in time. */
  public static final WorkflowState UNANSWERED =
      new WorkflowState("refused or unanswered", List.of(), null, null, null, null);

  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Doubt(String step, @Nullable Object args) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Entry(
      String id,
      String status,
      @Nullable Object args,
      @Nullable Object output,
      @Nullable Object error,
      @Nullable String sharedFrom,
      boolean shared,
      @Nullable String settledBy,
      @Nullable String outputDigest) {

    public Entry withOutput(@Nullable Object whole) {
      return new Entry(id, status, args, whole, error, sharedFrom, shared, settledBy, null);
    }

    /** Which of the tool's replies this entry claims to hold. */
    public String requestId() {
      return output instanceof Map<?, ?> reply ? String.valueOf(reply.get("request_id")) : "";
    }
  }

  public WorkflowState withSteps(List<Entry> others) {
    return new WorkflowState(status, others, output, startedAt, preparedAt, doubts);
  }

  /** What its expressions see as {@code workflow.started_at}. */
  public Instant pinnedAt() {
    var time = preparedAt == null ? startedAt : preparedAt;
    return time == null ? Instant.EPOCH : Instant.parse(time);
  }

  public boolean open() {
    return status.equals("running") || status.equals("waiting") || equals(UNANSWERED);
  }

  public boolean inDoubt() {
    return status.equals("in_doubt");
  }
}
