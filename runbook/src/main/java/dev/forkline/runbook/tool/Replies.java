package dev.forkline.runbook.tool;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Tool;
import org.jspecify.annotations.Nullable;

/** Reads a tool's reply. */
@SuppressWarnings("DoNotCallSuggester") // Signatures only, until the next commit.
public final class Replies {
  private Replies() {}

  /**
   * The step's output from a successful reply: its body, or what the tool's {@code output} picks.
   */
  public static Evaluated output(Tool tool, int status, byte[] body) {
    throw new UnsupportedOperationException("the compiler comes next");
  }

  /** What the tool's {@code outcome} makes of a reply, or null if the status alone decides. */
  public static @Nullable Outcome outcome(Tool tool, int status, byte[] body) {
    throw new UnsupportedOperationException("the compiler comes next");
  }
}
