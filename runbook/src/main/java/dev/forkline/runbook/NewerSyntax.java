package dev.forkline.runbook;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds what a node of an older format could not load in a valid definition. Every node parses the
 * source for itself, so such a definition must wait for the end of an upgrade. The lists are those
 * of formats 3 and 5, so a new field counts as newer by itself.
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
  private static final String INPUT = "type default enum description";
  private static final String STEP =
      """
      id description if tool args timeout retry_for for_each until every for idempotency_key
      idempotency_window wait approval end output reason on_item_error on_error on_doubt""";

  private static final String FIFTH_TOOL = TOOL + " uncached ignore_spare_args command pool";
  private static final String FIFTH_STEP = STEP + " at_once together";

  private static final Pattern HASH = Pattern.compile("\\bhash\\s*\\.\\s*sha256\\s*\\(");

  private NewerSyntax() {}

  /** The name of a field that is newer than format 3, or that holds something newer. */
  public static Optional<String> in(Json definition) {
    JsonNode document = definition.tree();
    return (document.has("steps")
            ? all(inRunbook(document, STEP), valuesInRunbook(document))
            : all(inTool(document, TOOL), valuesInTool(document)))
        .findFirst()
        .or(() -> sinceFifthFormat(definition));
  }

  /** The name of a field that a node of format 4 could not load either. */
  public static Optional<String> sinceFourthFormat(Json definition) {
    return Optional.of("uncached")
        .filter(definition.tree()::has)
        .or(() -> sinceFifthFormat(definition));
  }

  /** The name of a field that not even a node of format 5 could load. */
  public static Optional<String> sinceFifthFormat(Json definition) {
    JsonNode document = definition.tree();
    return (document.has("steps") ? inRunbook(document, FIFTH_STEP) : inTool(document, FIFTH_TOOL))
        .findFirst()
        .or(() -> Optional.of("hash.sha256").filter(_ -> callsHash(document)));
  }

  private static boolean callsHash(JsonNode value) {
    return value.isTextual()
        ? HASH.matcher(value.asText()).find()
        : value.valueStream().anyMatch(NewerSyntax::callsHash);
  }

  private static Stream<String> inTool(JsonNode tool, String fields) {
    return all(
        beyond(fields, tool),
        beyond("args output", tool.path("never_guess")),
        beyond("max next", tool.path("pages")),
        beyond("tool", tool.path("mcp")),
        beyond("ca cert key", tool.path("tls")),
        beyond("token_url client_id client_secret client_auth params tls", tool.path("oauth")),
        beyond("region service access_key_id secret_access_key session_token", tool.path("aws")),
        beyond("id poll every done failed fetch cancel", tool.path("job")),
        tool.path("job").valueStream().flatMap(request -> beyond(JOB_REQUEST, request)));
  }

  private static Stream<String> valuesInTool(JsonNode tool) {
    return all(
        Stream.of("share_for").filter(key -> tool.path(key).asText().equals("fresh")),
        Stream.of("replies").filter(key -> !tool.path(key).asText("text").equals("text")));
  }

  /** The steps come first, since an include adds a field that its author has not written. */
  private static Stream<String> inRunbook(JsonNode runbook, String stepFields) {
    return all(
        inSteps(runbook.path("steps"), stepFields),
        beyond(RUNBOOK, runbook),
        runbook.path("inputs").valueStream().flatMap(input -> beyond(INPUT, input)),
        beyond("tool args", runbook.path("on_failure")),
        beyond("tool args", runbook.path("on_doubt")));
  }

  private static Stream<String> valuesInRunbook(JsonNode runbook) {
    return all(
        Stream.of("prepare").filter(key -> runbook.has(key) && !runbook.get(key).isBoolean()),
        Stream.of("inputs")
            .filter(key -> runbook.path(key).valueStream().anyMatch(NewerSyntax::hasWholeDouble)));
  }

  private static boolean hasWholeDouble(JsonNode input) {
    return input.path("type").asText().equals("integer")
        && Stream.concat(Stream.of(input.path("default")), input.path("enum").valueStream())
            .anyMatch(JsonNode::isFloatingPointNumber);
  }

  private static Stream<String> inSteps(JsonNode steps, String fields) {
    return steps
        .valueStream()
        .flatMap(
            step ->
                all(
                    beyond(fields, step),
                    beyond("message timeout", step.path("approval")),
                    inSteps(step.path("together"), fields)));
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
