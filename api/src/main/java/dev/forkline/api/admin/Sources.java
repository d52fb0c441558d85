package dev.forkline.api.admin;

import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.ParsingTurns;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.TreeCost;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads the body of a definition, and refuses it with every mistake. */
final class Sources {
  private Sources() {}

  static Json read(Document.Kind kind, String name, Exchange exchange, Namespace in) {
    byte[] body = exchange.bodyBytes();
    exchange.holdForTree(TreeCost.ofDefinition(body));
    // Aliases and expressions can make it far larger. It is compiled to check it, and for use.
    Consumer<Json> makeRoom = source -> exchange.holdForTree(2 * TreeCost.ofCompiled(source));
    boolean checksArgs = !exchange.query().flag("allow_unused_args", false);
    Reading reading =
        ParsingTurns.take(
            body,
            () ->
                Documents.readBody(
                    kind,
                    name,
                    body,
                    in.effects(),
                    tool -> checksArgs ? in.tool(tool) : null,
                    makeRoom));
    if (!reading.ok()) {
      throw refusal(400, "", reading.problems());
    }
    return reading.documents().getFirst().source();
  }

  static ProblemException refusal(int status, String introduction, List<Problem> problems) {
    String lines = problems.stream().map(Problem::toString).collect(Collectors.joining("\n"));
    return new ProblemException(status, introduction + lines, Map.of("errors", problems));
  }
}
