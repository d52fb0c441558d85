package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.WriteAttempts.Decision;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write that has not been settled and forgotten yet. */
public record Write(Order order, State state) {

  /** Why a write is in doubt that the cluster of a backup may have made. It is stored. */
  public static final String RESTORED =
      "this cluster was restored from a backup, and the old one may have made this write";

  private static final int LISTED_ARGS_BYTES = 4 << 10;

  /** As {@link Store#writes} gives it. */
  public Write withoutLargeArgs() {
    return order.args.size() > LISTED_ARGS_BYTES ? new Write(order.withoutArgs(), state) : this;
  }

  /** Null unless it is in doubt. */
  public @Nullable Doubt doubt(boolean restored) {
    return state.stage instanceof Stage.InDoubt(String reason, var mayRepeat)
        ? new Doubt(
            order.id,
            state.attempts,
            state.senders.isEmpty() && state.unloggedSender == null,
            reason,
            order.args,
            restored ? true : null,
            mayRepeat)
        : null;
  }

  /**
   * What is to be sent. Every attempt that leaves uses this tool definition and these bytes.
   *
   * @param idempotencyKey the header's value
   * @param rules those of its {@link Submission}
   * @param check the read tool that stood beside its tool's {@code settle}, if it has one
   * @param included the included runbooks that its step is in, if any
   */
  public record Order(
      WriteId id,
      String runbook,
      Json tool,
      Json args,
      String idempotencyKey,
      @Nullable KeyId sharedKey,
      @Nullable String traceParent,
      long workflowStartedAt,
      @Since(Formats.SECOND) @Nullable Priority priority,
      @Since(Formats.THIRD) @Nullable Integer rules,
      @Since(Formats.SIXTH) @Nullable Json check,
      @Since(Formats.SIXTH) @Nullable List<String> included) {
    public Order(
        WriteId id,
        String runbook,
        Json tool,
        Json args,
        String idempotencyKey,
        @Nullable KeyId sharedKey,
        @Nullable String traceParent,
        long workflowStartedAt,
        @Nullable Priority priority,
        @Nullable Integer rules) {
      this(
          id,
          runbook,
          tool,
          args,
          idempotencyKey,
          sharedKey,
          traceParent,
          workflowStartedAt,
          priority,
          rules,
          null,
          null);
    }

    public Order within(List<String> runbooks) {
      return runbooks.isEmpty()
          ? this
          : new Order(
              id,
              runbook,
              tool,
              args,
              idempotencyKey,
              sharedKey,
              traceParent,
              workflowStartedAt,
              priority,
              rules,
              check,
              runbooks);
    }

    public Order withCheck(@Nullable Json read) {
      return with(tool, args, idempotencyKey, read);
    }

    public Order withTool(Json other, String key) {
      return with(other, args, key, check);
    }

    public Order withArgs(Json other) {
      return with(tool, other, idempotencyKey, check);
    }

    /** With only the size of its arguments, which {@link Store#order} can give again. */
    public Order withoutArgs() {
      return withArgs(Json.of(new Json.StandIn(0, args.size())));
    }

    private Order with(Json definition, Json arguments, String key, @Nullable Json read) {
      return new Order(
          id,
          runbook,
          definition,
          arguments,
          key,
          sharedKey,
          traceParent,
          workflowStartedAt,
          priority,
          rules,
          read,
          included);
    }
  }

