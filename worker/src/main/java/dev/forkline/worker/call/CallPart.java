package dev.forkline.worker.call;

import dev.forkline.core.protocol.ToolCall;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.Sending;
import java.util.function.LongConsumer;

/**
 * One request to make for a call, with its redirects and pages. Only a job has more than one.
 *
 * @param isFirst false once a job may be running at its tool
 * @param askedToWait hears each {@code Retry-After} that a later page waits out
 * @param sendBy no byte leaves after this, on the worker's clock
 * @param timeoutAt as in an {@code Order}
 */
record CallPart(
    ToolCall call,
    boolean isFirst,
    ReplyRoom room,
    Sending sending,
    BarredReads.Pass pass,
    Verdicts verdicts,
    HttpCall.Maker maker,
    Redirects redirects,
    Verdicts.AnswerReader reader,
    LongConsumer askedToWait,
    long sendBy,
    long timeoutAt) {
  CallPart {
    Tool tool = verdicts.tool();
    if (tool.pool() != null && !tool.endpoint().secrets().isEmpty()) {
      maker = new BlindRequests(tool, verdicts.keyring(), maker);
    }
  }
}
