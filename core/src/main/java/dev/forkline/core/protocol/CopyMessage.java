package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.PoolId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between leaders, about the copies of a read that has failed. Each may be lost or repeated. */
public sealed interface CopyMessage {
  /**
   * To every shard. For a few seconds it then starts no extra call with these requests.
   *
   * @param shards the count by which it was addressed
   * @param retried the requests of reads that are being sent again, which need no answer
   */
  @Since(Formats.SIXTH)
  record Questions(int from, long term, int shards, List<Question> questions, List<Long> retried)
      implements CopyMessage {}

  /** It leaves after a round of the log, since a deposed leader knows nothing of later calls. */
  @Since(Formats.SIXTH)
  record Answers(int from, long askersTerm, List<Answer> answers) implements CopyMessage {}

  /**
   * Why an attempt was at its tool just then. Each is further from the serial run than the last.
   */
  @Since(Formats.SIXTH)
  enum Reason {
    IN_TURN,

    /** In its turn, but later than the serial run's, since a copy may have turned that away. */
    RESEND,

    /** Before its turn, a hedge, or one of whose reason nothing is known. */
    EXTRA
  }

  /**
   * A read's failed attempt. Requests, workflows and endings go by hashes, since a false match only
   * costs a try.
   *
   * @param status the kind of its outcome, and its HTTP status
   * @param words the whole of its reason
   * @param freshFrom a copy from before this may have been asked of another state of the world
   * @param least other workflows' attempts count from this reason on
   * @param resent whether the shards have answered for an earlier attempt at this read
   * @param extraOnly whether only extra and lost attempts count, even of its own workflow
   */
  @Since(Formats.SIXTH)
  record Failure(
      long request,
      @Nullable PoolId pool,
      int workflow,
      long sentAt,
      long timeoutMillis,
      int status,
      int words,
      long freshFrom,
      Reason least,
      boolean resent,
      boolean extraOnly) {}

  /** How many attempts one leader had opened, and seen end. It needs no common clock. */
  @Since(Formats.SIXTH)
  record Mark(long term, long opened, long ended) {}

  /**
   * Can a copy have caused this failure?
   *
   * @param barredAt an earlier leader's read that matters to it had left by then
   * @param before the shard's last mark from before the attempt was sent, if one is known
   * @param after its first mark from after the failure, if one is known
   */
  @Since(Formats.SIXTH)
  record Question(
      long number, Failure failure, long barredAt, @Nullable Mark before, @Nullable Mark after) {}

  /** What one shard knows of the attempts that overlapped a failed one. */
  @Since(Formats.SIXTH)
  enum Finding {
    /** One is still open, or a worker has yet to say what it has. */
    OPEN,

    /** There were none, or they failed in the same way. */
    NONE,

    /** One has ended that may have been running. */
    MET
  }

  /** Whether a worker that can have left a copy is gone, as far as one node knows. */
  @Since(Formats.SIXTH)
  enum Losses {
    NONE,

    /** The node is too young to know. */
    UNKNOWN,

    SOME
  }

  /**
   * The answer to one question.
   *
   * @param lostUntil until when a copy may run that nobody can follow
   * @param inheritedUntil the same for earlier leaders' reads, if a worker has been lost with them
   * @param workers names the set of the tool's workers that its node hears
   */
  @Since(Formats.SIXTH)
  record Answer(
      long number,
      Finding finding,
      Mark mark,
      long lostUntil,
      long inheritedUntil,
      int workers,
      Losses losses) {}
}
