package dev.forkline.cli.terminal;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Says which of a runbook's reads wait for their turns because of caches, and what that costs. */
public final class LateReadsPrinter {
  private LateReadsPrinter() {}

  /** {@code late} is a {@code not_early} of the API, or a missing node, which gives no line. */
  public static List<String> lines(String runbook, JsonNode late) {
    if (late.isMissingNode()) {
      return List.of();
    }
    var lines = new ArrayList<String>();
    lines.add("Runbook %s has reads that do not start early%s:".formatted(runbook, cost(late)));
    late.path("reads")
        .valueStream()
        .collect(
            groupingBy(read -> read.path("tool").asText(), LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (tool, reads) ->
                lines.add(
                    "  %s, by tool %s, because %s."
                        .formatted(
                            reads.stream()
                                .map(it -> it.path("step").asText())
                                .collect(joining(", ")),
                            tool,
                            reads.getFirst().path("why").asText())));
    lines.add("  If no cache stands before a tool, uncached: true lets it start early at once.");
    return lines;
  }

  private static String cost(JsonNode late) {
    long stake = late.path("at_stake").asLong();
    if (stake == 0) {
      return "";
    }
    return late.path("unit").asText().equals("ms")
        ? String.format(Locale.ROOT, ", which costs up to %.1f s a run", stake / 1e3)
        : ", which costs up to the time of %d call%s a run".formatted(stake, stake == 1 ? "" : "s");
  }
}
