package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Progress.CarriedDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Judges what clients ask for. A request that is not refused is answered with the state. */
final class Requests {
  /** How long a sharer's answer waits for a resolution to reach it from the key's holder. */
  private static final long SHARED_RESOLVE_WAIT_MILLIS = 3000;

  private final Services services;

  /** Checking a larger input is dear, so it waits for its namespace's turn. */
  private static final int LARGE_INPUT_BYTES = 16 << 10;

  private final Context context;
  private final Runs runs;
  private final Writes writes;
  private final Watchers watchers;
  private final Preparations preparations;
  private final Firings firings;

  Requests(Services services, Runs runs, Preparations preparations) {
    this.services = services;
    this.runs = runs;
    this.preparations = preparations;
    context = services.context();
    writes = services.writes();
    watchers = services.watchers();
    firings = new Firings(context);
  }

  void handle(long id, Request request) {
    if (request instanceof Request.Submit submit && submit.input().size() > LARGE_INPUT_BYTES) {
      Agenda.Claimant claimant = context.agenda.visit(request.key().namespace());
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
    if (request instanceof Request.Get get) {
      watchers.watch(id, get);
      return;
    }
    if (request instanceof Request.Look look) {
      Lookup.start(services, look, reply -> context.emit(new Effect.Answer(id, reply)));
      return;
    }
    if (request instanceof Request.Resolve || request instanceof Request.ResolveShared) {
      runs.caughtUp(key);
    }
    Progress before = runs.progress(key);
    Reply other = act(request, before);
    if (other == null) {
      watchers.answer(id, key, 0, before == null);
    } else if (other instanceof Reply.Prepared) {
      context.emit(new Effect.Answer(id, other)); // It promises nothing.
    } else if (other instanceof Reply.Refused refused
        && refused.cause() == Reply.Cause.OVERLOADED) {
      // A later leader may have accepted the id. The round waits for no namespace's backlog.
      context.journal.then(Journal.SHARD, () -> context.emit(new Effect.Answer(id, other)));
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
      case Request.ResolveShared(var write, var resolve) ->
          settled(settle(writes.get(write), resolve), progress);
      case Request.Resolve resolve when progress == null && !writes.of(resolve.key()).isEmpty() ->
          settled(resolveCarriedOn(resolve), null);
      case Request _ when progress == null -> Watchers.notFound(request.key());
      case Request.Get _, Request.Look _ -> null;
      case Request.Cancel cancel -> {
        if (run != null) {
          run.stop(cancel.by());
        }
        ParkedRun parked = runs.parked(cancel.key());
        if (parked != null) {
          parked.cancel(cancel.by());
        }
        // Even an ended workflow can have these, and the person wants nothing more sent.
        writes.unclearedNotices(cancel.key()).forEach(notice -> notice.halt(true));
        yield null;
      }
      case Request.Decide decide -> run != null && run.decide(decide) ? null : undecided(decide);
      case Request.Resolve resolve -> resolve(resolve, requireNonNull(progress));
      case Request.AwaitVerdict notice -> awaitVerdict(notice);
      case Request.SendRest word -> sendRest(word);
      case Request.Resume resume -> Resumption.of(resume, services);
    };
  }

  /** A doubt can outlive its workflow's id, and then no state is left to answer with. */
  private static @Nullable Reply settled(@Nullable Reply refusal, @Nullable Progress progress) {
    return refusal == null && progress == null ? new Reply.Expired(Status.IN_DOUBT) : refusal;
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
    if (existing != null) {
      return existing.request().equals(request)
          ? null
          : conflict("The id \"" + key.id() + "\" is taken by a different request.");
    }
    Program program =
        inherit != null
            ? inherit.program()
            : context.node.catalog().program(key.namespace(), submit.runbook());
    Integer rules = inherit == null ? context.newestRules() : inherit.from().rules();
    Reply unfit = Vetting.refusal(context, key, submit.runbook(), program, submit.input(), rules);
    if (program == null || unfit != null) {
      return unfit;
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
            inherit == null ? null : Resumption.origin(context, inherit.from()),
            rules);
    boolean cleared = submit.possibleRepeat() == null;
    if (inherit == null) {
      runs.start(
          submission,
          program,
          request,
          List.of(),
          List.of(),
          cleared,
          prepared == null ? null : prepared.release());
    } else {
      runs.start(submission, program, request, inherit.steps(), inherit.items(), cleared, null);
    }
    return null;
  }

  private @Nullable Reply resolve(Request.Resolve resolve, Progress progress) {
    if (!(progress.phase() instanceof Phase.Doubting(String step, Doubt shown)
        && step.equals(resolve.step()))) {
      Reply elsewhere = resolveAsSharer(resolve, progress);
      return elsewhere != null ? elsewhere : resolveCarriedOn(resolve);
    }
    if (shown.attempt() != resolve.attempt()) {
      return wrongAttempt(shown.attempt(), resolve);
    }
    WorkflowKey key = resolve.key();
    Doubt doubt = requireNonNull(progress.doubt());
    if (doubt.write().workflow().equals(key)) {
      Reply refusal = settle(writes.get(doubt.write()), about(doubt.attempt(), resolve));
      if (refusal == null && resolve.sendRest() != null) {
        requireNonNull(runs.logbook(key)).clear();
      }
      return refusal;
    }
    Run run = runs.get(key);
    KeyClaim claim = run == null ? null : run.claim();
    boolean rest = resolve.sendRest() != null && context.hasFormat(Formats.THIRD);
    if (claim != null && rest && !lacksForce(doubt, resolve)) {
      claim.awaitVerdict();
    }
    var state =
        new Request.Get(key, 0, SHARED_RESOLVE_WAIT_MILLIS, Status.IN_DOUBT, progress.committed());
    return new Reply.Elsewhere(
        new Request.ResolveShared(doubt.write(), about(doubt.attempt(), resolve)),
        rest ? new Request.SendRest(resolve.output() != null, state) : state);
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
    Logbook logbook = runs.logbook(word.key());
    if (claim != null) {
      claim.clearOnceSettled(word.applied());
    } else if (logbook != null && !logbook.progress().status().isEnded()) {
      logbook.clear();
    }
    return new Reply.Elsewhere(word.then(), null);
  }

  /** Null unless the step carried on past that doubt, and the write was another workflow's. */
  private static @Nullable Reply resolveAsSharer(Request.Resolve word, Progress progress) {
    for (var carried : requireNonNullElse(progress.carriedDoubts(), List.<CarriedDoubt>of())) {
      if (carried.step().equals(word.step())
          && carried.number() == word.attempt()
          && !carried.write().workflow().equals(word.key())) {
        return new Reply.Elsewhere(
            new Request.ResolveShared(carried.write(), about(carried.attempt(), word)),
            Request.Get.now(word.key()));
      }
    }
    return null;
  }

  /**
   * A step that carried on still holds its shared keys, for which others may be waiting. A notice
   * has no step.
   */
  private @Nullable Reply resolveCarriedOn(Request.Resolve resolve) {
    Reply refusal = notInDoubt(resolve);
    for (Delivery write : writes.of(resolve.key())) {
      Doubt doubt = write.doubt();
      if (doubt != null && doubt.write().step().equals(resolve.step())) {
        if (doubt.attemptOnceCarriedOn() == resolve.attempt()) {
          return settle(write, about(doubt.attempt(), resolve));
        }
        refusal = wrongAttempt(doubt.attemptOnceCarriedOn(), resolve);
      }
    }
    return refusal;
  }

  /** The same word, with the attempt as the write itself counts it. */
  private static Request.Resolve about(int attempt, Request.Resolve word) {
    return new Request.Resolve(
        word.key(), word.step(), attempt, word.output(), word.force(), word.by());
  }

  private static @Nullable Reply settle(@Nullable Delivery write, Request.Resolve resolve) {
    Doubt doubt = write == null ? null : write.doubt();
    if (write == null || doubt == null) {
      return notInDoubt(resolve);
    }
    if (doubt.attempt() != resolve.attempt()) {
      return wrongAttempt(doubt.attempt(), resolve);
    }
    if (lacksForce(doubt, resolve)) {
      return conflict(
          "Its worker might still send this write. Stop that worker, or resolve with force.");
    }
    write.resolve(resolve);
    return null;
  }

  private static boolean lacksForce(Doubt doubt, Request.Resolve word) {
    return word.output() == null && !doubt.senderStopped() && !word.force();
  }

  private static Reply notInDoubt(Request.Resolve resolve) {
    return conflict("Step \"" + resolve.step() + "\" is not in doubt.");
  }

  private static Reply wrongAttempt(int inDoubt, Request.Resolve resolve) {
    return conflict("Attempt " + inDoubt + " is in doubt, not " + resolve.attempt() + ".");
  }

  static Reply conflict(String message) {
    return new Reply.Refused(Reply.Cause.CONFLICT, message);
  }
}
