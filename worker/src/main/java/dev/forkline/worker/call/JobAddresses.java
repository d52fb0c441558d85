package dev.forkline.worker.call;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.RequestBuilder;
import dev.forkline.runbook.call.RequestException;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.tool.Job;
import dev.forkline.runbook.tool.Tool;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The targets by which a tool's polls, fetches and cancels name one job. */
final class JobAddresses {
  private static final String ANY_ID = "7301946582";

  /** No answer may depend on a real one. */
  private static final String ANY_SECRET = "secret";

  /** With a digit, unlike a name such as "latest". */
  private static final String ID = "[^/?&\\d]*+\\d[^/?&]*+";

  private JobAddresses() {}

  static boolean include(String target, Tool tool, Dialect dialect, Json args) {
    Job job = requireNonNull(tool.endpoint().job());
    return Stream.of(job.poll(), job.fetch(), job.cancel())
        .filter(Objects::nonNull)
        .map(request -> targetOf(tool.through(request), dialect, args))
        .flatMap(
            model ->
                Stream.of(
                    model,
                    model.replaceFirst("\\?.*", ""),
                    model.replaceFirst(ANY_ID + "/.*", ANY_ID)))
        .anyMatch(model -> fits(target, model));
  }

  /** Empty if it needs a real id. */
  private static String targetOf(Tool request, Dialect dialect, Json args) {
    try {
      return RequestBuilder.build(
              request, dialect, args, null, TextNode.valueOf(ANY_ID), _ -> ANY_SECRET)
          .target();
    } catch (RequestException e) {
      return "";
    }
  }

  private static boolean fits(String target, String model) {
    return model.contains(ANY_ID)
        && target.matches(
            Arrays.stream(model.split(ANY_ID, -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(ID)));
  }
}
