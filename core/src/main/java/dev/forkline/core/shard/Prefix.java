package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Invocation;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Scope;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A workflow's confirmed steps, and what follows from them. It holds real values only. */
final class Prefix {
  private final Context context;
  private final Submission submission;
  private final Program program;
  private final Runbook runbook;

  /** The confirmed writes, waits, approvals and polls that were not skipped. */
  private final List<Step> barriers = new ArrayList<>(0);

  private final Stopwatch stopwatch;
  private Scope scope;
  private int length;
  private long bytes;
  private long confirmedAt;

  /** The workflow's output, once an {@code end} step has completed it. */
  private @Nullable Json earlyOutput;

  Prefix(Context context, Submission submission, Program program, List<StepRecord> committed) {
    this.context = context;
    this.submission = submission;
    this.program = program;
    confirmedAt = submission.startedAt();
    stopwatch = new Stopwatch(submission.startedAt());
    runbook = Runbook.of(program.runbook());
    scope =
        Scope.start(
            runbook,
            submission.key().id(),
            submission.startedAt(),
            runbook.checkInput(submission.input()));
    committed.forEach(step -> extend(step, null));
  }

  /** Adds the next step. {@code view} saves cutting its output down a second time. */
  void extend(StepRecord record, @Nullable JsonNode view) {
    Step step = next();
    Json output = record.output();
    boolean completed = record.result() == StepRecord.Result.COMPLETED;
    boolean hasRows = record.result() == StepRecord.Result.IN_DOUBT && step.continuesPerItem();
    if (completed && step.isEnd()) {
      earlyOutput = Objects.requireNonNullElse(output, Json.NULL);
    }
    if (!(completed || hasRows) || output == null) {
      scope = scope.with(length, NullNode.getInstance());
    } else {
      scope = scope.with(length, view != null ? view : step.view(output));
    }
    if (record.result() != StepRecord.Result.SKIPPED && (!isRead(step) || step.poll() != null)) {
      barriers.add(step);
    }
    stopwatch.add(step, record, isRead(step));
    confirmedAt = Math.max(confirmedAt, record.timing().confirmedAt());
    bytes += record.bytes();
    length++;
  }

  /** Names a read, given the barriers that are confirmed so far. */
  Version version(Step step, Json args, int round) {
    Tool tool = tool(step);
    return new Version(
        submission.key(),
        submission.nonce(),
        step.index(),
        round,
        tool.digest(),
        args,
        after(tool));
  }

  private int after(Tool read) {
    if (read.effect() == ToolEffect.LIVE_READ) {
      return length - 1;
    }
    // A doubt that a step carries on from is no end of its write until that is committed.
    boolean serial = submission.mode() == Mode.SERIAL;
    for (Step barrier : barriers.reversed()) {
      if (serial
          || barrier.tool() == null
          || barrier.poll() != null
          || affects(tool(barrier), read)) {
        return barrier.index();
      }
    }
    return -1;
  }

  /** A name that no tool has may be this read's, misspelled, so such a list excuses nothing. */
  private boolean affects(Tool write, Tool read) {
    String namespace = submission.key().namespace();
    return write.affects(read.name())
        || write.affectedTools().stream()
            .anyMatch(name -> context.node.catalog().tool(namespace, name) == null);
  }

  /** Whether its calls of this tool may be another workflow's, and the other way round. */
  boolean shares(Tool tool) {
    return tool.isShared() && submission.mode() != Mode.SERIAL;
  }

  boolean isRead(Step step) {
    return step.tool() != null && tool(step).effect() != ToolEffect.WRITE;
  }

  Tool tool(Step step) {
    return tool(requireNonNull(step.tool()));
  }

  /** The current definition, so that a fixed URL helps at once, unless its effect has changed. */
  Tool tool(String name) {
    Tool pinned = Tool.of(requireNonNull(program.tools().get(name)));
    Tool current = context.node.catalog().tool(submission.key().namespace(), name);
    return current != null && current.effect() == pinned.effect() ? current : pinned;
  }

  /** What the serial run would send for this write. */
  Write.Order order(String step, int item, Tool tool, Invocation invocation) {
    WorkflowKey key = submission.key();
    String shared = invocation.sharedKey();
    // The cluster of a backup may have sent this step with other arguments. Under its key, the
    // tool would answer about those.
    String restore = context.restoreId();
    String nonce = restore == null ? submission.nonce() : submission.nonce() + "/" + restore;
    return new Write.Order(
        new WriteId(key, submission.nonce(), step, item),
        submission.runbook(),
        tool.source(),
        invocation.args(),
        Digests.of(key.toString(), nonce, step, Integer.toString(item)),
        shared == null ? null : new KeyId(key.namespace(), tool.name(), Digests.of(shared)),
        submission.traceParent(),
        submission.startedAt(),
        submission.priority());
  }

  Submission submission() {
    return submission;
  }

  Runbook runbook() {
    return runbook;
  }

  Stopwatch stopwatch() {
    return stopwatch;
  }

  Scope scope() {
    return scope;
  }

  int length() {
    return length;
  }

  /** When the next step's turn came, under whichever leader. */
  long confirmedAt() {
    return confirmedAt;
  }

  long bytes() {
    return bytes;
  }

  /** Whether no step is left to run. */
  boolean isWhole() {
    return earlyOutput != null || length == runbook.steps().size();
  }

  /** The workflow's output, once it is whole; null while it is being worked out. */
  @Nullable Evaluated output(Errands errands) {
    Scope whole = scope;
    return earlyOutput != null
        ? Evaluated.of(earlyOutput)
        : errands.get(length, runbook, Evaluated.class, () -> runbook.output(whole));
  }

  /** The step whose turn it is. */
  Step next() {
    return runbook.steps().get(length);
  }
}
