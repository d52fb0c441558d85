package dev.forkline.runbook.expression;

import org.jspecify.annotations.Nullable;

/**
 * The rules by which a workflow's expressions are read, and those of its calls' tools. They never
 * change within a workflow, since a step that has begun must give the same under every leader.
 */
public enum Dialect {
  /** Of a workflow that began before its cluster had format 3. */
  ORIGINAL,
  /** Gives the right value, or an error, where the original gives a wrong one. */
  REVISED,

  /**
   * From format 5 on. As the revised, but a loop sorts an object that its expression builds, and a
   * negative limit is none to {@code split}.
   */
  SORTING;

  /** The dialect that a submission or a call names. */
  public static Dialect of(@Nullable Integer rules) {
    return rules == null ? ORIGINAL : rules == 2 ? SORTING : REVISED;
  }

  /** How a submission or a call names it. */
  public @Nullable Integer rules() {
    return switch (this) {
      case ORIGINAL -> null;
      case REVISED -> 1;
      case SORTING -> 2;
    };
  }
}
