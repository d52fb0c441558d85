package dev.forkline.core.shard.settling;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ascii;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.prepare.EarlyReader;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.shard.reads.ReadParts;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.shard.requests.OutputReaders;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Digests;
import dev.forkline.core.shard.turns.LogRoom;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.state.KeyId;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a read tool for one write, again and again, until it is found or the time is over. It runs
 * as the only step of a serial runbook, so its calls keep to every limit and are never guessed or
 * shared. Its time is not logged: a new leader gives it the whole again.
 *
 * <p>Each round asks for the bare key and then, if {@link Settle#asksQuotedToo}, for the quoted
 * one.
 *
 * <p>Whatever is large needs room: the write's arguments while they are read, a question for as
 * long as it is asked, and an output until it is committed. Its time stands still while it waits.
 */
final class WriteSearch extends EarlyReader {
  /** From one call's start to the next. Its way to the tool must fit in the second too. */
  private static final long EVERY_MILLIS = 950;

  private static final int MAX_SETBACK_CHARS = 500;
  private static final Json NO_INPUT = Json.parse("{}");

  private record Questions(Evaluated bare, @Nullable Json quoted) {}

  private final Runs runs;
  private final SharerTrials trials;
  private final WriteDriver write;
  private final WriteId id;
  private final Settle settle;
  private final LogRoom room;
  private @Nullable Json question;

  /** The same for the quoted key, if that is asked too. */
  private @Nullable Json quotedQuestion;

  private boolean isQuotedNext;
  private long roundAt;
  private @Nullable Json reply;

  /** The call that gave {@link #reply}, in whose room that stays until it has been judged. */
  private @Nullable ReadCall answered;

  private long awaitsRoomSince = Alarms.NEVER;
  private long sentAt;
  private long nextAt;
  private long endsAt;
  private boolean judging;
  private String setback = "no call of it was answered";

  private WriteSearch(
      ReadParts parts,
      Runs runs,
      SharerTrials trials,
      WriteDriver write,
      Submission own,
      Program program) {
    super(parts, own, program);
    this.runs = runs;
    this.trials = trials;
    this.write = write;
    id = write.order().id();
    settle = requireNonNull(Tool.of(write.order().tool()).settle());
    room = new LogRoom(context, parts.portions(), own, this::wake);
    endsAt = context.now() + settle.forMillis();
  }

  /** The nonce of its calls, which is the same under every leader. */
  static String nameFor(WriteId write) {
    return Digests.of(
        write.workflow().toString(), write.nonce(), write.step(), Integer.toString(write.item()));
  }

  static WriteSearch start(ReadParts parts, Runs runs, SharerTrials trials, WriteDriver write) {
    Write.Order order = write.order();
    Tool check = Tool.of(requireNonNull(order.check()));
    var runbook =
        JsonNodeFactory.instance.objectNode().put("kind", "runbook").put("name", order.runbook());
    runbook.putArray("steps").addObject().put("id", "check").put("tool", check.name());
    var program = Program.of(Json.of(runbook), Map.of(check.name(), check.source()));
    var own =
        new Submission(
            order.id().workflow(),
            nameFor(order.id()),
            order.runbook(),
            program.digest(),
            NO_INPUT,
            Mode.SERIAL,
            false,
            order.workflowStartedAt(),
            "",
            order.traceParent(),
            null,
            0,
            order.priority(),
            null,
            null,
            order.rules(),
            null,
            null);
    var search = new WriteSearch(parts, runs, trials, write, own, program);
    search.wake();
    return search;
  }

  WorkflowReads reads() {
    return reads;
  }

  @Override
  public String nameOf(Step step) {
    return id.step();
  }

  @Override
  protected void advance() {
    if (room.isAwaited()) {
      return;
    }
    endsAt += Math.max(0, context.now() - awaitsRoomSince);
    awaitsRoomSince = Alarms.NEVER;
    if (question == null && !workOutQuestions()) {
      return;
    }
    if (reply == null && answered != null) {
      reads.retire(_ -> true, List.of(answered));
      answered = null;
    }
    if (isClusterToBlame()) {
      endsAt = context.now() + EVERY_MILLIS + settle.forMillis();
    }
    if (question != null && reply == null && context.now() >= nextAt) {
      ask(
          prefix.version(
              prefix.next(), isQuotedNext ? requireNonNull(quotedQuestion) : question, 0));
    }
    if (reply != null) {
      judgeSoon();
    } else if (context.now() < endsAt) {
      wakeAt(Math.min(nextAt > context.now() ? nextAt : context.now() + EVERY_MILLIS, endsAt));
    } else {
      giveUp();
    }
  }

  /** Returns false while another thread does that, or there is no room. */
  private boolean workOutQuestions() {
    boolean both = settle.asksQuotedToo(Tool.of(write.order().tool()), prefix.tool(prefix.next()));
    Questions asked =
        evaluate(
            settle,
            Questions.class,
            sought ->
                () ->
                    new Questions(
                        settle.question(sought),
                        both ? settle.question(sought.quoted()).value() : null));
    if (asked == null || !hasRoomFor(asked.bare().value())) {
      return false;
    }
    question = asked.bare().value();
    keepRoomOnlyForQuestions();
    quotedQuestion = asked.quoted();
    setback = requireNonNullElse(asked.bare().error(), setback);
    return true;
  }

  private boolean hasRoomFor(@Nullable Json value) {
    boolean admitted = room.admits(value);
    if (!admitted) {
      awaitsRoomSince = Math.min(awaitsRoomSince, context.now());
    }
    return admitted;
  }

  private void keepRoomOnlyForQuestions() {
    if (!room.isLarge(question)) {
      room.giveBack();
    }
  }

  private void ask(Version current) {
    // A call under a definition that has since been replaced still counts as the one at a time.
    reads.retire(
        call -> !call.version().equals(current) && call.open() == 0 && call.output() == null,
        List.of());
    if (reads.count() == 0 && context.now() >= endsAt) {
      return;
    }
    ReadCall call =
        reads.count() > 0 ? reads.calls().iterator().next() : reads.call(prefix.next(), current);
    if (call.retrying() == null) {
      call.takeTurn(Long.MIN_VALUE, Alarms.NEVER);
    }
    if (call.open() > 0 && call.output() == null) {
      sentAt = call.sentAt();
      return;
    }
    Reply.Retrying failed = call.retrying();
    String error = failed != null ? failed.reason() : call.error();
    if (error != null || call.output() != null) {
      // The next call is a new one, so that no backoff grows. A Retry-After still holds it.
      reply = call.output();
      boolean wasQuoted = call.version().args().equals(quotedQuestion);
      // What the tool makes of a key that it may never have seen explains nothing.
      setback = error != null && !wasQuoted ? error : setback;
      roundAt = wasQuoted ? roundAt : call.tries() > 0 ? sentAt : context.now();
      isQuotedNext = quotedQuestion != null && !wasQuoted && failed == null;
      nextAt = Math.max(context.now() + 1, isQuotedNext ? 0 : roundAt + EVERY_MILLIS);
      if (reply == null) {
        reads.retire(_ -> true, List.of(call));
      } else {
        answered = call;
      }
    }
  }

  /** Whether the cluster itself has nobody to make a call. A pool's absence is its tool's own. */
  private boolean isClusterToBlame() {
    Tool check = prefix.tool(prefix.next());
    var workers = context.node.workers().groupFor(id.workflow().namespace(), check);
    return workers.isCutOff()
        || (check.pool() == null && !workers.hasTaker())
        || !context.node.catalog().isCurrent();
  }

  /** Apart from its reads' work, which must log nothing. */
  private void judgeSoon() {
    if (!judging) {
      judging = true;
      context.soon(this::judge);
    }
  }

  private void judge() {
    judging = false;
    Json found = reply;
    if (isOver() || found == null) {
      return;
    }
    runs.caughtUp(id.workflow());
    Evaluated verdict =
        context
            .node
            .quarantine()
            .surviving(
                id.workflow(),
                () ->
                    Optional.ofNullable(
                        evaluate(found, Evaluated.class, sought -> trial(sought, found))),
                bug -> Optional.of(Evaluated.failed(bug)))
            .orElse(null);
    if (verdict == null || !hasRoomFor(verdict.value())) {
      return;
    }
    KeyId key = write.order().sharedKey();
    if (verdict.value() == null || key == null) {
      conclude(verdict);
    } else {
      judging = true;
      trials.begin(
          key, verdict.value(), flaw -> conclude(flaw == null ? verdict : Evaluated.failed(flaw)));
    }
  }

  private void conclude(Evaluated verdict) {
    if (isOver()) {
      return;
    }
    judging = false;
    reply = null;
    if (verdict.value() != null) {
      write.onFound(verdict.value());
    } else {
      setback = requireNonNull(verdict.error());
      keepRoomOnlyForQuestions();
      wake();
    }
  }

  private Supplier<Evaluated> trial(Settle.Sought sought, Json found) {
    OutputReaders readers = OutputReaders.of(context, runs, write);
    return () -> {
      Evaluated verdict = settle.verdict(sought, found);
      try {
        return Optional.ofNullable(verdict.value())
            .flatMap(readers::flawOf)
            .map(flaw -> Evaluated.failed("its output " + flaw))
            .orElse(verdict);
      } catch (ExpressionException e) {
        return Evaluated.failed(e.getMessage()); // The ration has run out, so this is thrown away.
      }
    };
  }

  /** Null until there is room, and until another thread has done it, if it is dear. */
  private <T> @Nullable T evaluate(
      Object what, Class<T> type, Function<Settle.Sought, Supplier<T>> work) {
    if (!hasRoomFor(write.order().args())) {
      return null;
    }
    var sought = new Settle.Sought(write.args(), write.order().idempotencyKey(), prefix.dialect());
    T result = reads.offThreadEvals().get(0, what, type, work.apply(sought));
    if (result != null) {
      reads.offThreadEvals().drop(0, what);
    }
    return result;
  }

  @Override
  public void onBug(String cause) {
    if (!isOver()) {
      setback = cause;
      giveUp();
    }
  }

  private void giveUp() {
    close();
    String why = Ascii.truncate(setback, MAX_SETBACK_CHARS, "...");
    context.soon(() -> write.onNotFound("%s did not find it: %s".formatted(settle.tool(), why)));
  }

  void close() {
    end(_ -> true);
    room.giveBack();
  }
}
