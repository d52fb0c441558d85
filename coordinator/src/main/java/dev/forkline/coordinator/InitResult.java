package dev.forkline.coordinator;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** What came of an order to found a cluster. {@code detail} is in words for an operator. */
@Since(Formats.SIXTH)
public record InitResult(InitOutcome outcome, String detail) {
  /** Only the first changes anything. */
  @Since(Formats.SIXTH)
  public enum InitOutcome {
    FOUNDED,
    EXISTS,
    REFUSED
  }

  static InitResult refused(String why) {
    return new InitResult(InitOutcome.REFUSED, why);
  }

  static InitResult exists(String coordinator) {
    return new InitResult(
        InitOutcome.EXISTS,
        "Coordinator %s holds or has heard of a cluster, so nothing was changed. `forkline status` says whether that waits for anything."
            .formatted(coordinator));
  }
}
