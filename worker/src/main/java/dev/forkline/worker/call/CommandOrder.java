package dev.forkline.worker.call;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import java.util.function.Consumer;

/**
 * A call of a command that its owner allows.
 *
 * @param sendBy after this, on the worker's clock, it must not begin
 * @param report takes its one outcome, on any thread
 */
public record CommandOrder(
    ToolCall call,
    Verdicts verdicts,
    ReplyRoom room,
    Sending sending,
    long sendBy,
    Consumer<Outcome> report) {
  public CommandOrder sendingBy(long deadline) {
    return new CommandOrder(call, verdicts, room, sending, deadline, report);
  }
}
