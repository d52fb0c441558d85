package dev.forkline.core.shard.progress;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.key.KeyDialect;
import dev.forkline.runbook.layout.InvalidInputException;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.RunbookLock;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong with a request to run a runbook, or whether it is too large for now. */
public final class SubmissionCheck {
  private static final Reply NO_ROOM =
      new Reply.Refused(
          Reply.Cause.OVERLOADED,
          "This runbook and its tools do not fit in the coordinator's memory for large definitions. Let the workflows of other large ones end, or give the coordinators more heap.");

  private SubmissionCheck() {}

  /** Null only if there is such a program, and it has room and can run on this input. */
  public static @Nullable Reply refusal(
      Context context,
      WorkflowKey key,
      String runbook,
      @Nullable Program program,
      Json input,
      @Nullable Integer rules) {
    Supplier<Optional<Reply>> judge =
        () ->
            context
                .node
                .quarantine()
                .surviving(
                    key,
                    () -> Optional.ofNullable(refusal(runbook, program, input, rules)),
                    cause -> Optional.of(bug(cause)));
    return withRoomFor(context, key, program, judge, Optional.of(NO_ROOM)).orElse(null);
  }

  private static @Nullable Reply refusal(
      String runbook, @Nullable Program program, Json input, @Nullable Integer rules) {
    if (program == null) {
      return invalid("There is no runbook \"" + runbook + "\".");
    }
    if (program.bytes() > Limits.MAX_PROGRAM_BYTES) {
      return invalid("This runbook and its tools hold more than 16 MiB together.");
    }
    try {
      Runbook.of(program.runbook()).admit(input, Dialect.of(rules));
      return null;
    } catch (InvalidInputException e) {
      return invalid(String.valueOf(e.getMessage()));
    }
  }

  /**
   * The key of its lock, or null if its runbook has none. Only for a request with no {@link
   * #refusal}.
   */
  public static @Nullable String lockOf(Program program, Json input) {
    RunbookLock lock = Runbook.of(program.runbook()).lock();
    return lock == null ? null : lock.keyFor(input);
  }

  /** The result of work that compiles a program, or else {@code noRoom}. */
  public static <T> T withRoomFor(
      Context context, WorkflowKey key, @Nullable Program program, Supplier<T> work, T noRoom) {
    Runnable letGo =
        program == null ? () -> {} : context.node.programs().tryHold(key.namespace(), program);
    if (letGo == null) {
      return noRoom;
    }
    try {
      return work.get();
    } finally {
      letGo.run();
    }
  }

  /** The {@link Submission#rules} of a workflow of this program that begins now. */
  public static @Nullable Integer rulesFor(Context context, WorkflowKey key, Program program) {
    Supplier<Dialect> newest =
        () -> KeyDialect.newestFor(Runbook.of(program.runbook()), toolsOf(program));
    return withRoomFor(context, key, program, newest, Dialect.REVISED).rules();
  }

  /** The definitions with which a workflow would begin. */
  public static Function<Step, Tool> toolsOf(Program program) {
    return step -> Tool.of(requireNonNull(program.tools().get(step.tool())));
  }

  public static Reply bug(String cause) {
    return invalid(
        "It makes its leader meet a bug (" + cause + "). That coordinator's log has the details.");
  }

  public static Reply invalid(String message) {
    return new Reply.Refused(Reply.Cause.INVALID, message);
  }
}
