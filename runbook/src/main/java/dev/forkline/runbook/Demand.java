package dev.forkline.runbook;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a step asks for, given the outputs that it reads. */
public sealed interface Demand {
  /** Its condition is false. */
  record Skip() implements Demand {}

  /**
   * It fails, because one of its expressions cannot be evaluated or it says {@code end: failed}.
   */
  record Invalid(String error) implements Demand {}

  /**
   * One call of its tool, or with {@code forEach} one for each item, which may be none.
   *
   * @param roster set if the step carries on after an item fails
   */
  record Calls(List<Invocation> items, boolean forEach, @Nullable ItemRows roster)
      implements Demand {
    public Calls(List<Invocation> items, boolean forEach) {
      this(items, forEach, null);
    }

    /** The arguments as the step's record shows them. */
    public Json args() {
      return forEach
          ? args(items.stream().map(Invocation::args).toList())
          : items.getFirst().args();
    }

    /** The same, given what each call really sent. */
    public Json args(List<Json> sent) {
      return forEach ? Json.array(roster == null ? sent : roster.align(sent)) : sent.getFirst();
    }
  }

  /** The workflow completes here, with this output. */
  record Finish(Json output) implements Demand {}

  record Wait(long millis) implements Demand {}

  /** A person's consent. A time-out of 0 means none. */
  record Approval(String message, long timeoutMillis) implements Demand {}
}
