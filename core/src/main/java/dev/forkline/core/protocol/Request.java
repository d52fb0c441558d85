package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Deciders;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's request to the leader of a workflow's shard. Each is safe to repeat. */
public sealed interface Request {
  WorkflowKey key();

  /**
   * Starts a workflow. {@code input} is canonical.
   *
   * @param possibleRepeat true if the cluster of a backup may have run it, else null
   * @param handover what another shard has prepared for it
   */
  record Submit(
      WorkflowKey key,
      String runbook,
      Json input,
      Mode mode,
      boolean dryRun,
      String by,
      @Nullable String traceParent,
      long ticket,
      @Since(Formats.SECOND) @Nullable Boolean possibleRepeat,
      @Since(Formats.SECOND) @Nullable Priority priority,
      @Since(Formats.SECOND) @Nullable Handover handover,
      @Since(Formats.SIXTH) @Nullable Particulars particulars)
      implements Request {
    public Submit(
        WorkflowKey key,
        String runbook,
        Json input,
        Mode mode,
        boolean dryRun,
        String by,
        @Nullable String traceParent) {
      this(key, runbook, input, mode, dryRun, by, traceParent, 0, null, null, null, null);
    }

    /** The workflow keeps the ticket, so a sender that had to ask twice can tell who started it. */
    public Submit withTicket(long mark) {
      return new Submit(
          key,
          runbook,
          input,
          mode,
          dryRun,
          by,
          traceParent,
          mark,
          possibleRepeat,
          priority,
          handover,
          particulars);
    }

    public Submit withHandover(@Nullable Handover prepared) {
      return new Submit(
          key,
          runbook,
          input,
          mode,
          dryRun,
          by,
          traceParent,
          ticket,
          possibleRepeat,
          priority,
          prepared,
          particulars);
    }

    /** For a restored cluster only. Each of its writes waits for a person. */
    public Submit asPossibleRepeat() {
      return new Submit(
          key,
          runbook,
          input,
          mode,
          dryRun,
          by,
          traceParent,
          ticket,
          true,
          priority,
          handover,
          particulars);
    }

    public Submit withPriority(Priority chosen) {
      return new Submit(
          key,
          runbook,
          input,
          mode,
          dryRun,
          by,
          traceParent,
          ticket,
          possibleRepeat,
          chosen.recorded(),
          handover,
          particulars);
    }

    public Submit with(Particulars given) {
      return new Submit(
          key,
          runbook,
          input,
          mode,
          dryRun,
          by,
          traceParent,
          ticket,
          possibleRepeat,
          priority,
          handover,
          given.unlessEmpty());
    }
  }

  /**
   * Reads a workflow, once it has ended, its status is not {@code whileStatus}, more than {@code
   * afterSteps} steps are committed, or {@code waitMillis} have passed.
   *
   * @param fromStep the first step to put in the reply
   */
  record Get(WorkflowKey key, int fromStep, long waitMillis, Status whileStatus, int afterSteps)
      implements Request {
    public boolean isMetBy(Progress progress) {
      return progress.status().isEnded()
          || progress.status() != whileStatus
          || progress.committed() > afterSteps;
    }

    public Get waiting(long millis) {
      return new Get(key, fromStep, millis, whileStatus, afterSteps);
    }

    /** Reads the whole workflow now. */
    public static Get now(WorkflowKey key) {
      return new Get(key, 0, 0, Status.RUNNING, Integer.MAX_VALUE);
    }

    /**
     * Reads all the doubts that an ended workflow has left, in the form of a group that waits at
     * them. A leader of an earlier release gives the plain state, which has the first.
     */
    public static Get leftDoubts(WorkflowKey key) {
      return new Get(key, Integer.MAX_VALUE, 0, Status.IN_DOUBT, Integer.MIN_VALUE);
    }
  }

  /**
   * Starts the first reads of a workflow that may soon be submitted.
   *
   * @param labels those of a pending alert; empty if the submission will have this very key
   * @param dueInMillis how soon the submission is expected; 0 if that is not known
   */
  @Since(Formats.SECOND)
  record Prepare(
      WorkflowKey key,
      String runbook,
      Json input,
      Mode mode,
      Map<String, String> labels,
      long dueInMillis)
      implements Request {}

