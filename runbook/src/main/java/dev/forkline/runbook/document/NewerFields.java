package dev.forkline.runbook.document;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the fields and functions in a valid definition that the last release does not know. The
 * lists are those of format 5, so a new field counts as newer by itself.
 */
public final class NewerFields {
  private static final String TOOL =
      """
      kind name description effect url fresh_for share_for timeout retry_for max_concurrency
      max_rate max_burst max_rate_per deduplicates not_applied affects never_guess method path query
      headers body form output outcome replies encode_slashes pages job oauth aws tls mcp uncached
      ignore_spare_args command pool""";
  private static final String JOB_REQUEST = "method path query headers body form";
  private static final String RUNBOOK =
      "kind name description inputs prepare deadline steps output on_failure on_doubt";
  private static final String INPUT = "type default enum description";
  private static final String STEP =
      """
      id description if tool args timeout retry_for for_each until every for idempotency_key
      idempotency_window wait approval end output reason on_item_error on_error on_doubt
      at_once together""";

  private static final Pattern HASH = Pattern.compile("\\bhash\\s*\\.\\s*sha256\\s*\\(");

  private NewerFields() {}

  /** The name of a field that a node of format 5 could not load. */
  public static Optional<String> in(Json definition) {
    JsonNode document = definition.tree();
    return (document.has("steps") ? inRunbook(document) : inTool(document))
        .findFirst()
        .or(() -> Optional.of("hash.sha256").filter(_ -> callsHash(document)));
  }

  private static boolean callsHash(JsonNode value) {
    return value.isTextual()
        ? HASH.matcher(value.asText()).find()
        : value.valueStream().anyMatch(NewerFields::callsHash);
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
        tool.path("job").valueStream().flatMap(request -> beyond(JOB_REQUEST, request)));
  }

  /** The steps come first, since an include adds a field that its author has not written. */
  private static Stream<String> inRunbook(JsonNode runbook) {
    return all(
        inSteps(runbook.path("steps")),
        beyond(RUNBOOK, runbook),
        runbook.path("inputs").valueStream().flatMap(input -> beyond(INPUT, input)),
        beyond("tool args", runbook.path("on_failure")),
        beyond("tool args", runbook.path("on_doubt")));
  }

  private static Stream<String> inSteps(JsonNode steps) {
    return steps
        .valueStream()
        .flatMap(
            step ->
                all(
                    beyond(STEP, step),
                    beyond("message timeout", step.path("approval")),
                    inSteps(step.path("together"))));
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
