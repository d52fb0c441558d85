package dev.forkline.bench.workload;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a tool says of its own reply in a workload with {@code changes}. A reply may be committed by
 * many workflows, long after its caller's record is gone, so it carries its own proof.
 *
 * @param by the workflow whose call it answers
 * @param asked when the call arrived, in microseconds on the tool's clock
 * @param seal made from the rest and the call, with the seed, which Forkline is never told
 */
public record Stamp(String by, long asked, long answered, ReadMoment moment, long seal) {
  /** The field of a reply that holds it. */
  public static final String FIELD = "stamp";

  /** The stamp in a step's output, if it has one. */
  public static @Nullable Stamp in(@Nullable Object output) {
    return output instanceof Map<?, ?> reply && reply.containsKey(FIELD)
        ? Documents.JSON.convertValue(reply.get(FIELD), Stamp.class)
        : null;
  }

  /** As a reply holds it. */
  public Object value() {
    return Map.of(
        "by", by,
        "asked", asked,
        "answered", answered,
        "moment", Map.of("millis", moment.millis(), "writes", moment.writes()),
        "seal", seal);
  }
}
