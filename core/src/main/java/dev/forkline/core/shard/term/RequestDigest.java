package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Tool;
import java.util.List;

/** Names the part of a tool's definition that its requests are made from. */
public final class RequestDigest {
  /** The fields of a tool that cannot change its request. */
  private static final List<String> NOT_SENT =
      List.of(
          "affects",
          "deduplicates",
          "description",
          "fresh_for",
          "ignore_spare_args",
          "max_burst",
          "max_concurrency",
          "max_rate",
          "max_rate_per",
          "never_guess",
          "not_applied",
          "outcome",
          "output",
          "replies",
          "retry_for",
          "share_for",
          "timeout",
          "uncached");

  private RequestDigest() {}

  public static String of(Tool tool) {
    return Json.inOrder(((ObjectNode) tool.source().tree()).remove(NOT_SENT)).digest();
  }
}
