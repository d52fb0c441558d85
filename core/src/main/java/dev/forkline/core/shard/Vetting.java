package dev.forkline.core.shard;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.InvalidInputException;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.Runbook;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong with a request to run a runbook, whatever the load. */
final class Vetting {
  private Vetting() {}

  /** Null only if there is such a program, and it can run on this input. */
  static @Nullable Reply refusal(String runbook, @Nullable Program program, Json input) {
    if (program == null) {
      return invalid("There is no runbook \"" + runbook + "\".");
    }
    if (program.bytes() > Limits.MAX_PROGRAM_BYTES) {
      return invalid("This runbook and its tools hold more than 16 MiB together.");
    }
    try {
      Runbook.of(program.runbook()).checkInput(input);
      return null;
    } catch (InvalidInputException e) {
      return invalid(String.valueOf(e.getMessage()));
    }
  }

  static Reply invalid(String message) {
    return new Reply.Refused(Reply.Cause.INVALID, message);
  }
}
