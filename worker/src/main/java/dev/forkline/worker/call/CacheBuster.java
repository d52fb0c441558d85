package dev.forkline.worker.call;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.runbook.call.ToolReply;
import dev.forkline.runbook.call.ToolRequest;
import java.util.HexFormat;
import java.util.LinkedHashMap;

/**
 * Gives an early GET a URL that no other call has, and makes a cache before its tool show itself.
 * The leader decides when that is safe: see {@code core.caching}.
 */
record CacheBuster(String value) {
  private static final String CONDITION = "If-Match";
  private static final int CONDITION_FAILED = 412;

  static CacheBuster of(long buster) {
    return new CacheBuster(HexFormat.of().toHexDigits(buster));
  }

  /**
   * Most APIs ignore a condition on a GET. nginx and Squid test it on a reply that they keep, which
   * gives them away however slow the line to them is. A link to a next page may have the parameter.
   */
  ToolRequest on(ToolRequest request) {
    var headers = new LinkedHashMap<>(request.headers());
    if (headers.keySet().stream().noneMatch(CONDITION::equalsIgnoreCase)) {
      headers.put(CONDITION, "\"forkline\"");
    }
    String target = request.target();
    if (!target.contains(value)) {
      target += (target.contains("?") ? "&" : "?") + "_=" + value;
    }
    return new ToolRequest(request.method(), target, headers, request.body());
  }

  boolean hasMetACache(ToolReply reply) {
    return reply.status() == CONDITION_FAILED || CacheHeaders.showAHit(reply.headers());
  }

  /** A refusal may be the buster's doing, and an output that quotes it is not the plain call's. */
  Outcome unlessItsDoing(Outcome outcome) {
    boolean quoted =
        outcome instanceof Outcome.Succeeded(var output, _, _) && output.toString().contains(value);
    return quoted || outcome instanceof Outcome.Rejected ? Outcome.awaitingItsTurn() : outcome;
  }
}
