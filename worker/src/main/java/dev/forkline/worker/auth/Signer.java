package dev.forkline.worker.auth;

import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.worker.http.RequestEnding;

/** Puts one call's credentials on each of its requests. */
public interface Signer {
  Signer NONE = request -> request;

  ToolRequest sign(ToolRequest request);

  /** Hears how a signed request ended. */
  default void heard(RequestEnding ending) {}

  /** Whether the tool has refused a token, which the next call will not use. */
  default boolean wasRefused() {
    return false;
  }

  /** Whether that token was due for renewal, and served only because the next had not come. */
  default boolean wasOverdue() {
    return false;
  }

  /** Whether that token was kept from an earlier call. */
  default boolean wasKept() {
    return false;
  }
}
