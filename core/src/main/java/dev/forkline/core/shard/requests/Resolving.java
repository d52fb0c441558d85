package dev.forkline.core.shard.requests;

import static dev.forkline.core.shard.requests.ClientRequests.conflict;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.SubmissionCheck;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.shard.turns.KeyClaim;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.RunParts;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.Postscripts;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Progress.CarriedDoubt;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.HeapTooSmall;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.resolve.OutputCheck;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One person's word on a doubt, on its way to the write that it is about. */
final class Resolving {
  /** How long a sharer's answer waits for a resolution to reach it from the key's holder. */
  private static final long SHARED_RESOLVE_WAIT_MILLIS = 3000;

  /** Never sent. The word is judged afresh once another thread has checked its output. */
  private static final Reply CHECKING = conflict("Its output is being checked.");

  private static final Reply LOCK_UNCONFIRMED =
      conflict(
          "Since the loss, another workflow may hold its lock. Wait until every shard has a leader, and resolve that one's doubts first.");

  private record Finding(@Nullable String flaw) {}

  private final Context context;
  private final Writes writes;
  private final Runs runs;
  private final Request request;
  private final Consumer<@Nullable Reply> answer;
  private final OffThreadEvals offThreadEvals;

  /** {@code answer} gets null for the workflow's state. */
  Resolving(RunParts parts, Runs runs, Request request, Consumer<@Nullable Reply> answer) {
    this.runs = runs;
    this.request = request;
    this.answer = answer;
    context = parts.context();
    writes = parts.writes();
    offThreadEvals = parts.offThreadEvals(request.key().namespace(), this::judge);
  }

  void judge() {
    runs.caughtUp(request.key());
    Progress progress = runs.progress(request.key());
    Reply reply =
        switch (request) {
          case Request.Resolve word -> resolve(word, progress);
          case Request.ResolveShared(var write, var word) -> settle(writes.get(write), word);
          case Request.TryOutput trial -> tryOutput(trial, progress);
          default -> throw new IllegalArgumentException("no word on a doubt");
        };
    if (!CHECKING.equals(reply)) {
      // A doubt can outlive its workflow's id, and then no state is left to answer with.
      answer.accept(reply == null && progress == null ? new Reply.Expired(Status.IN_DOUBT) : reply);
    }
  }

  private @Nullable Reply resolve(Request.Resolve word, @Nullable Progress progress) {
    WorkflowKey key = word.key();
    if (progress == null) {
      return writes.of(key).isEmpty() ? Watchers.notFound(key) : resolveCarriedOn(word);
    }
    GroupMember member =
        progress.openMembers().stream()
            .filter(it -> it.step().equals(word.step()))
            .findFirst()
            .orElse(null);
    if (member != null && member.index() != null && word.index() == null) {
      return SubmissionCheck.invalid(
          "Step \"%s\" has at_once, so give the \"index\" of the item.".formatted(word.step()));
    }
    if (word.index() != null
        && progress.doubts().stream()
            .anyMatch(it -> it.index() == null && it.isAt(word.step(), null))) {
      return SubmissionCheck.invalid(
          "Step \"%s\" has no at_once, so leave out \"index\".".formatted(word.step()));
    }
    ShownDoubt shown =
        progress.doubts().stream()
            .filter(it -> it.isAt(word.step(), word.index()))
            .findFirst()
            .orElse(null);
    if (shown == null) {
      Reply elsewhere = passOnCarriedDoubt(word, progress);
      return elsewhere != null ? elsewhere : resolveCarriedOn(word);
    }
    if (shown.doubt().attempt() != word.attempt()) {
      return wrongAttempt(shown.doubt().attempt(), word);
    }
    if (word.sendRest() != null && runs.bids.mayHaveLostItsLock(key)) {
      return LOCK_UNCONFIRMED;
    }
    Doubt doubt = shown.ofWrite();
    if (!doubt.write().workflow().equals(key)) {
      return passOn(word, doubt, progress);
    }
    Reply refusal = settle(writes.get(doubt.write()), about(doubt.attempt(), word));
    if (refusal == null && word.sendRest() != null) {
      requireNonNull(runs.progressLog(key)).clear();
    }
    return refusal;
  }

  /** It changes nothing. */
  private Reply tryOutput(Request.TryOutput trial, @Nullable Progress progress) {
    Reply refusal =
        progress != null
                && progress.doubts().stream()
                    .anyMatch(it -> it.doubt().write().equals(trial.write()))
            ? checkOutput(
                trial.output(),
                () -> OutputReaders.waiting(context, runs, trial.key(), trial.write()))
            : null;
    return refusal != null ? refusal : new Reply.Usable();
  }

  /** To the workflow that holds the key for which this one waits. */
  private Reply passOn(Request.Resolve word, Doubt doubt, Progress progress) {
    WorkflowKey key = word.key();
    Reply refusal =
        checkOutput(word, () -> OutputReaders.waiting(context, runs, key, doubt.write()));
    if (refusal != null) {
      return refusal;
    }
    Run run = runs.get(key);
    KeyClaim claim = run == null ? null : run.claim();
    boolean rest = word.sendRest() != null;
    if (claim != null && rest && !mustAwaitSender(doubt, word)) {
      claim.awaitVerdict();
    }
    var state =
        new Request.Get(key, 0, SHARED_RESOLVE_WAIT_MILLIS, Status.IN_DOUBT, progress.committed());
    return new Reply.Elsewhere(
        new Request.ResolveShared(doubt.write(), about(doubt.attempt(), word)),
        rest ? new Request.SendRest(word.output() != null, state) : state);
  }

