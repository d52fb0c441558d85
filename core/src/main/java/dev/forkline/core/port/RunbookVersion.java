package dev.forkline.core.port;

import dev.forkline.core.state.Program;

/** A version of a runbook, as a new workflow would get it. */
public sealed interface RunbookVersion {
  /** Two versions may have the same program, as after a rollback. */
  record Fit(int number, Program program) implements RunbookVersion {}

  /** It is not kept, or does not fit today's tools. */
  record Unfit(String reason) implements RunbookVersion {}
}
