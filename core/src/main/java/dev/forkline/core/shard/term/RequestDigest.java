package dev.forkline.core.shard.term;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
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
          "settle",
          "share_for",
          "timeout",
          "uncached");

  /** Those of them that change nothing about a read once its turn has come, but when it leaves. */
  private static final List<String> NOT_OF_A_CALL =
      List.of(
          "description",
          "fresh_for",
          "max_burst",
          "max_concurrency",
          "max_rate",
          "max_rate_per",
          "never_guess");

  /** Those that can differ between two tools whose server takes their calls for one query. */
  private static final List<String> NOT_OF_A_QUERY =
      List.of("aws", "effect", "headers", "name", "oauth", "pages", "tls");

  private static final Cache<String, String> NAMELESS =
      CacheBuilder.newBuilder().maximumSize(4_096).build();

  private RequestDigest() {}

  public static String of(Tool tool) {
    return Json.inOrder(((ObjectNode) tool.source().tree()).remove(NOT_SENT)).digest();
  }

  /** The same for tools that ask one query, under any name and for any caller. */
  public static String underAnyName(Tool tool) {
    String known = NAMELESS.getIfPresent(tool.digest());
    if (known == null) {
      known =
          Json.of(((ObjectNode) tool.source().tree()).remove(NOT_SENT).remove(NOT_OF_A_QUERY))
              .digest();
      NAMELESS.put(tool.digest(), known);
    }
    return known;
  }

  /** Whether a read in its turn can go on under the second definition. */
  public static boolean isCalledAlike(Tool one, Tool other) {
    return callOf(one).equals(callOf(other));
  }

  /** Whether a reply that such a read has got holds under the second definition. */
  public static boolean givesTheSame(Tool one, Tool other) {
    List<String> times = List.of("retry_for", "timeout");
    return callOf(one).remove(times).equals(callOf(other).remove(times));
  }

  private static ObjectNode callOf(Tool tool) {
    return ((ObjectNode) tool.source().tree()).remove(NOT_OF_A_CALL);
  }
}
