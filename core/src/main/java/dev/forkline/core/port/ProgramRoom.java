package dev.forkline.core.port;

import dev.forkline.core.state.Program;
import org.jspecify.annotations.Nullable;

/** The node's memory for the compiled definitions of live workflows and preparations. */
public interface ProgramRoom {
  ProgramRoom BOUNDLESS =
      new ProgramRoom() {
        @Override
        public Runnable tryHold(String namespace, Program program) {
          return hold(namespace, program);
        }

        @Override
        public Runnable hold(String namespace, Program program) {
          return () -> {};
        }
      };

  /** Like {@link #hold}, or null if the program does not fit. */
  @Nullable Runnable tryHold(String namespace, Program program);

  /** Counts a program, whether or not it fits. Returns what lets go of it before the term ends. */
  Runnable hold(String namespace, Program program);
}
