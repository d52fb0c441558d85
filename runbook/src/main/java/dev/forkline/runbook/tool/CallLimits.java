package dev.forkline.runbook.tool;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.KeyOrder;
import org.jspecify.annotations.Nullable;

/**
 * How long one step waits for one tool, given what each of the two declares.
 *
 * @param tool the definition that the call carries, with the step's {@code retry_for} and the
 *     longer of the two time-outs. The tool may work for that long, so the call keeps its place.
 * @param timeoutMillis how long the step waits for one attempt
 * @param retryForMillis how long the step retries
 * @param excusesQueueing whether a wait at the tool's limit is left out of that time
 */
public record CallLimits(
    Tool tool, long timeoutMillis, long retryForMillis, boolean excusesQueueing) {
  /** A read that the workflow can do without must not hold back the page that follows it. */
  private static final long OPTIONAL_READ_RETRY_MILLIS = 15_000;

  /** Whether the step stops waiting for an attempt before the worker does. */
  public boolean stopsWaitingFirst() {
    return timeoutMillis < tool.timeoutMillis();
  }

  /** Why an attempt failed, when the step has stopped waiting for it. */
  public String timeoutReason() {
    return "no reply within " + timeoutMillis + " ms";
  }

  /** What a step itself declares. */
  public static final class Declared {
    private static final long UNSET = -1;

    private record Resolved(Tool given, CallLimits limits) {}

    private final long timeoutMillis;
    private final long retryForMillis;
    private final boolean optional;

    /** Every call asks, and nearly always about the same definition. */
    private volatile @Nullable Resolved last;

    public Declared(Field step, boolean optional) {
      timeoutMillis = step.get("timeout").positiveMillis(UNSET);
      retryForMillis = step.get("retry_for").millis(UNSET);
      this.optional = optional;
    }

    public CallLimits at(Tool tool) {
      Resolved known = last;
      if (known == null || !known.given().equals(tool)) {
        known = new Resolved(tool, resolve(tool));
        last = known;
      }
      return known.limits();
    }

    private CallLimits resolve(Tool tool) {
      if (timeoutMillis == UNSET && retryForMillis == UNSET && !optional) {
        return new CallLimits(tool, tool.timeoutMillis(), tool.retryForMillis(), false);
      }
      var source = (ObjectNode) tool.source().tree();
      boolean longer = timeoutMillis > tool.timeoutMillis();
      if (longer) {
        source.put("timeout", timeoutMillis + "ms");
      }
      if (retryForMillis != UNSET) {
        source.put("retry_for", retryForMillis + "ms");
      }
      Tool called =
          longer || retryForMillis != UNSET ? Tool.of(KeyOrder.ofDefinition(source)) : tool;
      boolean brief = optional && tool.effect() != ToolEffect.WRITE && !source.has("retry_for");
      return new CallLimits(
          called,
          timeoutMillis == UNSET ? tool.timeoutMillis() : timeoutMillis,
          brief ? OPTIONAL_READ_RETRY_MILLIS : called.retryForMillis(),
          brief);
    }
  }
}
