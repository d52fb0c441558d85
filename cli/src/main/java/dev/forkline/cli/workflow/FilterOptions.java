package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.CommandInputs;
import dev.forkline.client.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that pick workflows by runbook, by label and by when they started. */
final class FilterOptions {
  @Option(names = "--runbook", paramLabel = "NAME", description = "Only those of this runbook.")
  @Nullable String runbook;

  @Option(
      names = {"-l", "--label"},
      paramLabel = "NAME=VALUE",
      description = "Only those with this label. It may be repeated.")
  List<String> labels = List.of();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only those started since 2h ago, say, or since 2027-01-04T03:00:00Z.")
  @Nullable String since;

  @Option(names = "--until", paramLabel = "TIME", description = "Only those started before then.")
  @Nullable String until;

  /** The options that were given, as a bulk request has them. */
  ObjectNode fields() {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    if (!labels.isEmpty()) {
      fields.set("labels", CommandInputs.labels(labels));
    }
    if (runbook != null) {
      fields.put("runbook", runbook);
    }
    if (since != null) {
      fields.put("since", CommandInputs.moment(since));
    }
    if (until != null) {
      fields.put("until", CommandInputs.moment(until));
    }
    return fields;
  }

  /** A listing, narrowed by them. */
  Request narrow(Request listing) {
    Request query = listing;
    for (var field : fields().<ObjectNode>without("labels").properties()) {
      query = query.with(field.getKey(), field.getValue().asText());
    }
    for (String label : labels) {
      query = query.with("label", label);
    }
    return query;
  }
}
