package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.call.ReplyReader;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.RequestEnding;
import dev.forkline.worker.http.ValueRoom;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.ClosedChannelException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a program, with its arguments on standard input and its reply on standard output. */
final class ProgramCall {
  private static final String HELD_OPEN =
      "the command has exited, but a process that it started kept its output open until the time-out";
  private static final long LAST_OUTPUT_MILLIS = 1_000;

  private final CommandConfig command;
  private final CommandOrder order;
  private final Verdicts verdicts;
  private final CommandTime time;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final CountDownLatch outputEnded = new CountDownLatch(1);
  private volatile @Nullable String unreadable;

  ProgramCall(CommandConfig command, CommandOrder order, CommandTime time) {
    this.command = command;
    this.order = order;
    this.time = time;
    verdicts = order.verdicts();
  }

  /** Null if it will report the outcome itself, later. */
  @Nullable Outcome make(Map<String, String> environment, Set<KeptPipes> kept)
      throws InterruptedException {
    ProcessSession session;
    try (var args = new InputFile(order.call().args())) {
      var pipes = new KeptPipes(kept, false, new CleanupPlan.AwaitExit(time.dueAtNanos()));
      if (!time.mayBegin()) {
        pipes.close();
        return new Outcome.NotSent();
      }
      session = new ProcessSession(command, withHeaders(environment), pipes, args.file);
    } catch (IOException e) {
      return Commands.unstarted(verdicts, e);
    }
    Outcome outcome = follow(session);
    if (outcome instanceof Outcome.Unknown unknown && verdicts.write()) {
      return Commands.onceStopped(
          unknown, session.tree.whenDaemonsAreGone(session.beganAt, Set.of()), order);
    }
    return outcome;
  }

  private Outcome follow(ProcessSession session) throws InterruptedException {
    order.sending().leftForProgram();
    Integer code = null;
    try {
      ProcessSession.PIPES.execute(() -> read(session.pipes.output));
      while (code == null && time.leftMillis() > 0 && (verdicts.write() || unreadable == null)) {
        if (time.hasMoved()) {
          session.pipes.bequeath(session.tree, new CleanupPlan.AwaitExit(time.dueAtNanos()));
        }
        code = session.awaitExit(time.lookMillis());
      }
    } finally {
      if (code == null || code != 0) {
        session.killAfter(verdicts, session.tree);
      }
    }
    if (code != null) {
      return code == 0 ? success(session) : failure(session, code);
    }
    return unreadable != null && !verdicts.write()
        ? new Outcome.Rejected(unreadable, false)
        : verdicts.of(new RequestEnding.TimedOut());
  }

  private Map<String, String> withHeaders(Map<String, String> environment) {
    ToolCall call = order.call();
    var all = new HashMap<>(environment);
    all.put("FORKLINE_WORKFLOW", call.workflow().id());
    all.put("FORKLINE_STEP", call.step());
    if (call.speculative()) {
      all.put("FORKLINE_SPECULATIVE", "true");
    }
    if (call.idempotencyKey() != null) {
      all.put("FORKLINE_IDEMPOTENCY_KEY", call.idempotencyKey());
    }
    return all;
  }

  private Outcome success(ProcessSession session) throws InterruptedException {
    if (!awaitEndOfOutput(() -> showsItsOwnEnd(session.pipes))) {
      if (!verdicts.write()) {
        session.killAfter(verdicts, session.tree);
        return new Outcome.Unknown(HELD_OPEN, 0);
      }
      unreadable = HELD_OPEN;
    }
    session.pipes.letGo();
    // Its reader may have a last piece in hand, for which it has yet to get room.
    if (unreadable == null && !awaitEndOfOutput(() -> false)) {
      unreadable = HELD_OPEN;
    }
    Outcome outcome = judgeOutput();
    if (!(outcome instanceof Outcome.Succeeded)) {
      session.killAfter(verdicts, session.tree);
    }
    return outcome;
  }

  private Outcome judgeOutput() {
    try (var _ = ValueRoom.take((long) output.size() + verdicts.args().size(), order.room())) {
      byte[] bytes = output.toByteArray();
      Payload body =
          unreadable != null
              ? new Payload.Unreadable(unreadable)
              : Payload.ofCommand(verdicts.tool(), bytes);
      return verdicts.of(new ToolReply(200, _ -> null, body, bytes));
    }
  }

  /**
   * A child such as tee may have more to say. A daemon never ends it, but JSON shows its own end.
   */
  private boolean showsItsOwnEnd(KeptPipes pipes) {
    return pipes.isOutputIdle()
        && !verdicts.tool().endpoint().textReplies()
        && Payload.isOneStructure(MediaType.of(null), output.toByteArray());
  }

  private boolean awaitEndOfOutput(BooleanSupplier isEnough) throws InterruptedException {
    while (!outputEnded.await(LAST_OUTPUT_MILLIS, MILLISECONDS)) {
      if (isEnough.getAsBoolean()) {
        return true;
      }
      if (time.leftMillis() <= 0) {
        return false;
      }
    }
    return true;
  }

  private Outcome failure(ProcessSession session, int code) {
    String why = Commands.describeExit(verdicts, session, code);
    return command.failed().contains(code)
        ? new Outcome.Rejected(why, false)
        : new Outcome.Unknown(why, 0);
  }

  /** It reads on past the limit, so that a write is not stopped half-way by a full pipe. */
  private void read(InputStream in) {
    try (in) {
      var chunk = new byte[ByteBudget.SMALL_BYTES];
      for (int count = in.read(chunk); count >= 0; count = in.read(chunk)) {
        if (output.size() + count > Limits.MAX_OUTPUT_BYTES) {
          unreadable = ReplyReader.tooLarge(Limits.MAX_OUTPUT_BYTES);
        } else {
          if (output.size() + count > ByteBudget.SMALL_BYTES) {
            Commands.takeRoom(order, count);
          }
          output.write(chunk, 0, count);
        }
      }
    } catch (ClosedChannelException letGo) {
      // The call has all that it wants.
    } catch (IOException e) {
      unreadable = "the output could not be read: " + e.getMessage();
    } finally {
      outputEnded.countDown();
    }
  }
}
