package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the tool step after the committed ones stands, as its leader sees it.
 *
 * @param items how many a {@code for_each} write has in all
 * @param write null until its write has been begun by this workflow
 * @param neededOutput for a write in doubt, the JSON pointers into its output that anything later
 *     reads. The empty pointer is the output itself.
 * @param itemsOver how many of the items come before the one whose turn it is. Without it, neither
 *     {@code items} nor the workflow's progress counts those that have no call.
 * @param doubts of writes that went side by side. The other components then tell of the first.
 */
@Since(Formats.SECOND)
public record NextStep(
    String id,
    String tool,
    @Nullable Obstacle obstacle,
    @Nullable Integer items,
    @Nullable Sending write,
    List<String> neededOutput,
    @Since(Formats.THIRD) @Nullable Integer itemsOver,
    @Since(Formats.FOURTH) @Nullable List<Doubted> doubts) {

  /** What keeps its call from being sent. */
  public enum Obstacle {
    NO_WORKER,
    SHARED_KEY
  }

  /**
   * What a person needs to find a write in its tool.
   *
   * @param idempotencyKey the header's value
   * @param sharedKey the runbook's {@code idempotency_key}
   * @param sentAt when the first attempt that may have arrived was released; 0 if there is none
   */
  @Since(Formats.SECOND)
  public record Sending(String idempotencyKey, @Nullable String sharedKey, long sentAt) {}

  /**
   * What a person needs to resolve one member of a group.
   *
   * @param args null if the write is another's, or the answer has no room for them
   */
  @Since(Formats.FOURTH)
  public record Doubted(
      String step,
      @Nullable Integer index,
      String tool,
      @Nullable Json args,
      @Nullable Sending write,
      List<String> neededOutput) {}
}
