package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.CompressedText;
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
  public static final int BYTES = CompressedText.BLOCK_BYTES;

  public static int countOf(Json value) {
    return Math.ceilDiv(value.size(), BYTES);
  }

  public static int sizeOf(Json value, int number) {
    return Math.min(BYTES, value.size() - number * BYTES);
  }

  public static byte[] cut(Json value, int number) {
    int from = number * BYTES;
    int size = sizeOf(value, number);
    byte[] blocks = value.blocks();
    if (blocks == null) {
      return Arrays.copyOfRange(value.bytes(), from, from + size);
    }
    byte[] piece = new byte[size];
    CompressedText.expand(CompressedText.block(blocks, number), size, piece, 0);
    return piece;
  }
}