  /** Asks for what was prepared for an alert that now fires, and is to start this workflow. */
  @Since(Formats.SECOND)
  record ClaimPreparation(WorkflowKey key, Map<String, String> labels, String workflow)
      implements Request {}

  /** Has a worker call a read tool once, with no arguments. The call carries the key's id. */
  @Since(Formats.SECOND)
  record Look(WorkflowKey key, String tool) implements Request {
    /** A leader gives up after this long. */
    public static final long MAX_MILLIS = 15_000;
  }

  /**
   * Stops a workflow.
   *
   * @param undo true if its writes are to be undone, else null
   * @param flaw what else its body holds. That may be a mistyped wish to undo, so it is refused
   *     where there could be anything to undo.
   */
  record Cancel(
      WorkflowKey key,
      String by,
      @Since(Formats.SIXTH) @Nullable Boolean undo,
      @Since(Formats.SIXTH) @Nullable String flaw)
      implements Request {
    public Cancel(WorkflowKey key, String by, @Nullable Boolean undo) {
      this(key, by, undo, null);
    }

    public Cancel(WorkflowKey key, String by) {
      this(key, by, null);
    }
  }

  /**
   * Settles a doubt. {@code output} is null for "not applied".
   *
   * @param sendRest true if the cluster of a backup made none of the later writes, else null
   * @param index which item of an {@code at_once}
   * @param newKey true if it is to be sent again under a new idempotency key, else null. It is off,
   *     since the old key stops a second effect if the person is wrong. Ask for it if the tool
   *     repeats an error that it has stored under that key. See journal/bugs/RP9.md.
   */
  record Resolve(
      WorkflowKey key,
      String step,
      int attempt,
      @Nullable Json output,
      boolean force,
      String by,
      @Since(Formats.SECOND) @Nullable Boolean sendRest,
      @Since(Formats.FOURTH) @Nullable Integer index,
      @Since(Formats.SIXTH) @Nullable Boolean newKey)
      implements Request {
    public Resolve(
        WorkflowKey key,
        String step,
        int attempt,
        @Nullable Json output,
        boolean force,
        String by,
        @Nullable Boolean sendRest) {
      this(key, step, attempt, output, force, by, sendRest, null, null);
    }

    public Resolve(
        WorkflowKey key,
        String step,
        int attempt,
        @Nullable Json output,
        boolean force,
        String by) {
      this(key, step, attempt, output, force, by, null);
    }
  }

  /** A {@link Resolve} on its way to the workflow that holds the shared key. */
  record ResolveShared(WriteId write, Resolve resolve) implements Request {
    @Override
    public WorkflowKey key() {
      return write.workflow();
    }
  }

  /** Asks a workflow that waits for another's write whether it could use this output of that. */
  @Since(Formats.FOURTH)
  record TryOutput(WorkflowKey key, WriteId write, Json output) implements Request {}

  /**
   * Tells a sharer that a word is going straight to its key's holder, and that a {@link SendRest}
   * follows if that accepts it.
   */
  @Since(Formats.THIRD)
  record AwaitVerdict(Get then) implements Request {
    @Override
    public WorkflowKey key() {
      return then.key();
    }
  }

  /** Follows a word that the key's holder has accepted, if it covers the sharer's later writes. */
  @Since(Formats.THIRD)
  record SendRest(boolean applied, Get then) implements Request {
    @Override
    public WorkflowKey key() {
      return then.key();
    }
  }

  /**
   * Approves or refuses an approval step.
   *
   * @param groups those that its sender is in; null if there are none
   */
  record Decide(
      WorkflowKey key,
      String step,
      boolean approved,
      String comment,
      String by,
      @Since(Formats.SIXTH) @Nullable List<String> groups)
      implements Request {
    public Decide(WorkflowKey key, String step, boolean approved, String comment, String by) {
      this(key, step, approved, comment, by, null);
    }

    /** Why its sender may not decide this approval, or null if they may. */
    public @Nullable String objectionAt(Phase.Approving approval) {
      Deciders deciders = approval.deciders();
      return deciders == null ? null : deciders.objection(by, groups == null ? List.of() : groups);
    }
  }

