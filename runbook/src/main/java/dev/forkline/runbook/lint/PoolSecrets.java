package dev.forkline.runbook.lint;

import com.fasterxml.jackson.core.JsonPointer;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.expression.Expression;
import dev.forkline.runbook.expression.SecretUses;
import dev.forkline.runbook.expression.Template;
import dev.forkline.runbook.tool.Endpoint;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.stream.Stream;

/**
 * A pool's secrets are its machine's. A tool that could test one would tell its value to whoever
 * defines tools, by whether a step fails.
 */
public final class PoolSecrets {
  private PoolSecrets() {}

  public static List<Mistake> misusedBy(Tool tool) {
    if (tool.pool() == null) {
      return List.of();
    }
    Job job = tool.endpoint().job();
    return Stream.concat(Stream.of(tool.endpoint()), job == null ? Stream.empty() : job.requests())
        .filter(request -> !request.secrets().isEmpty())
        .flatMap(PoolSecrets::misusedBy)
        .distinct()
        .toList();
  }

  private static Stream<Mistake> misusedBy(Endpoint request) {
    Template path = request.path();
    // A path refuses some characters, so there even Base64 is a test.
    List<Expression> inPath = path == null ? List.of() : path.expressions();
    return request.request().expressions().stream()
        .map(SecretUses::new)
        .filter(uses -> !(inPath.contains(uses.expression()) ? uses.isBare() : uses.onlyCarries()))
        .map(
            uses ->
                new Mistake(
                    JsonPointer.compile("/pool"),
                    uses.expression() + " could give away a secret of the pool.",
                    "Only join a secret with +, or encode it with base64.encode(bytes(...)). In a path, give it a placeholder of its own."));
  }
}
