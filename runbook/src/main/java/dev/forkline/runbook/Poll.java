package dev.forkline.runbook;

/** Says to repeat a read until its output meets a condition. */
public interface Poll {
  /** The pause between one reply and the next call. */
  long everyMillis();

  /** How long to go on before the step fails. */
  long forMillis();

  /** Whether this output ends the polling: {@code true} or {@code false}. */
  Evaluated done(Scope scope, Json output);
}
