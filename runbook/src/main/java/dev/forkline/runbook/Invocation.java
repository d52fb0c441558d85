package dev.forkline.runbook;

import dev.forkline.runbook.expression.Dialect;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call that a step asks for.
 *
 * @param args as they were written, or in the original dialect with their keys sorted
 * @param sharedKey the value of the step's {@code idempotency_key}, if it has one
 * @param respelt that value in each other dialect that gives another
 * @param wasCoarser whether the earlier dialects may give that value for other keys too
 * @param inferred what else earlier releases may have made of it
 */
public record Invocation(
    Json args,
    @Nullable String sharedKey,
    Map<Dialect, String> respelt,
    boolean wasCoarser,
    List<FormerKey> inferred) {
  /** With {@code needsProof}, only a write with equal arguments can have been this one. */
  public record FormerKey(String text, boolean needsProof) {}

  public Invocation(Json args, @Nullable String sharedKey) {
    this(args, sharedKey, Map.of(), false, List.of());
  }

  Invocation withInferred(List<FormerKey> keys) {
    return new Invocation(args, sharedKey, respelt, wasCoarser, keys);
  }

  /** Its shared key as a workflow of that dialect would spell it. */
  public @Nullable String sharedKeyIn(Dialect dialect) {
    return respelt.getOrDefault(dialect, sharedKey);
  }
}
