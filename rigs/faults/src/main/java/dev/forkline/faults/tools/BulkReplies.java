package dev.forkline.faults.tools;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.faults.record.Json;
import java.util.SplittableRandom;

/** A tool whose reply is as long as it is asked to be, and follows from all its arguments. */
public final class BulkReplies {
  public static final String PATH = "/bulk";

  private BulkReplies() {}

  /** No two stretches are alike, so a piece that is lost, doubled or misplaced shows. */
  public static JsonNode to(String text, int bytes) {
    var random = new SplittableRandom(text.hashCode());
    var reply = new StringBuilder(bytes + 16);
    while (reply.length() < bytes) {
      reply.append(Long.toHexString(random.nextLong()));
    }
    return TextNode.valueOf(reply.toString());
  }

  static String to(String body) {
    JsonNode args = Json.parse(body);
    return to(args.path("text").asText(), args.path("bytes").asInt()).toString();
  }
}