  /** Starts a failed workflow again at its failed step, under an id made from its own. */
  record Resume(WorkflowKey key, String by) implements Request {}

  /**
   * An alert is firing. {@code key} holds its fingerprint in place of a workflow's id.
   *
   * @param maxAgeMillis for how long the notice may have been on its way. Only a leader of release
   *     0.2 reads it, and must infer nothing from it.
   * @param seenAt when the sender last saw it fire, on the sender's clock
   * @param activeAt since when its rule has held, on that clock. A restart does not change this.
   * @param delivery given once the shard has said that it defers the firing's workflow
   */
  @Since(Formats.SECOND)
  record AlertFires(
      WorkflowKey key,
      long startsAt,
      long maxAgeMillis,
      @Since(Formats.THIRD) @Nullable Long seenAt,
      @Since(Formats.FIFTH) @Nullable Long activeAt,
      @Since(Formats.FIFTH) Firing.@Nullable Delivery delivery)
      implements Request {
    public AlertFires(WorkflowKey key, long startsAt, @Nullable Long seenAt) {
      this(key, startsAt, seenAt, null, null);
    }

    public AlertFires(
        WorkflowKey key,
        long startsAt,
        @Nullable Long seenAt,
        @Nullable Long activeAt,
        Firing.@Nullable Delivery delivery) {
      this(key, startsAt, Long.MAX_VALUE / 2, seenAt, activeAt, delivery);
    }
  }

  /** An alert has stopped firing. Its times, as far as they are given, are the sender's. */
  @Since(Formats.SECOND)
  record AlertResolved(
      WorkflowKey key,
      @Since(Formats.THIRD) @Nullable Long startsAt,
      @Since(Formats.FOURTH) @Nullable Long endsAt)
      implements Request {}

  /**
   * Proposes the id of a firing's next workflow. The first proposal wins.
   *
   * @param after the workflow that the firing was seen to have had last, if any
   */
  @Since(Formats.THIRD)
  record AlertChooses(WorkflowKey key, long startsAt, @Nullable String after, String workflow)
      implements Request {}

  /** The firing that began at {@code startsAt} has this workflow. */
  @Since(Formats.SECOND)
  record AlertAnswered(WorkflowKey key, long startsAt, Firing.Response response)
      implements Request {}

  /** A {@link Resume} on its way to the new workflow's shard. */
  record Inherit(
      Submit submit,
      Submission from,
      Program program,
      List<StepRecord> steps,
      List<StepRecord> items,
      @Since(Formats.SIXTH) @Nullable List<KeptSignal> signals)
      implements Request {
    public Inherit(
        Submit submit,
        Submission from,
        Program program,
        List<StepRecord> steps,
        List<StepRecord> items) {
      this(submit, from, program, steps, items, null);
    }

    @Override
    public WorkflowKey key() {
      return submit.key();
    }
  }

  /** Asks who holds a lock. {@code key} has the lock's key in place of a workflow's id. */
  @Since(Formats.SIXTH)
  record ReadLock(WorkflowKey key) implements Request {}

  /**
   * Gives a signal step its output.
   *
   * @param digest is the same for equal JSON values
   */
  @Since(Formats.SIXTH)
  record Signal(WorkflowKey key, String step, Json body, String digest, @Nullable Passed passed)
      implements Request {
    /**
     * The workflow that has passed it on, in case that was resumed.
     *
     * @param refusal its own answer, which stands if it was not; null if it has this very signal
     */
    @Since(Formats.SIXTH)
    public record Passed(String from, long startedAt, Reply.@Nullable Refused refusal) {
      public Reply otherwise() {
        return refusal != null ? refusal : new Reply.Signalled();
      }
    }

    public Signal passedTo(String resume, Passed by) {
      return new Signal(new WorkflowKey(key.namespace(), resume), step, body, digest, by);
    }
  }
}
