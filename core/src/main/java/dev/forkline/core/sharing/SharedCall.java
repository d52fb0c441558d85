package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A call that others may use. Its times are on the clock of the node that holds this record, and
 * are never later than the truth.
 *
 * @param owner the coordinator that ordered it
 * @param after for each coordinator, the last milestone that the owner had heard of by then
 * @param keepMillis for how long after its answer some workflow could use it
 * @param success null while it is open
 */
public record SharedCall(
    CallId id,
    String owner,
    Map<String, Milestone> after,
    long sentAt,
    long keepMillis,
    @Nullable Success success) {

  /** The tool's reply. No other outcome is ever shared. */
  public record Success(Json output, long answeredAt, long tookMillis) {}

  SharedCall answered(Success reply) {
    return new SharedCall(id, owner, after, sentAt, keepMillis, reply);
  }

  /** The same, on a clock that is so far ahead. */
  SharedCall shifted(long millis) {
    Success moved =
        success == null
            ? null
            : new Success(success.output(), success.answeredAt() + millis, success.tookMillis());
    return new SharedCall(id, owner, after, sentAt + millis, keepMillis, moved);
  }
}
