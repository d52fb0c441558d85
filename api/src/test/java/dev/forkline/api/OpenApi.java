package dev.forkline.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The API's description, as a judge of what the server really takes and gives. */
final class OpenApi {
  static final JsonNode DOCUMENT = read();

  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, com.networknt.schema.Schema> COMPILED =
      new ConcurrentHashMap<>();
  private static final Set<Integer> COMMON_REFUSALS = Set.of(400, 401, 403, 404, 408, 413, 503);

  private OpenApi() {}

  static void check(String method, String path, String body, Client.Response response) {
    JsonNode operation = operation(method, path);
    if (operation.isMissingNode()) {
      assertThat(response.status()).as("%s %s is not described", method, path).isIn(404, 405);
      return;
    }
    JsonNode responses = operation.get("responses");
    String status = Integer.toString(response.status());
    JsonNode described =
        resolve(
            responses.path(
                !responses.has(status) && COMMON_REFUSALS.contains(response.status())
                    ? "default"
                    : status));
    assertThat(described.has("description"))
        .as("%s %s may answer %s: %s", method, path, status, response.text())
        .isTrue();
    String type = response.headers().firstValue("content-type").orElse("");
    if (type.endsWith("json")) {
      validate(
          requireNonNull(described.path("content").get(type), type).get("schema"),
          Json.parse(response.bytes()).tree());
    }
    JsonNode taken = operation.at("/requestBody/content/application~1json/schema");
    if (response.status() < 300
        && !body.isEmpty()
        && !taken.isMissingNode()
        && !taken.toString().matches(".*/(Document|Alerts|Cancel)\".*")) {
      validate(taken, Json.parse(body).tree());
    }
  }

  private static JsonNode operation(String method, String path) {
    for (var entry : DOCUMENT.get("paths").properties()) {
      if (path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+"))) {
        return entry.getValue().path(method.toLowerCase(Locale.ROOT));
      }
    }
    return JsonNodeFactory.instance.missingNode();
  }

  private static void validate(JsonNode schema, JsonNode value) {
    var compiled = COMPILED.computeIfAbsent(schema, _ -> SCHEMAS.getSchema(strict(schema)));
    assertThat(compiled.validate(value)).as(value::toString).isEmpty();
  }

  /** The schema with its references filled in, and no room for fields that it does not name. */
  private static JsonNode strict(JsonNode schema) {
    if (!(resolve(schema) instanceof ObjectNode object)) {
      return schema;
    }
    ObjectNode copy = object.objectNode();
    object.forEachEntry((name, value) -> copy.set(name, strict(value)));
    return copy.has("properties") ? copy.put("additionalProperties", false) : copy;
  }

  private static JsonNode resolve(JsonNode node) {
    return node.has("$ref")
        ? DOCUMENT.requiredAt(JsonPointer.compile(node.get("$ref").asText().substring(1)))
        : node;
  }

  private static JsonNode read() {
    try (InputStream in = requireNonNull(OpenApi.class.getResourceAsStream("/openapi.yaml"))) {
      return Documents.readValue(new SourceFile("openapi.yaml", in.readAllBytes())).tree();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
