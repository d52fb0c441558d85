package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.shard.turns.StepWrite;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a person which write each doubt of a group is about. It goes by the committed writes, since
 * the leader's turn may be past them, or not have begun.
 *
 * @param run null if the workflow is parked
 */
record GroupDoubts(
    Store store, Writes writes, WorkflowKey key, @Nullable Run run, Progress committed) {
  /** Null if nothing is known of any. */
  @Nullable NextStep describe() {
    var all = new ArrayList<NextStep.Doubted>();
    long bytes = 0;
    for (ShownDoubt shown : committed.doubts()) {
      Write.Order order = ownOrder(shown.doubt().write());
      Step step = stepOf(shown);
      String tool =
          step != null
              ? step.tool()
              : order == null ? null : order.tool().tree().path("name").asText();
      if (tool == null) {
        continue;
      }
      boolean isFirst = bytes == 0;
      bytes += order == null ? 0 : order.args().size();
      all.add(
          new NextStep.Doubted(
              shown.step(),
              shown.index(),
              tool,
              order != null && (isFirst || bytes <= AnswerPlan.INLINE_BYTES) ? argsOf(order) : null,
              order != null && shown.doubt().restored() == null ? sending(order) : null,
              step == null
                  ? List.of()
                  : committed.neededOf(step, requireNonNullElse(shown.index(), 0))));
    }
    if (all.isEmpty()) {
      return null;
    }
    NextStep.Doubted first = all.getFirst();
    Integer items =
        inTurn()
            .filter(it -> it.write().step().id().equals(first.step()))
            .findFirst()
            .map(WriteInTurn::items)
            .orElse(null);
    return new NextStep(
        first.step(),
        first.tool(),
        null,
        items,
        first.write(),
        first.neededOutput(),
        items == null ? null : Integer.valueOf(committed.items().size()),
        all);
  }

  /** It may be that of another member, with the same key. Its arguments may be only a size. */
  private Write.@Nullable Order ownOrder(WriteId write) {
    if (!write.workflow().equals(key)) {
      return null;
    }
    WriteDriver driver = writes.get(write);
    return driver != null ? driver.order() : store.order(write);
  }

  private Json argsOf(Write.Order order) {
    WriteDriver driver = writes.get(order.id());
    return driver != null ? driver.args() : order.args();
  }

  /** Only a turn knows the text of a shared key. */
  private NextStep.Sending sending(Write.Order order) {
    WriteDriver driver = writes.get(order.id());
    return inTurn()
        .map(WriteInTurn::write)
        .filter(it -> it.id().equals(order.id()))
        .findFirst()
        .map(StepWrite::sending)
        .orElseGet(
            () ->
                new NextStep.Sending(
                    order.idempotencyKey(), null, driver == null ? 0 : driver.state().firstAt()));
  }

  private @Nullable Step stepOf(ShownDoubt shown) {
    return Stream.ofNullable(run)
        .flatMap(it -> it.prefix().runbook().steps().stream())
        .filter(step -> step.id().equals(shown.step()))
        .findFirst()
        .orElse(null);
  }

  private Stream<WriteInTurn> inTurn() {
    return run == null ? Stream.empty() : run.writes().stream();
  }
}
