package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.Arrays;

/**
 * Names a stretch of a committed value. Its bytes never change, so any replica may give them.
 *
 * @param startedAt tells the workflow from others that have had its id
 * @param value the id of the value's {@link Json.StandIn}
 */
@Since(Formats.SECOND)
public record ValuePiece(WorkflowKey key, long startedAt, long value, int number) {
  /** The size of each piece but a value's last. Stored data depends on it. */
  public static final int BYTES = 128 << 10;

  public static int countOf(Json value) {
    return Math.ceilDiv(value.size(), BYTES);
  }

  public static byte[] cut(Json value, int number) {
    int from = number * BYTES;
    return Arrays.copyOfRange(value.bytes(), from, Math.min(value.size(), from + BYTES));
  }
}
