package dev.forkline.core.shard.requests;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.alerts.Firings;
import dev.forkline.core.shard.keys.OlderKeys;
import dev.forkline.core.shard.prepare.Lookup;
import dev.forkline.core.shard.prepare.Preparation;
import dev.forkline.core.shard.prepare.Preparations;
import dev.forkline.core.shard.progress.ConfirmedValues;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.shard.term.TenantScheduler;
import dev.forkline.core.shard.turns.KeyClaim;
import dev.forkline.core.shard.workflow.ParkedRun;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.RunParts;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.PersonNames;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.model.Runbook;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges what clients ask for. A request that is not refused is answered with the state. */
public final class ClientRequests {
  private final RunParts parts;

  /** Checking a larger input is dear, so it waits for its namespace's turn. */
  private static final int LARGE_INPUT_BYTES = 16 << 10;

  private final Context context;
  private final Runs runs;
  private final Writes writes;
  private final Watchers watchers;
  private final Preparations preparations;
  private final Firings firings;

  public ClientRequests(RunParts parts, Runs runs, Watchers watchers, Preparations preparations) {
    this.parts = parts;
    this.runs = runs;
    this.preparations = preparations;
    context = parts.context();
    writes = parts.writes();
    this.watchers = watchers;
    firings = new Firings(context);
  }

  public void handle(long id, Request request) {
    invariant(context.seat.owns(request.key()), "a leader is asked only about its own ids", id);
    if (request instanceof Request.Submit submit && submit.input().size() > LARGE_INPUT_BYTES) {
      TenantScheduler.Claimant claimant = parts.scheduler().visit(request.key().namespace());
      claimant.offer(
          () -> {
            judge(id, request);
            claimant.depart();
          });
    } else {
      judge(id, request);
    }
  }

  private void judge(long id, Request request) {
    WorkflowKey key = request.key();
    Run live = runs.get(key);
    if (live != null && live.progress().status() == Status.IN_DOUBT) {
      runs.caughtUp(key); // Only its turn knows all that a person needs to resolve it.
    }
    if (request instanceof Request.Get get) {
      watchers.watch(id, get);
      return;
    }
    if (request instanceof Request.Look look) {
      Lookup.start(parts.reads(), look, reply -> context.emit(new Effect.Answer(id, reply)));
      return;
    }
    if (request instanceof Request.Resolve
        || request instanceof Request.ResolveShared
        || request instanceof Request.TryOutput) {
      new Resolving(parts, runs, request, other -> answer(id, key, other, false)).judge();
      return;
    }
    Progress before = runs.progress(key);
    Reply other = act(request, before);
    boolean submits = request instanceof Request.Submit || request instanceof Request.Inherit;
    Run run = other == null && submits ? runs.get(key) : null;
    if (run != null && run.progress().awaitsPlace()) {
      watchers.answerOncePlaced(id, key, before == null);
    } else {
      answer(id, key, other, before == null);
    }
  }

  private void answer(long id, WorkflowKey key, @Nullable Reply other, boolean created) {
    if (other == null) {
      watchers.answer(id, key, 0, created);
    } else if (other instanceof Reply.Prepared) {
      context.emit(new Effect.Answer(id, other)); // It promises nothing.
    } else if (other instanceof Reply.Refused refused
        && refused.cause() == Reply.Cause.OVERLOADED) {
      // A later leader may have accepted the id. The round waits for no namespace's backlog.
      context.pendingFacts.then(
          PendingFacts.SHARD, () -> context.emit(new Effect.Answer(id, other)));
    } else {
      watchers.answer(id, key, () -> other);
    }
  }

  private @Nullable Reply act(Request request, @Nullable Progress progress) {
    Run run = runs.get(request.key());
    return switch (request) {
      case Request.Submit submit -> submit(submit, null, progress);
      case Request.Inherit inherit -> submit(inherit.submit(), inherit, progress);
      case Request.AlertFires notice -> firings.on(notice);
      case Request.AlertResolved notice -> firings.on(notice);
      case Request.AlertChooses proposal -> firings.on(proposal);
      case Request.AlertAnswered news -> firings.on(news);
      case Request.Prepare prepare -> preparations.on(prepare, progress != null);
      case Request.ClaimPreparation claim -> preparations.on(claim);
      case Request.Signal signal -> new Signalling(context, runs).judge(signal, progress);
      case Request _ when progress == null -> Watchers.notFound(request.key());
      case Request.Get _,
          Request.Look _,
          Request.ReadLock _,
          Request.Resolve _,
          Request.ResolveShared _,
          Request.TryOutput _ ->
          null;
      case Request.Cancel cancel ->
          new Cancelling(context, runs, writes).judge(cancel, requireNonNull(progress));
      case Request.Decide decide -> decide(decide, run);
      case Request.AwaitVerdict notice -> awaitVerdict(notice);
      case Request.SendRest word -> sendRest(word);
      case Request.Resume resume -> Resumption.of(resume, parts, watchers);
    };
  }

  private @Nullable Reply decide(Request.Decide word, @Nullable Run run) {
    if (run == null || !run.take(word)) {
      String objection =
          run != null
                  && run.progress().phase() instanceof Phase.Approving approval
                  && approval.step().equals(word.step())
              ? word.objectionAt(approval)
              : null;
      return objection == null
          ? undecided(word)
          : new Reply.Refused(Reply.Cause.FORBIDDEN, objection);
    }
    Acts.log(context, word.by(), word.approved() ? Act.Kind.APPROVE : Act.Kind.REFUSE, word.key());
    return null;
  }

