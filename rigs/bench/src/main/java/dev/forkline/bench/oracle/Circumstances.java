package dev.forkline.bench.oracle;

import dev.forkline.bench.workload.Call;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What a real run decides, and a seed cannot.
 *
 * @param startedAt what expressions see as {@code workflow.started_at}
 * @param shared by step, the writes that other workflows made for this one
 * @param outputs by step, what it committed. Only request ids and stamps are taken from these, and
 *     the audit checks both against the tools
 */
public record Circumstances(
    Instant startedAt, Map<String, Call> shared, Map<String, Object> outputs) {
  public static final Circumstances NONE = new Circumstances(Instant.EPOCH, Map.of(), Map.of());

  /** The reply that is shown for a step's item. A step with no loop has only item 0. */
  Map<?, ?> reply(String step, int item) {
    var output = outputs.get(step);
    var reply = output instanceof List<?> items && item < items.size() ? items.get(item) : output;
    return reply instanceof Map<?, ?> fields ? fields : Map.of();
  }
}
