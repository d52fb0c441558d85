package dev.forkline.worker.call;

import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.WorkflowKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The reads that have had their one retry after a new token was refused. Thread-safe. */
final class SecondChances {
  private static final int MAX_REMEMBERED = 4_096;

  private record Read(WorkflowKey workflow, String step, String args) {
    Read(ToolCall call) {
      this(call.workflow(), call.step(), call.args().digest());
    }
  }

  private final SequencedSet<Read> taken = new LinkedHashSet<>();

  /** False if this read has had it. */
  synchronized boolean take(ToolCall call) {
    if (taken.size() > MAX_REMEMBERED) {
      taken.removeFirst();
    }
    return taken.add(new Read(call));
  }

  /** After a success, since the next round of a poll is the same read by name. */
  synchronized void giveBack(ToolCall call) {
    if (!taken.isEmpty()) {
      taken.remove(new Read(call));
    }
  }
}
