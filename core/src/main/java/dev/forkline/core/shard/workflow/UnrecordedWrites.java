package dev.forkline.core.shard.workflow;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes records of the writes that a parked workflow's step will never record. It goes by the log
 * alone, since the runbook or the tool may be what throws.
 */
final class UnrecordedWrites {
  private static final String UNKNOWN = "its outcome was unknown when its workflow ended";

  private UnrecordedWrites() {}

  /** Each may have taken effect. Only the first keep their values, so that all fit one entry. */
  static List<StepRecord> of(
      Context context, Map<WriteId, Write.State> writes, Predicate<WriteId> isNumbered) {
    var records = new ArrayList<StepRecord>();
    long bytes = 0;
    for (var write : writes.entrySet()) {
      WriteId id = write.getKey();
      StepRecord bare = recordOf(id, write.getValue(), context.now());
      StepRecord record =
          bytes > AnswerPlan.INLINE_BYTES
              ? bare.withValues(null, null)
              : bare.withValues(argsOf(context, id), bare.output());
      bytes += record.bytes();
      records.add(isNumbered.test(id) ? record.asItem(id.item(), false) : record);
    }
    return records;
  }

  private static StepRecord recordOf(WriteId id, Write.State state, long now) {
    var applied = state.stage() instanceof Write.Stage.Applied it ? it : null;
    long sentAt = state.firstAt() == 0 ? now : state.firstAt();
    return new StepRecord(
        id.step(),
        applied == null ? StepRecord.Result.IN_DOUBT : StepRecord.Result.COMPLETED,
        null,
        applied == null ? null : applied.output(),
        applied == null ? UNKNOWN : applied.error(),
        null,
        state.resolved(),
        false,
        new StepRecord.Timing(
            sentAt, sentAt, applied == null ? now : applied.at(), now, state.attempts(), false));
  }

  private static @Nullable Json argsOf(Context context, WriteId id) {
    Write.Order order = context.store.order(id);
    return order == null ? null : order.args();
  }
}
