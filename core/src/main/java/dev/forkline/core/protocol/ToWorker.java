package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Descent;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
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
      case Forget _, Renew _, Adopt _, Inquire _, Acknowledge _ -> null;
    };
  }

  default ToWorker withDefinition(Json tool) {
    return switch (this) {
      case Read(var call, var version, long deadline) ->
          new Read(call.withTool(tool), version, deadline);
      case Release(var call, var write, long deadline) ->
          new Release(call.withTool(tool), write, deadline);
      case Warm _ -> new Warm(tool);
      case Forget _, Renew _, Adopt _, Inquire _, Acknowledge _ -> this;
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
}
