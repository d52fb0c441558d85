package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Document;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts back what an {@code apply} has changed before it was stopped. */
final class Undo {
  /** {@code before} is null if the document was new. */
  private record Change(Document document, @Nullable JsonNode before) {}

  private final Cluster cluster;
  private final StoredDefinitions stored;
  private final Terminal terminal;
  private final List<Change> changes = new ArrayList<>();

  Undo(Cluster cluster, StoredDefinitions stored, Terminal terminal) {
    this.cluster = cluster;
    this.stored = stored;
    this.terminal = terminal;
  }

  void add(Document applied, @Nullable JsonNode before) {
    changes.add(new Change(applied, before));
  }

  /**
   * Goes backwards, since a new runbook on an old tool can send what nobody wrote. A tool and its
   * callers are checked against each other, so one may still have to wait for another.
   */
  void run() throws InterruptedException {
    String obstacle = "";
    try {
      for (int left = -1; left != changes.size(); ) {
        left = changes.size();
        for (Change change : List.copyOf(changes).reversed()) {
          try {
            putBack(change);
            changes.remove(change);
          } catch (ForklineException.Refused refused) {
            obstacle = String.valueOf(refused.getMessage());
          }
        }
      }
    } catch (ForklineException.Unavailable lost) {
      obstacle = String.valueOf(lost.getMessage());
    }
    for (Change change : changes) {
      terminal.note(
          "%s has changed, and could not be put back: %s"
              .formatted(StoredDefinitions.label(change.document()), obstacle));
    }
  }

  private void putBack(Change change) throws InterruptedException {
    Document document = change.document();
    String label = StoredDefinitions.label(document);
    Request route = stored.route(document);
    // An older node stores the keys sorted.
    List<String> own =
        List.of(document.source().digest(), Json.of(document.source().tree()).digest());
    if (!own.contains(cluster.send(route).path("digest").asText())) {
      terminal.note(label + " is left as it is, since someone else has changed it meanwhile.");
      return;
    }
    JsonNode before = change.before();
    if (before == null) {
      cluster.send(route.delete());
    } else {
      cluster.send(route.with("allow_unused_args", true).put(before));
    }
    terminal.note(label + (before == null ? " is deleted again." : " is put back as it was."));
  }
}
