package dev.forkline.core.caching;

import dev.forkline.runbook.tool.Tool;

/** Why a tool's reads by GET wait for their turns. */
public enum NotEarly {
  DECLARED("it declares uncached: false"),
  JOB("it is a job, which starts early only with uncached: true"),
  UNTRIED("too few of its replies have been compared yet, which takes a few runs"),
  EXPIRED("its replies are due to be compared again, which takes a run"),
  ALIKE("its replies have all been alike, so none shows that it ignores an added parameter"),
  QUICK("it answers a repeated call as quickly as a cache would"),
  DIFFERENT("it answers differently when a parameter is added"),
  REFUSED("it refuses, redirects or quotes a call with an added parameter"),
  CACHED("a cache stands before it, or it takes conditional requests");

  private final String reason;

  NotEarly(String reason) {
    this.reason = reason;
  }

  /** For a tool that {@link Tool#mayBeCached} whatever is learned of it. */
  public static NotEarly declaredBy(Tool tool) {
    return tool.endpoint().job() == null ? DECLARED : JOB;
  }

  /** It follows "because". */
  public String reason() {
    return reason;
  }
}
