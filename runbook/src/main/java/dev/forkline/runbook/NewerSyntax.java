package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds what a node of format 3 could not load in a valid definition. Every node parses the source
 * for itself, so such a definition must wait for the end of an upgrade. The lists are that
 * release's, so a new field counts as newer by itself.
 */
public final class NewerSyntax {
  private static final String TOOL =
      """
      kind name description effect url fresh_for share_for timeout retry_for max_concurrency
      max_rate max_burst max_rate_per deduplicates not_applied affects never_guess method path query
      headers body form output outcome replies encode_slashes pages job oauth aws tls mcp""";
  private static final String JOB_REQUEST = "method path query headers body form";
  private static final String RUNBOOK =
      "kind name description inputs prepare deadline steps output on_failure on_doubt";
  private static final String STEP =
      """
      id description if tool args timeout retry_for for_each until every for idempotency_key
      idempotency_window wait approval end output reason on_item_error on_error on_doubt""";

  private NewerSyntax() {}

  /** The name of a field that is newer, or that holds something newer. */
  public static Optional<String> in(Json definition) {
    JsonNode document = definition.tree();
    return (document.has("steps") ? inRunbook(document) : inTool(document)).findFirst();
  }

  /** The name of a field that a node of format 4 could not load either. */
  public static Optional<String> sinceFourthFormat(Json definition) {
    return Optional.of("uncached").filter(definition.tree()::has);
  }

  private static Stream<String> inTool(JsonNode tool) {
    return all(
        beyond(TOOL, tool),
        beyond("args output", tool.path("never_guess")),
        beyond("max next", tool.path("pages")),
        beyond("tool", tool.path("mcp")),
        beyond("ca cert key", tool.path("tls")),
        beyond("token_url client_id client_secret client_auth params tls", tool.path("oauth")),
        beyond("region service access_key_id secret_access_key session_token", tool.path("aws")),
        beyond("id poll every done failed fetch cancel", tool.path("job")),
        tool.path("job").valueStream().flatMap(request -> beyond(JOB_REQUEST, request)),
        Stream.of("share_for").filter(key -> tool.path(key).asText().equals("fresh")),
        Stream.of("replies").filter(key -> !tool.path(key).asText("text").equals("text")));
  }

  private static Stream<String> inRunbook(JsonNode runbook) {
    return all(
        beyond(RUNBOOK, runbook),
        Stream.of("prepare").filter(key -> runbook.has(key) && !runbook.get(key).isBoolean()),
        runbook.path("inputs").valueStream().flatMap(NewerSyntax::inInput),
        runbook.path("steps").valueStream().flatMap(NewerSyntax::inStep),
        beyond("tool args", runbook.path("on_failure")),
        beyond("tool args", runbook.path("on_doubt")));
  }

  private static Stream<String> inInput(JsonNode input) {
    boolean hasFraction =
        Stream.concat(Stream.of(input.path("default")), input.path("enum").valueStream())
            .anyMatch(JsonNode::isFloatingPointNumber);
    return all(
        beyond("type default enum description", input),
        Stream.of("inputs")
            .filter(_ -> hasFraction && input.path("type").asText().equals("integer")));
  }

  private static Stream<String> inStep(JsonNode step) {
    return all(beyond(STEP, step), beyond("message timeout", step.path("approval")));
  }

  /** The object's fields that are not among these words. */
  private static Stream<String> beyond(String words, JsonNode object) {
    Set<String> known = Set.of(words.split("\\s+"));
    return object.propertyStream().map(field -> field.getKey()).filter(key -> !known.contains(key));
  }

  @SafeVarargs
  private static Stream<String> all(Stream<String>... parts) {
    return Stream.of(parts).flatMap(part -> part);
  }
}
