package dev.forkline.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "backups",
    sortOptions = false,
    description = {
      "Show or set how the cluster backs itself up to an S3 bucket.",
      "Each coordinator takes its credentials from its own environment, as any AWS client does.",
      "What is left out stays as it is. After --off, nothing stays."
    })
public final class BackupsCommand extends ClientCommand {
  @Option(
      names = "--to",
      paramLabel = "ADDRESS",
      description = "Such as s3://bucket/prefix. No other cluster may have used it.")
  @Nullable String to;

  @Option(names = "--every", paramLabel = "TIME", description = "10s or more. At first, 5m.")
  @Nullable String every;

  @Option(names = "--keep", paramLabel = "N", description = "Older ones are deleted. At first, 48.")
  @Nullable Integer keep;

  @Option(names = "--endpoint", paramLabel = "URL", description = "For a server that is not AWS.")
  @Nullable String endpoint;

  @Option(names = "--off", description = "Make no more, and leave the bucket as it is.")
  boolean off;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    boolean changes = to != null || every != null || keep != null || endpoint != null;
    if (off && changes) {
      throw terminal.misuse("--off takes no other setting.");
    }
    Request request = Request.to("cluster", "backups");
    JsonNode present = cluster.send(off ? request.delete() : request);
    JsonNode backups = changes ? cluster.send(request.put(changed(present))) : present;
    return show(backups, () -> describe(backups));
  }

  private ObjectNode changed(JsonNode present) {
    if (to == null && !present.has("to")) {
      throw terminal.misuse("Backups are off. Give --to to turn them on.");
    }
    String address = requireNonNullElse(to, present.path("to").asText());
    ObjectNode schedule =
        object()
            .put("to", address)
            .put("every", requireNonNullElse(every, present.path("every").asText("5m")))
            .put("keep", requireNonNullElse(keep, present.path("keep").asInt(48)));
    if (endpoint != null) {
      schedule.put("endpoint", endpoint);
    } else if (present.has("endpoint")) {
      schedule.put("endpoint", present.path("endpoint").asText());
    }
    return schedule;
  }

  private void describe(JsonNode backups) {
    List<String> lines = linesOf(backups);
    (lines.isEmpty() ? List.of("Backups are off.") : lines).forEach(terminal::line);
  }

  /** None while they are off, and that is no surprise. */
  static List<String> linesOf(JsonNode backups) {
    var lines = new ArrayList<String>();
    if (backups.has("to")) {
      JsonNode last = backups.path("last");
      lines.add(
          "Backups go to %s%s every %s, and %d are kept. %s"
              .formatted(
                  backups.path("to").asText(),
                  backups.has("endpoint") ? " at " + backups.path("endpoint").asText() : "",
                  backups.path("every").asText(),
                  backups.path("keep").asInt(),
                  last.isObject()
                      ? "The last is of %s, and uploaded %d of its %d KiB."
                          .formatted(
                              last.path("at").asText(),
                              last.path("uploaded_bytes").asLong() >> 10,
                              last.path("bytes").asLong() >> 10)
                      : "None is whole yet."));
    }
    if (backups.has("warning")) {
      lines.add("Warning: " + backups.path("warning").asText());
    }
    return lines;
  }
}
