package dev.forkline.cli.workflow;

import dev.forkline.runbook.Durations;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that pick workflows by runbook and by when they started. */
final class FilterOptions {
  @Option(names = "--runbook", paramLabel = "NAME", description = "Only those of this runbook.")
  @Nullable String runbook;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only those started since 2h ago, say, or since 2027-01-04T03:00:00Z.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Only those started before then.")
  @Nullable String until;

  /** The options that were given, under the API's names. */
  Map<String, String> fields() {
    var fields = new LinkedHashMap<String, String>();
    if (runbook != null) {
      fields.put("runbook", runbook);
    }
    if (since != null) {
      fields.put("since", moment(since));
    }
    if (until != null) {
      fields.put("until", moment(until));
    }
    return fields;
  }

  private static String moment(String text) {
    try {
      return text.contains("-")
          ? OffsetDateTime.parse(text).toInstant().toString()
          : Instant.ofEpochMilli(System.currentTimeMillis() - Durations.parseMillis(text))
              .toString();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(text + " is not a time like 2027-01-04T03:00:00Z.", e);
    }
  }
}
