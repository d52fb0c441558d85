package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.ItemRows;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import org.jspecify.annotations.Nullable;

/**
 * The calls that the step in its turn asks for. Large ones stay on the heap only while they have
 * room, and are evaluated again when they are next needed, which gives the same.
 */
final class KeptCalls {
  private final Run run;
  private final Context context;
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
  KeptCalls(Run run, Context context, Demand.Calls calls, boolean evaluated) {
    this.run = run;
    this.calls = calls;
    this.context = context;
    step = run.prefix().next();
    bytes = evaluated ? bytesOf(calls) : 0;
    line = context.args.isLarge(bytes) ? lineOf(calls) : null;
  }

  static long bytesOf(Demand.Calls calls) {
    long args = calls.items().stream().mapToLong(item -> item.args().size()).sum();
    ItemRows roster = calls.roster();
    return args
        + (roster == null ? 0 : roster.items().stream().mapToLong(it -> it.value().size()).sum());
  }

  /** Null if the workflow must ask again when it is woken. */
  Demand.@Nullable Calls take() {
    if (line == null || spare != null) {
      return calls;
    }
    if (working == null) {
      working = context.args.take(line, bytes, run::wake);
    }
    if (!working.isGranted()) {
      calls = null;
    } else if (calls == null) {
      calls = (Demand.Calls) run.evaluate();
    }
    return calls;
  }

  boolean waitsForRoom() {
    return working != null && !working.isGranted();
  }

  /** The step waits for something that may take days. With {@code again}, it will need them. */
  void putDown(boolean again) {
    if (line != null && calls != null) {
      if (spare == null && again) {
        spare = context.args.spare(line, bytes);
      }
      calls = spare == null ? null : calls;
      giveBack(working);
      working = null;
    }
  }

  void close() {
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
    Submission workflow = run.prefix().submission();
    Tool tool = run.prefix().tool(step);
    Json bucket =
        asked.items().isEmpty()
            ? Json.NULL
            : ArgsPortions.bucketOf(tool, asked.items().getFirst()::args);
    String name =
        workflow.runbook() + " " + step.id() + " " + workflow.priority() + " " + bucket.digest();
    return new ByteBudget.Line(workflow.key().namespace(), name, !run.prefix().isRead(step));
  }
}
