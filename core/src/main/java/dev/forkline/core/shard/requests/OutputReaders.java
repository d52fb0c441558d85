package dev.forkline.core.shard.requests;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.NextStep;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.turns.StepWrite;
import dev.forkline.core.shard.turns.WriteInTurn;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.key.KeyShape;
import dev.forkline.runbook.key.KeyedStep;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.resolve.OutputCheck;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those who go on to read the output of a write in doubt. They are gathered on the leader's turn,
 * and can then judge an output on any thread.
 */
public final class OutputReaders {
  static final OutputReaders NONE = new OutputReaders(_ -> Optional.empty());

  /** What compiling one byte of a runbook may cost of a {@link WorkRation}. */
  private static final long COMPILING = 16;

  /** Which definitions a workflow calls depends on when it began. */
  private static final OutputCheck.Callee UNKNOWN_TOOLS = (_, _) -> null;

  private final Function<Json, Optional<String>> judge;

  private OutputReaders(Function<Json, Optional<String>> judge) {
    this.judge = judge;
  }

  /** See {@link OutputCheck#flawOf}. It can take long. */
  public Optional<String> flawOf(Json output) {
    return judge.apply(output);
  }

  /** Its own workflow, if that waits for it, and those that may share its key. */
  public static OutputReaders of(Context context, Runs runs, WriteDriver write) {
    Write.Order order = write.order();
    OutputReaders own =
        !write.state().detached() && runs.awaits(order.id())
            ? waiting(context, runs, order.id().workflow(), order.id())
            : NONE;
    return own.and(sharing(context, runs, order));
  }

  private OutputReaders and(OutputReaders others) {
    return new OutputReaders(output -> flawOf(output).or(() -> others.flawOf(output)));
  }

  /**
   * A live workflow that waits at the write. Past its deadline it still reads the output, in its
   * notice and in a resume. Once cancelled, it reads it at most in an undo and in {@code on_end}.
   */
  static OutputReaders waiting(Context context, Runs runs, WorkflowKey key, WriteId write) {
    ProgressLog progressLog = runs.progressLog(key);
    if (progressLog == null || write.isUndo()) {
      return NONE;
    }
    Run run = runs.get(key);
    List<WriteInTurn> inTurn = run == null ? List.of() : run.writes();
    if (!inTurn.isEmpty()) {
      List<OutputCheck> checks =
          inTurn.stream()
              .filter(it -> it.write().awaits(write))
              .map(WriteInTurn::outputCheck)
              .toList();
      return new OutputReaders(output -> firstFlaw(checks.stream(), output));
    }
    if (progressLog.progress().wasCancelledPlainly()) {
      return NONE;
    }
    // It is parked, so its values cannot be relied on to load.
    Submission submission = requireNonNull(context.store.submission(key));
    Program program = requireNonNull(context.programOf(submission));
    Set<String> steps =
        new HashSet<>(write.workflow().equals(key) ? Set.of(write.step()) : Set.of());
    progressLog.progress().doubts().stream()
        .filter(shown -> shown.doubt().write().equals(write))
        .forEach(shown -> steps.add(shown.step()));
    return new OutputReaders(
        output -> {
          Runbook runbook = Runbook.of(program.runbook());
          return firstFlaw(
              runbook.steps().stream()
                  .filter(step -> steps.contains(step.id()))
                  .map(step -> OutputCheck.ofAnyWorkflow(runbook, step, UNKNOWN_TOOLS)),
              output);
        });
  }

  private static Optional<String> firstFlaw(Stream<OutputCheck> checks, Json output) {
    return checks.map(check -> check.flawOf(output)).filter(Objects::nonNull).findFirst();
  }

  /** Every step of the namespace that may share the write's key, now or later in its window. */
  static OutputReaders sharing(Context context, Runs runs, Write.Order write) {
    KeyId key = write.sharedKey();
    if (key == null) {
      return NONE;
    }
    List<Json> callers = context.node.catalog().callers(key.namespace(), key.tool());
    String text = keyText(runs, write);
    return new OutputReaders(
        output -> {
          WorkRation.spendHere(COMPILING * callers.stream().mapToLong(Json::size).sum());
          List<KeyedStep> steps = KeyedStep.in(callers.stream()).toList();
          List<KeyShape> shapes =
              text != null ? List.of(KeyShape.ofKey(text)) : shapesOf(write, steps);
          return steps.stream()
              .filter(it -> it.mayShare(key.tool(), shapes))
              .map(it -> flawFor(it, output))
              .filter(Objects::nonNull)
              .findFirst();
        });
  }

  /** Only a step that still waits for its write knows more of the key than a digest. */
  private static @Nullable String keyText(Runs runs, Write.Order write) {
    Run run = runs.get(write.id().workflow());
    NextStep.Sending sending =
        run == null
            ? null
            : run.writes().stream()
                .map(WriteInTurn::write)
                .filter(own -> own.id().equals(write.id()))
                .findFirst()
                .map(StepWrite::sending)
                .orElse(null);
    return sending == null ? null : sending.sharedKey();
  }

  private static List<KeyShape> shapesOf(Write.Order write, List<KeyedStep> steps) {
    List<KeyShape> own =
        steps.stream()
            .filter(it -> it.runbook().name().equals(write.runbook()))
            .filter(it -> it.step().id().equals(write.id().step()))
            .map(KeyedStep::key)
            .toList();
    return own.isEmpty() ? List.of(KeyShape.ANY) : own;
  }

  private static @Nullable String flawFor(KeyedStep sharer, Json output) {
    String flaw =
        OutputCheck.ofAnyWorkflow(sharer.runbook(), sharer.step(), UNKNOWN_TOOLS).flawOf(output);
    return flaw == null
        ? null
        : "%s (in runbook \"%s\", which may share its key)"
            .formatted(flaw, sharer.runbook().name());
  }
}
