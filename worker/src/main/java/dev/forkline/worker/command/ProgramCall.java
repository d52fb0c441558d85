package dev.forkline.worker.command;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.Payload;
import dev.forkline.runbook.tool.ReplyReader;
import dev.forkline.runbook.tool.ToolReply;
import dev.forkline.transport.config.CommandConfig;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.http.RequestEnding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** One run of a program, with its arguments on standard input and its reply on standard output. */
final class ProgramCall {
  /** For children to finish the output of a program that has exited. A daemon never does. */
  private static final long LAST_OUTPUT_MILLIS = 2_000;

  private static final long LOOK_MILLIS = 100;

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

  Outcome make(Map<String, String> environment) throws InterruptedException {
    ProcessSession session;
    try {
      session = new ProcessSession(command, withHeaders(environment));
    } catch (IOException e) {
      return Commands.unstarted(verdicts, e);
    }
    order.sending().leftForProgram();
    Integer code = null;
    try {
      ProcessSession.PIPES.execute(() -> feed(session.input()));
      ProcessSession.PIPES.execute(() -> read(session.output()));
      while (code == null && time.leftMillis() > 0 && (verdicts.write() || unreadable == null)) {
        code = session.awaitExit(Math.min(time.leftMillis(), LOOK_MILLIS));
      }
    } finally {
      if (code == null || code != 0) {
        session.kill();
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
    // A wait for room holds the output back, so only quiet spells count.
    for (long quiet = 0; quiet < LAST_OUTPUT_MILLIS; ) {
      long waited = order.room().waitedMillis();
      if (outputEnded.await(LOOK_MILLIS, MILLISECONDS)) {
        break;
      }
      quiet = order.room().waitedMillis() == waited ? quiet + LOOK_MILLIS : 0;
    }
    session.letGo();
    outputEnded.await();
    byte[] bytes = output.toByteArray();
    Payload body =
        unreadable != null
            ? new Payload.Unreadable(unreadable)
            : Payload.ofCommand(verdicts.tool(), bytes);
    Outcome outcome = verdicts.of(new ToolReply(200, _ -> null, body, bytes));
    if (!(outcome instanceof Outcome.Succeeded)) {
      session.kill();
    }
    return outcome;
  }

  private Outcome failure(ProcessSession session, int code) {
    String why = Commands.describeExit(verdicts, session, code);
    return command.failed().contains(code) || session.neverStarted(code)
        ? new Outcome.Rejected(why, false)
        : new Outcome.Unknown(why, 0);
  }

  private void feed(OutputStream input) {
    try (input) {
      input.write(order.call().args().bytes());
      input.write('\n');
    } catch (IOException notRead) {
      // A program need not read its arguments.
    }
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
    } catch (IOException e) {
      unreadable = "the output could not be read: " + e.getMessage();
    } finally {
      outputEnded.countDown();
    }
  }
}
