package dev.forkline.api.workflows;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.ShownDoubt;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tool step after the committed ones, for a person who must act on its workflow. */
record NextStepView(
    String id,
    String tool,
    NextStep.@Nullable Obstacle blockedBy,
    @Nullable Integer items,
    @Nullable Integer itemsDone,
    @Nullable String idempotencyKey,
    @Nullable String sharedKey,
    @Nullable Instant sentAt,
    @Nullable List<String> neededOutput,
    @Nullable List<String> neededBySharers) {

  static @Nullable NextStepView of(
      Reply.Found found, Function<ShownDoubt, List<String>> ofSharers) {
    NextStep next = found.remarks().next();
    if (next == null) {
      return null;
    }
    List<ShownDoubt> doubts = DoubtView.shownBy(found);
    List<String> neededBySharers =
        doubts.isEmpty() ? List.of() : ofSharers.apply(doubts.getFirst());
    NextStep.Sending write = next.write();
    return new NextStepView(
        next.id(),
        next.tool(),
        next.obstacle(),
        next.items(),
        next.items() == null
            ? null
            : requireNonNullElse(next.itemsOver(), found.progress().items().size()),
        write == null ? null : write.idempotencyKey(),
        write == null ? null : write.sharedKey(),
        write == null || write.sentAt() == 0 ? null : Instant.ofEpochMilli(write.sentAt()),
        next.neededOutput().isEmpty() ? null : next.neededOutput(),
        neededBySharers.isEmpty() ? null : neededBySharers);
  }
}
