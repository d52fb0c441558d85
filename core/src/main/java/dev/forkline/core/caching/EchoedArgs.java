package dev.forkline.core.caching;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.graph.Traverser;
import dev.forkline.runbook.Json;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;

/**
 * Finds a call's arguments in its reply, which can repeat them whether or not it found anything.
 */
final class EchoedArgs {
  private static final int MAX_VALUES = 32;
  private static final int MAX_CHARS = 1_024;

  private final Pattern values;

  EchoedArgs(Json args) {
    Iterable<JsonNode> nodes = Traverser.<JsonNode>forTree(node -> node).breadthFirst(args.tree());
    String any =
        StreamSupport.stream(nodes.spliterator(), false)
            .filter(node -> node.isTextual() || node.isNumber())
            .map(JsonNode::asText)
            .filter(text -> !text.isEmpty() && text.length() <= MAX_CHARS)
            .limit(MAX_VALUES)
            .sorted(comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .collect(joining("|"));
    values = Pattern.compile("(?i)(?<!\\p{Alnum})(?:" + any + ")(?!\\p{Alnum})");
  }

  /** The text without the arguments that stand in it as whole words. A long one is unchanged. */
  String removeFrom(String text) {
    return text.length() > MAX_CHARS ? text : values.matcher(text).replaceAll("");
  }
}