  private Reply undecided(Request.Decide decide) {
    ParkedRun parked = runs.parked(decide.key());
    return conflict(
        parked != null
            ? "Its workflow cannot go on: " + parked.why().reason() + "."
            : "Step \"" + decide.step() + "\" is not waiting for an approval.");
  }

  private @Nullable Reply submit(
      Request.Submit submit, Request.@Nullable Inherit inherit, @Nullable Progress existing) {
    WorkflowKey key = submit.key();
    String request = digest(submit, inherit);
    if (existing != null) {
      return existing.request().equals(request)
          ? null
          : conflict("The id \"" + key.id() + "\" is taken by a different request.");
    }
    WorkflowSpec spec;
    try {
      spec = inherit == null ? WorkflowSpec.of(context, submit) : WorkflowSpec.of(context, inherit);
    } catch (WorkflowSpec.RefusedException refused) {
      return refused.reply;
    }
    Program program = spec.program();
    if (inherit != null && OlderKeys.isTooLateFor(context, inherit)) {
      return conflict(
          "It began under release 0.1, whose shared keys later workflows no longer look for. Start a new workflow.");
    }

    Priority priority = Priority.of(submit.priority());
    String refusal =
        context
            .node
            .gate()
            .refusal(key.namespace(), program.tools().keySet(), priority, context.now());
    if (refusal == null) {
      refusal = context.node.admission().refusal(key.namespace(), priority);
    }
    if (refusal != null) {
      return new Reply.Refused(Reply.Cause.OVERLOADED, refusal);
    }
    Preparation prepared = preparations.adopt(submit, program, inherit != null);
    var submission =
        new Submission(
                key,
                prepared == null ? context.nextName() : prepared.submission().nonce(),
                submit.runbook(),
                program.digest(),
                submit.input(),
                submit.mode(),
                submit.dryRun(),
                context.now(),
                submit.by(),
                submit.traceParent(),
                inherit == null ? null : inherit.from().key().id(),
                submit.ticket(),
                submit.priority(),
                prepared == null ? null : prepared.submission().startedAt(),
                inherit == null ? null : ConfirmedValues.originOf(inherit.from()),
                inherit == null ? SubmissionCheck.rulesFor(context, key, program) : spec.rules(),
                spec.labels(),
                spec.version())
            .completedFor(
                Runbook.of(program.runbook()),
                context.node.publicUrl(),
                inherit == null ? null : inherit.from());
    boolean cleared = submit.possibleRepeat() == null;
    String lock = submit.dryRun() ? null : SubmissionCheck.lockOf(program, submit.input());
    if (inherit == null) {
      runs.start(
          submission.ledBy(
              prepared == null
                  ? context.node.clockLeadMillis().getAsLong()
                  : prepared.submission().leadMillis()),
          program,
          request,
          List.of(),
          List.of(),
          cleared,
          lock,
          prepared == null ? null : prepared.release());
      if (PersonNames.includes(submit.by())) {
        Acts.log(context, submit.by(), Act.Kind.START, key);
      }
    } else {
      runs.start(
          submission, program, request, inherit.steps(), inherit.items(), cleared, lock, null);
      if (inherit.signals() != null) {
        inherit.signals().forEach(requireNonNull(runs.progressLog(key))::addSignal);
      }
      Acts.log(context, submit.by(), Act.Kind.RESUME, inherit.from().key());
    }
    return null;
  }

  /** What a repeat must have too. It is stored, so a part that is not given adds nothing. */
  private static String digest(Request.Submit submit, Request.@Nullable Inherit inherit) {
    String request =
        Digests.of(
            submit.runbook(),
            Digests.ofValue(submit.input()),
            submit.mode().name(),
            Boolean.toString(submit.dryRun()),
            inherit == null ? "" : inherit.from().nonce());
    if (submit.priority() != null) {
      request = Digests.of(request, submit.priority().name());
    }
    Particulars given = submit.particulars();
    if (given == null) {
      return request;
    }
    var parts = new ArrayList<>(List.of(request, String.valueOf(given.version())));
    new TreeMap<>(given.labels()).forEach((name, value) -> parts.add(name + "=" + value));
    return Digests.of(parts.toArray(String[]::new));
  }

  private Reply awaitVerdict(Request.AwaitVerdict notice) {
    Run run = runs.caughtUp(notice.key());
    KeyClaim claim = run == null ? null : run.claim();
    if (claim != null) {
      claim.awaitVerdict();
    }
    return new Reply.Elsewhere(notice.then(), null);
  }

  private Reply sendRest(Request.SendRest word) {
    Run run = runs.caughtUp(word.key());
    KeyClaim claim = run == null ? null : run.claim();
    ProgressLog progressLog = runs.progressLog(word.key());
    if (claim != null) {
      claim.clearOnceSettled(word.applied());
    } else if (progressLog != null && !progressLog.progress().status().isEnded()) {
      progressLog.clear();
    }
    return new Reply.Elsewhere(word.then(), null);
  }

  static Reply conflict(String message) {
    return new Reply.Refused(Reply.Cause.CONFLICT, message);
  }
}
