package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a worker to the leader of one shard. */
public sealed interface FromWorker {
  /** The shard that made its calls. A growth may have passed them on to others. */
  int shard();

  /** The calls that it reports on, other than those that it hands over. */
  default List<CallId> subjects() {
    return switch (this) {
      case ReadEnded read -> List.of(read.call());
      case ReadOverdue read -> List.of(read.call());
      case ReadDropped read -> List.of(read.call());
      case ReadsDelayed reads -> reads.calls();
      case WriteEnded write -> List.of(write.call());
      case WriteOpen write -> List.of(write.call());
      case Ready ready -> List.of(ready.call());
      case ReadLeft read -> List.of(read.call());
      case Holding _ -> List.of();
    };
  }

  /** As a coordinator of release 0.3 or before can read it. */
  default FromWorker inFifthFormat() {
    return switch (this) {
      case ReadEnded(var call, var outcome, long took) ->
          new ReadEnded(call, outcome.inFifthFormat(), took);
      case ReadDropped(var call, var outcome, long took) ->
          new ReadDropped(call, outcome.inFifthFormat(), took);
      case WriteEnded(var call, var write, var outcome, long took, var age) ->
          new WriteEnded(call, write, outcome.inFifthFormat(), took, age);
      case Holding(int shard, long term, var reads, var open, var terms) ->
          new Holding(
              shard, term, reads.stream().map(HeldRead::inFifthFormat).toList(), open, terms);
      case ReadOverdue _, ReadsDelayed _, WriteOpen _, Ready _, ReadLeft _ -> this;
    };
  }

  /** A read has ended. */
  record ReadEnded(CallId call, Outcome outcome, long tookMillis) implements FromWorker {
    /** What is left to say of it once it is forgotten. */
    public ReadDropped dropped() {
      boolean succeeded = outcome instanceof Outcome.Succeeded;
      return new ReadDropped(
          call, succeeded ? new Outcome.Succeeded(Json.NULL, null) : outcome, tookMillis);
    }

    @Override
    public int shard() {
      return call.shard();
    }
  }

  /**
   * A read is still open, past its step's own time-out. It is repeated until that is forgotten.
   *
   * @param pauseMillis what is left of a {@code Retry-After} that one of its requests has got
   */
  @Since(Formats.SECOND)
  record ReadOverdue(CallId call, @Since(Formats.THIRD) @Nullable Long pauseMillis)
      implements FromWorker {
    public ReadOverdue(CallId call) {
      this(call, null);
    }

    @Override
    public int shard() {
      return call.shard();
    }
  }

  /**
   * These reads have lately waited for room, on their way to their tools or back. That is no part
   * of their time-outs, so their reports may come as much later.
   */
  @Since(Formats.SECOND)
  record ReadsDelayed(int shard, List<CallId> calls) implements FromWorker {}

  /**
   * A {@linkplain ToWorker.Staging staged} call lacks only a deadline. Its gateway repeats this.
   */
  @Since(Formats.SIXTH)
  record Ready(CallId call) implements FromWorker {
    @Override
    public int shard() {
      return call.shard();
    }
  }

  /** A staged read has had its place in time, and so has used its token. */
  @Since(Formats.SIXTH)
  record ReadLeft(CallId call) implements FromWorker {
    @Override
    public int shard() {
      return call.shard();
    }
  }

  /** A read that was forgotten while open has ended. A success comes without its output. */
  record ReadDropped(CallId call, Outcome outcome, long tookMillis) implements FromWorker {
    @Override
    public int shard() {
      return call.shard();
    }
  }

  /**
   * A write's attempt has ended. It is repeated until acknowledged. A success may follow a time-out
   * of the same attempt; no other outcome ever changes.
   */
  record WriteEnded(
      CallId call,
      WriteId write,
      Outcome outcome,
      long tookMillis,
      @Since(Formats.SECOND) @Nullable Long ageMillis)
      implements FromWorker {
    /** Of a write that was not asked for its {@link ToolCall#wantsAge age}. */
    public WriteEnded(CallId call, WriteId write, Outcome outcome, long tookMillis) {
      this(call, write, outcome, tookMillis, null);
    }

    /** The same, once it has waited so long in a coordinator. */
    public WriteEnded after(long millis) {
      return ageMillis == null
          ? this
          : new WriteEnded(call, write, outcome, tookMillis, ageMillis + millis);
    }

    @Override
    public int shard() {
      return call.shard();
    }
  }

  /**
   * Answers {@link ToWorker.Inquire} while the attempt is open at the tool.
   *
   * @param toolMillis how much of its time-out has been used, if {@link ToolCall#wantsTimes} asked
   * @param reason set once it has ended unknown, while its worker cannot stop what may be making it
   */
  record WriteOpen(
      CallId call,
      WriteId write,
      @Since(Formats.THIRD) @Nullable Long toolMillis,
      @Since(Formats.FIFTH) @Nullable String reason)
      implements FromWorker {
    public WriteOpen(CallId call, WriteId write, @Nullable Long toolMillis) {
      this(call, write, toolMillis, null);
    }

    public WriteOpen(CallId call, WriteId write) {
      this(call, write, null);
    }

    @Override
    public int shard() {
      return call.shard();
    }
  }

  /**
   * Answers {@link ToWorker.Adopt} with the reads of earlier terms.
   *
   * @param reads those that are not forgotten, and as rejected those that are but still run
   * @param open those that are still at their tools, forgotten or not
   * @param terms the newest that the worker has heard from, of every shard
   */
  record Holding(int shard, long term, List<HeldRead> reads, List<OpenRead> open, List<Term> terms)
      implements FromWorker {
    public Holding(int shard, long term, List<HeldRead> reads) {
      this(shard, term, reads, List.of(), List.of());
    }
  }

  /** A shard has had a leader in this term. */
  record Term(int shard, long term) {}

  /** A read that counts against its tool's limit, whether or not any step wants it. */
  record OpenRead(CallId call, String namespace, Json tool, long ageMillis) {}

  /**
   * An open or finished read.
   *
   * @param ageMillis since the worker was asked to make it, by its monotonic clock, rounded up
   * @param outcome null while it is open, or if it is large: a {@link ReadEnded} then follows. Its
   *     pause is counted from {@code tookMillis} after the worker was asked.
   */
  record HeldRead(
      CallId call,
      Version version,
      boolean speculative,
      long ageMillis,
      @Nullable Outcome outcome,
      long tookMillis) {
    private HeldRead inFifthFormat() {
      Outcome older = outcome == null ? null : outcome.inFifthFormat();
      return new HeldRead(call, version, speculative, ageMillis, older, tookMillis);
    }
  }
}