  /** Null unless the step carried on past that doubt, and the write was another workflow's. */
  private static @Nullable Reply passOnCarriedDoubt(Request.Resolve word, Progress progress) {
    for (var carried : requireNonNullElse(progress.carriedDoubts(), List.<CarriedDoubt>of())) {
      if (names(word, carried.step(), carried.item())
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
  private @Nullable Reply resolveCarriedOn(Request.Resolve word) {
    Reply refusal = notInDoubt(word);
    for (WriteDriver write : writes.of(word.key())) {
      WriteId id = write.order().id();
      if (write.state().stage() instanceof Write.Stage.Checking
          && names(word, id.step(), id.item())) {
        refusal =
            conflict(
                "Step \"%s\" is not in doubt yet: %s is still looking for its write."
                    .formatted(word.step(), write.checkName()));
      }
      Doubt doubt = write.doubt();
      if (doubt != null && names(word, doubt.write().step(), doubt.write().item())) {
        if (doubt.attemptOnceCarriedOn() == word.attempt()) {
          return settle(write, about(doubt.attempt(), word));
        }
        refusal = wrongAttempt(doubt.attemptOnceCarriedOn(), word);
      }
    }
    return refusal;
  }

  private static boolean names(Request.Resolve word, String step, int item) {
    return word.step().equals(step) && (word.index() == null || word.index() == item);
  }

  /** The same word, with the attempt as the write itself counts it. */
  private static Request.Resolve about(int attempt, Request.Resolve word) {
    return new Request.Resolve(
        word.key(),
        word.step(),
        attempt,
        word.output(),
        word.force(),
        word.by(),
        null,
        null,
        word.newKey());
  }

  private @Nullable Reply settle(@Nullable WriteDriver write, Request.Resolve word) {
    Doubt doubt = write == null ? null : write.doubt();
    if (write == null || doubt == null) {
      return notInDoubt(word);
    }
    if (doubt.attempt() != word.attempt()) {
      return wrongAttempt(doubt.attempt(), word);
    }
    if (word.output() == null
        && !write.state().detached()
        && runs.bids.mayHaveLostItsLock(doubt.write().workflow())) {
      return LOCK_UNCONFIRMED;
    }
    if (mustAwaitSender(doubt, word)) {
      return conflict(
          "Its worker might still send this write. Stop that worker, or resolve with force%s."
              .formatted(word.newKey() == null ? "" : " and no new key"));
    }
    Reply refusal = checkOutput(word, () -> OutputReaders.of(context, runs, write));
    if (refusal == null) {
      write.resolve(word);
      Acts.log(context, word.by(), Act.Kind.RESOLVE, word.key());
      WriteId id = write.order().id();
      if (write.state().detached() && !id.isNotice()) {
        Resolution said = requireNonNull(write.state().resolved());
        Postscripts.add(context, id, new Postscript.LateWord(id.step(), id.item(), said));
      }
    }
    return refusal;
  }

  /** Null if the word may stand. */
  private @Nullable Reply checkOutput(Request.Resolve word, Supplier<OutputReaders> readers) {
    return word.output() == null || word.force() ? null : checkOutput(word.output(), readers);
  }

  private @Nullable Reply checkOutput(Json output, Supplier<OutputReaders> readers) {
    return context
        .node
        .quarantine()
        .surviving(
            request.key(),
            () -> refusalFor(find(readers.get(), output)),
            cause ->
                Optional.of(
                    conflict(
                        "A bug (%s) keeps the output from being checked. Resolve with force."
                            .formatted(cause))))
        .orElse(null);
  }

  private static Optional<Reply> refusalFor(@Nullable Finding finding) {
    return finding == null
        ? Optional.of(CHECKING)
        : Optional.ofNullable(finding.flaw())
            .map(OutputCheck::refusal)
            .map(SubmissionCheck::invalid);
  }

  private @Nullable Finding find(OutputReaders readers, Json output) {
    return offThreadEvals.get(
        0,
        output,
        Finding.class,
        () -> {
          try {
            WorkRation.spendHere(output.size());
            return new Finding(readers.flawOf(output).orElse(null));
          } catch (ExpressionException e) {
            return new Finding(e.getMessage()); // The ration has run out, so this is thrown away.
          } catch (HeapTooSmall e) {
            return new Finding("cannot be checked within this coordinator's heap");
          }
        });
  }

  /** No tool could tell a late attempt under the old key from one under a new key. */
  private static boolean mustAwaitSender(Doubt doubt, Request.Resolve word) {
    return word.output() == null
        && !doubt.senderStopped()
        && (!word.force() || word.newKey() != null);
  }

  private static Reply notInDoubt(Request.Resolve word) {
    return conflict("Step \"" + word.step() + "\" is not in doubt.");
  }

  private static Reply wrongAttempt(int inDoubt, Request.Resolve word) {
    return conflict("Attempt " + inDoubt + " is in doubt, not " + word.attempt() + ".");
  }
}
