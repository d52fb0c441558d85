package dev.forkline.runbook.expression;

import com.fasterxml.jackson.databind.node.NullNode;

/**
 * Stands in the input for an optional one that was not given. It reads as null, but whoever asks
 * whether it is there finds it absent.
 */
public final class NotGiven extends NullNode {
  public static final NotGiven INSTANCE = new NotGiven();

  private static final long serialVersionUID = 1;

  private NotGiven() {}
}
