package dev.forkline.api.admin;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ParsingTurns;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.ApplyBody;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.Surroundings;
import dev.forkline.runbook.layout.TreeCost;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads a body of definitions, and refuses it with every mistake. */
final class DefinitionBodies {
  private DefinitionBodies() {}

  /** Reads a PUT's document, and judges it with the rest of its namespace. */
  static Change.Define readOne(Document.Kind kind, ApiRequest apiRequest) {
    String name = apiRequest.path("name");
    Namespace in = apiRequest.definitions();
    byte[] body = apiRequest.bodyBytes();
    apiRequest.holdForTree(TreeCost.ofDefinition(body));
    List<Document> one =
        read(apiRequest, room -> Documents.readBody(kind, name, body, around(in), room));
    return PoolRoutes.requirePools(
        ProposedDefinitions.judge(apiRequest.namespace(), in, one, ApplyBody.Terms.NONE),
        apiRequest);
  }

  static ApplyBody parseApply(ApiRequest apiRequest) {
    byte[] body = apiRequest.bodyBytes();
    apiRequest.holdForTree(TreeCost.ofDefinitions(body));
    return ParsingTurns.take(body, () -> new ApplyBody(body));
  }

  /** Reads the documents of an apply. */
  static List<Document> readAll(ApiRequest apiRequest, ApplyBody body, Namespace in) {
    return read(apiRequest, room -> Documents.readList(body, around(in), room));
  }

  private static Surroundings around(Namespace in) {
    return new Surroundings(
        in.effects(),
        in::tool,
        name ->
            Optional.ofNullable(in.runbooks().get(name))
                .map(it -> it.current().source())
                .orElse(null));
  }

  private static List<Document> read(
      ApiRequest apiRequest, Function<Consumer<Json>, Reading> reader) {
    byte[] body = apiRequest.bodyBytes();
    // Aliases and expressions can make it far larger. It is compiled to check it, and for use.
    Consumer<Json> makeRoom = source -> apiRequest.holdForTree(2 * TreeCost.ofCompiled(source));
    Reading reading = ParsingTurns.take(body, () -> reader.apply(makeRoom));
    if (!reading.ok()) {
      throw refusal(400, "", reading.problems());
    }
    return reading.documents();
  }

  static ProblemException refusal(int status, String introduction, List<Problem> problems) {
    String lines = problems.stream().map(Problem::toString).collect(Collectors.joining("\n"));
    return new ProblemException(status, introduction + lines, Map.of("errors", problems));
  }
}
