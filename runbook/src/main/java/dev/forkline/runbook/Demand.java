package dev.forkline.runbook;

import java.util.List;

/** What a step asks for, given the outputs that it reads. */
public sealed interface Demand {
  /** Its condition is false. */
  record Skip() implements Demand {}

  /** One of its expressions cannot be evaluated, so it fails. */
  record Invalid(String error) implements Demand {}

  /** One call of its tool, or with {@code forEach} one for each item, which may be none. */
  record Calls(List<Invocation> items, boolean forEach) implements Demand {}

  record Wait(long millis) implements Demand {}

  /** A person's consent. A time-out of 0 means none. */
  record Approval(String message, long timeoutMillis) implements Demand {}
}
