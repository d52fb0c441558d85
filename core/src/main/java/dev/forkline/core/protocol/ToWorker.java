package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** From a shard's leader to a worker. A worker never retries a call by itself. */
public sealed interface ToWorker {
  /** The source of the tool that it is about, if any. */
  default @Nullable Json definition() {
    return switch (this) {
      case Read read -> read.call().tool();
      case Release release -> release.call().tool();
      case Warm(var tool) -> tool;
      case StageRead(var read, _) -> read.definition();
      case StageWrite(var call, _) -> call.tool();
      case Forget _, Renew _, Adopt _, Inquire _, Acknowledge _, GoRead _, GoWrite _, Withdraw _ ->
          null;
    };
  }

  default ToWorker withDefinition(Json tool) {
    return switch (this) {
      case Read(var call, var version, long deadline) ->
          new Read(call.withTool(tool), version, deadline);
      case Release(var call, var write, long deadline) ->
          new Release(call.withTool(tool), write, deadline);
      case Warm _ -> new Warm(tool);
      case StageRead(Read(var call, var version, long deadline), boolean tells) ->
          new StageRead(new Read(call.withTool(tool), version, deadline), tells);
      case StageWrite(var call, var write) -> new StageWrite(call.withTool(tool), write);
      case Forget _, Renew _, Adopt _, Inquire _, Acknowledge _, GoRead _, GoWrite _, Withdraw _ ->
          this;
    };
  }

  /** The call whose arguments it carries, if any. */
  default @Nullable ToolCall payload() {
    return switch (this) {
      case Read read -> read.call();
      case Release release -> release.call();
      case StageRead staged -> staged.read().call();
      case StageWrite staged -> staged.call();
      default -> null;
    };
  }

  /** The write that it lets leave, if any. */
  default @Nullable Release released() {
    return switch (this) {
      case Release release -> release;
      case GoWrite go -> go.release();
      default -> null;
    };
  }

  /**
   * Make this read, unless the worker's clock has passed {@code deadline}. Report it, and keep its
   * result until it is forgotten.
   */
  record Read(ToolCall call, Version version, long deadline) implements ToWorker {
    /** A read that may leave at any time. */
    public Read(ToolCall call, Version version) {
      this(call, version, Long.MAX_VALUE);
    }
  }

  /**
   * These reads are cancelled or committed: drop their results. One that is still open is left to
   * finish, and reported as dropped, since the leader counts it against the tool's limit. A write
   * that is named alone is withdrawn, if it still waits at a pool's gateway.
   */
  record Forget(List<CallId> calls) implements ToWorker {}

  /**
   * The leader counts these jobs as open. Say again how each has ended, if it has. Once a job has
   * been named here, cancel it unless it is named again in time.
   */
  @Since(Formats.FOURTH)
  record Renew(List<CallId> jobs) implements ToWorker {
    public static final long EVERY_MILLIS = 2_000;

    /** Long enough for an election, after which the new leader renews. */
    public static final long LASTS_MILLIS = 10_000;

    /**
     * A read that is named twice is not renewed but asked about. Unless it is open, its worker
     * reports it as dropped, and never makes it afterwards. An older worker takes this for a
     * renewal.
     */
    public static Renew askingAbout(List<CallId> reads) {
      return new Renew(reads.stream().flatMap(it -> Stream.of(it, it)).toList());
    }

    /** The reads that it asks about. */
    public List<CallId> questions() {
      var named = new HashSet<CallId>();
      return jobs.stream().filter(call -> !named.add(call)).toList();
    }
  }

  /**
   * A new leader asks for the shard's reads. Unless the worker has seen a higher term, it answers
   * with {@link FromWorker.Holding}, and reports the shard's calls to this leader from then on.
   *
   * @param descent if set, the shard's reads are those of its workflows, whichever shard made them
   */
  record Adopt(int shard, long term, @Since(Formats.FOURTH) @Nullable Descent descent)
      implements ToWorker {
    public Adopt(int shard, long term) {
      this(shard, term, null);
    }

    /** Whether it asks for this read. */
    public boolean covers(CallId call, WorkflowKey workflow) {
      boolean earlier = call.shard() == shard && call.term() < term;
      return descent == null
          ? earlier
          : (earlier || descent.mayInherit(call)) && descent.owns(workflow);
    }
  }

  /**
   * Send this write, unless it was seen or asked about before, or the worker's clock has passed
   * {@code deadline}. Report its outcome, and keep that until it is acknowledged.
   */
  record Release(ToolCall call, WriteId write, long deadline) implements ToWorker {
    /** An order that no worker carries out. It is reported as {@link Outcome.NotSent}. */
    public Release withdrawn() {
      return new Release(call, write, Long.MIN_VALUE);
    }
  }

  /**
   * Say, to whoever asks, what became of this attempt. If it was never seen, it must never be sent:
   * remember that until {@code deadline}, and report {@link Outcome.NotSent}.
   */
  record Inquire(CallId call, WriteId write, long deadline) implements ToWorker {}

  /**
   * The reported outcome is committed. Remember the attempt only until its deadline. Where {@code
   * succeeded} is false, a late success is still to be kept and reported.
   */
  record Acknowledge(CallId call, boolean succeeded) implements ToWorker {}

  /** A write to this tool may come soon: have a connection ready. */
  record Warm(Json tool) implements ToWorker {}

  /**
   * For a pool's worker, whose line and queues may hold a call up for longer than any deadline. The
   * call is staged there, and its worker says when it is {@link FromWorker.Ready}. Only then does
   * it get the deadline that counts, in a small order that passes all that waits for the line.
   */
  @Since(Formats.SIXTH)
  sealed interface Staging extends ToWorker {}

  /**
   * Like its read. But if the deadline has passed when the read has its connection or command, keep
   * that place, and ask for another deadline.
   *
   * @param tellsLeaving whether its leader holds a token for it until a {@link FromWorker.ReadLeft}
   */
  @Since(Formats.SIXTH)
  record StageRead(Read read, boolean tellsLeaving) implements Staging {}

  /** Keep this write's arguments, and send nothing. The id of {@code call} is no attempt's. */
  @Since(Formats.SIXTH)
  record StageWrite(ToolCall call, WriteId write) implements Staging {}

  /** A new deadline for a staged read. */
  @Since(Formats.SIXTH)
  record GoRead(CallId call, long deadline) implements Staging {}

  /**
   * Like its release, which crosses the line without what was staged. If this attempt is not sent,
   * that is kept for the next.
   */
  @Since(Formats.SIXTH)
  record GoWrite(CallId staged, Release release) implements Staging {}

  /** Drop what is staged under this id. A read that has not left ends as not sent. */
  @Since(Formats.SIXTH)
  record Withdraw(CallId staged) implements Staging {}
}