  /**
   * How far it has got. {@link #hasAttemptsForItsStage} has its invariants.
   *
   * <p>{@code senders} and the four flags {@code maybeApplied}, {@code doubted}, {@code
   * firstToLeave} and {@code answeredLate} only sum up {@code history}, which is how release 0.3
   * stores it. {@link Migrations} alone reads the flags.
   *
   * @param attempts how many there have been. It only grows, since a resolve names one by number.
   * @param senders the intents of the open attempts
   * @param halted whether no further attempt may be released. It is never unset.
   * @param detached whether no step waits for it. A step's write is then halted too.
   * @param firstAt when the first attempt that the tool may remember was released, or 0
   * @param retryUntil when its retry time is over, or 0 if that has not begun
   * @param revision grows with each change
   * @param clearedFor the id of the {@link Restore} whose log is known to lack none of its attempts
   * @param lastSentAt a moment after which none was released; null if the log may lack a later one
   * @param original if a secret is part of its bytes, the attempt that a resend must equal
   * @param digest of that original; null if there is none, or an earlier format has logged it
   * @param history null in the log until the cluster has format 6; see {@link #tries}
   * @param unloggedSender set while a worker may have an attempt that only lost replicas had logged
   */
  public record State(
      Stage stage,
      int attempts,
      List<Intent> senders,
      boolean maybeApplied,
      boolean doubted,
      boolean halted,
      boolean detached,
      long firstAt,
      long retryUntil,
      @Nullable Resolution resolved,
      int revision,
      @Since(Formats.SECOND) @Nullable String clearedFor,
      @Since(Formats.THIRD) @Nullable Long lastSentAt,
      @Since(Formats.THIRD) @Nullable Intent original,
      @Since(Formats.THIRD) @Nullable Boolean firstToLeave,
      @Since(Formats.FOURTH) @Nullable OriginalDigest digest,
      @Since(Formats.FIFTH) @Nullable Boolean answeredLate,
      @Since(Formats.SIXTH) @Nullable WriteAttempts history,
      @Since(Formats.SIXTH) @Nullable Boolean unloggedSender) {

    /** Of a write that has had no attempt. */
    public static State at(Stage stage, boolean detached, @Nullable String clearedFor) {
      return new State(
          stage,
          0,
          List.of(),
          false,
          false,
          false,
          detached,
          0,
          0,
          null,
          0,
          clearedFor,
          null,
          null,
          null,
          null,
          null,
          null,
          null);
    }

    /** Its attempts, whichever format has logged them. */
    public WriteAttempts tries() {
      return history != null ? history : Migrations.attemptsOf(this);
    }

    public State with(int newRevision, @Nullable WriteAttempts newHistory) {
      return new State(
          stage,
          attempts,
          senders,
          maybeApplied,
          doubted,
          halted,
          detached,
          firstAt,
          retryUntil,
          resolved,
          newRevision,
          clearedFor,
          lastSentAt,
          original,
          firstToLeave,
          digest,
          answeredLate,
          newHistory,
          unloggedSender);
    }

    /** A stage never claims more than the attempts prove. */
    public boolean hasAttemptsForItsStage() {
      WriteAttempts tries = tries();
      boolean applied = tries.effect(Decision.RESEND) == WriteAttempts.Effect.APPLIED;
      return switch (stage) {
        case Stage.Applied _ -> applied;
        case Stage.Failed _ -> tries.allow(Decision.FAIL);
        case Stage.Withdrawn _ -> halted && tries.allow(Decision.WITHDRAW);
        case Stage.Released(var intent, _) -> !applied && tries.isOpen(intent.call());
        case Stage.Due _ -> !applied && !halted;
        case Stage.Checking _, Stage.InDoubt _ -> !applied;
      };
    }
  }

  /**
   * An original leaves its worker only on a go-ahead, which waits until its digest is committed.
   */
  public sealed interface OriginalDigest {
    /** Proves that no leader has given the go-ahead. */
    @Since(Formats.FOURTH)
    record Awaited() implements OriginalDigest {}

    /** Keyed by a secret that no backup holds, so that nobody can test guesses against it. */
    @Since(Formats.FOURTH)
    record Known(String value) implements OriginalDigest {}
  }

  /** The intent that one worker sends the write once, before {@code deadline} on its own clock. */
  public record Intent(CallId call, WorkerId worker, long deadline) {}

  /** What is to happen next. {@code WriteMachine} maps the moves between the stages. */
  public sealed interface Stage {
    /** Whether it will never move again. */
    default boolean isSettled() {
      return this instanceof Applied || isAbandoned();
    }

    default boolean isAbandoned() {
      return this instanceof Failed || this instanceof Withdrawn;
    }

    /**
     * The next attempt may be released from {@code at}.
     *
     * @param unsent whether that is because its worker did not send the last
     */
    record Due(long at, String reason, @Since(Formats.FOURTH) @Nullable Boolean unsent)
        implements Stage {
      public Due(long at, String reason) {
        this(at, reason, null);
      }
    }

    /** An attempt is with its worker. */
    record Released(Intent attempt, long at) implements Stage {}

    /**
     * Only a person or a late outcome can move it on.
     *
     * @param mayRepeat as for {@link Doubt}
     */
    record InDoubt(String reason, @Since(Formats.FOURTH) @Nullable Boolean mayRepeat)
        implements Stage {
      public InDoubt(String reason) {
        this(reason, null);
      }
    }

    /**
     * It took effect, by {@code at}.
     *
     * @param notBefore as for {@link SharedKey.Receipt}
     * @param settledBy the read tool that found it, if no reply told of it
     */
    record Applied(
        Json output,
        @Nullable String error,
        long sentAt,
        long at,
        @Since(Formats.SIXTH) @Nullable Long notBefore,
        @Since(Formats.SIXTH) @Nullable String settledBy)
        implements Stage {}

    /** It certainly took no effect, and will not be tried again. */
    record Failed(String error) implements Stage {}

    /** It was halted, and certainly took no effect. */
    record Withdrawn() implements Stage {}

    /** It would be in doubt, but its tool's check is still looking for it. */
    @Since(Formats.SIXTH)
    record Checking(String reason) implements Stage {}
  }
}
