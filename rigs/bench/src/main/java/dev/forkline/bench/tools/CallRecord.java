package dev.forkline.bench.tools;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Stamp;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One attempt, as the tool saw it. Times are {@link Micros} on the tool's clock.
 *
 * @param started when it got a slot
 * @param ended when it was answered, or will be if it is still running
 * @param applied whether it changes the world, which a resend of a deduplicated write does not
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder(alphabetic = true)
public record CallRecord(
    String step,
    String tool,
    long argsHash,
    @Nullable Map<String, Object> args,
    boolean speculative,
    long arrived,
    long started,
    long ended,
    int status,
    boolean applied,
    String requestId) {

  /** The status of an attempt whose connection the tool broke instead of answering. */
  public static final int LOST = 0;

  /** The status of an attempt that found the tool full, and was never answered. */
  public static final int DROPPED = -1;

  /** A read that another workflow may have made, as far as its reply tells. */
  public static CallRecord shared(String step, Call call, Stamp stamp, String requestId) {
    long asked = stamp.asked();
    return new CallRecord(
        step,
        call.tool(),
        Draw.hash(call.args()),
        null,
        false,
        asked,
        asked,
        stamp.answered(),
        200,
        false,
        requestId);
  }

  CallRecord endedAt(long micros) {
    return new CallRecord(
        step,
        tool,
        argsHash,
        args,
        speculative,
        arrived,
        started,
        micros,
        status,
        applied,
        requestId);
  }
}
