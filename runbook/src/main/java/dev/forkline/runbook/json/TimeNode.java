package dev.forkline.runbook.json;

import com.fasterxml.jackson.databind.node.TextNode;
import java.time.Instant;

/** An instant: RFC 3339 text to JSON, and a timestamp to an expression. */
public final class TimeNode extends TextNode {
  private static final long serialVersionUID = 1;

  private final Instant instant;

  public TimeNode(Instant instant) {
    super(instant.toString());
    this.instant = instant;
  }

  public Instant instant() {
    return instant;
  }
}
