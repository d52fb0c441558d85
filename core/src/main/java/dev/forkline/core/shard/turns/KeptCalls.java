package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import org.jspecify.annotations.Nullable;

/**
 * The calls that the step in its turn asks for. Large ones stay on the heap only while they have
 * room, and are evaluated again when they are next needed, which gives the same.
 */
public final class KeptCalls {
  private final TurnHost host;
  private final Context context;
  private final ArgsPortions portions;
  private final Step step;
  private final long bytes;

  /** Null if they are small. */
  private final ByteBudget.@Nullable Line line;

  private Demand.@Nullable Calls calls;

  /** Taken for as long as the step works on them. */
  private ArgsPortions.@Nullable Portion working;

  /** Taken while it waits, if nobody needs that room. */
  private ArgsPortions.@Nullable Portion spare;

  /** {@code evaluated} is false for calls that only the log gives, and that are never dropped. */
  public KeptCalls(
      TurnHost host,
      Context context,
      ArgsPortions portions,
      Demand.Calls calls,
      boolean evaluated) {
    this.host = host;
    this.calls = calls;
    this.context = context;
    this.portions = portions;
    step = host.prefix().next();
    bytes = evaluated ? ArgsPortions.bytesOf(calls) : 0;
    line = portions.isLarge(bytes) ? lineOf(calls) : null;
  }

  /** Null if the workflow must ask again when it is woken. */
  public Demand.@Nullable Calls take() {
    if (line == null || spare != null) {
      return calls;
    }
    if (working == null) {
      working = portions.take(line, bytes, host::wake);
    }
    if (!working.isGranted()) {
      calls = null;
    } else if (calls == null) {
      Demand again = host.evaluate();
      calls = again instanceof Demand.Group group ? group.calls() : (Demand.Calls) again;
    }
    return calls;
  }

  public boolean waitsForRoom() {
    return working != null && !working.isGranted();
  }

  /** The step waits for something that may take days. With {@code again}, it will need them. */
  void putDown(boolean again) {
    if (line != null && calls != null) {
      if (spare == null && again) {
        spare = portions.spare(line, bytes);
      }
      calls = spare == null ? null : calls;
      giveBack(working);
      working = null;
    }
  }

  public void close() {
    giveBack(working);
    giveBack(spare);
  }

  /** What was made of the calls stays on the heap until it is committed. */
  private void giveBack(ArgsPortions.@Nullable Portion portion) {
    if (portion != null) {
      context.pendingFacts.then(requireNonNull(line).namespace(), portion::close);
    }
  }

  /**
   * A read keeps its room while it queues, so only those that would queue behind it share a line.
   */
  private ByteBudget.Line lineOf(Demand.Calls asked) {
    Submission workflow = host.prefix().submission();
    Tool tool = host.prefix().tool(step);
    Json bucket =
        asked.items().isEmpty()
            ? Json.NULL
            : ArgsPortions.bucketOf(tool, asked.items().getFirst()::args);
    String name =
        workflow.runbook() + " " + step.id() + " " + workflow.priority() + " " + bucket.digest();
    return new ByteBudget.Line(workflow.key().namespace(), name, !host.prefix().isRead(step));
  }
}
