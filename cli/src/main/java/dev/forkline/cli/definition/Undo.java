package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.file.Document;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts back what an {@code apply} has changed before it was stopped, where that is safe. */
final class Undo {
  /** {@code before} is null if the document was new. */
  private record Change(Document document, @Nullable JsonNode before) {}

  private final Cluster cluster;
  private final StoredDefinitions stored;
  private final Terminal terminal;
  private final List<Change> changes = new ArrayList<>();
  private final List<String> refusedRunbooks = new ArrayList<>();

  Undo(Cluster cluster, StoredDefinitions stored, Terminal terminal) {
    this.cluster = cluster;
    this.stored = stored;
    this.terminal = terminal;
  }

  void add(Document applied, @Nullable JsonNode before) {
    changes.add(new Change(applied, before));
  }

  void addRefused(Document document) {
    if (document.kind() == Document.Kind.RUNBOOK) {
      refusedRunbooks.add(StoredDefinitions.label(document));
    }
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }

  /** Those that are changed, and not put back. */
  List<Document> documents() {
    return changes.stream().map(Change::document).toList();
  }

  Ties ties() throws InterruptedException {
    Ties ties = stored.ties();
    ties.addRefused(refusedRunbooks);
    for (Change change : changes) {
      Document document = change.document();
      JsonNode before = change.before();
      if (document.kind() == Document.Kind.TOOL) {
        ties.addChangedTool(document.name(), before != null);
      } else {
        ties.addRunbook(document.name(), Runbook.of(document.source()).tools(), true);
        if (before != null) {
          ties.addRunbook(document.name(), Runbook.of(Json.of(before)).tools(), false);
        }
      }
    }
    return ties;
  }

  /**
   * Takes each group backwards and skips nothing in it, so that it is only ever in a state that the
   * {@code apply} has passed through.
   */
  void run() throws InterruptedException {
    Ties ties = ties();
    var stopped = new HashSet<String>();
    for (Change change : List.copyOf(changes).reversed()) {
      String label = StoredDefinitions.label(change.document());
      if (ties.bind(label)) {
        terminal.note(
            label + " stays as applied, since a workflow may have begun with a new runbook.");
      } else if (stopped.contains(label)) {
        terminal.note(label + " stays as applied, since it goes with one that is not put back.");
      } else if (!tryToPutBack(change)) {
        stopped.addAll(ties.group(label));
      }
    }
  }

  private boolean tryToPutBack(Change change) throws InterruptedException {
    try {
      return putBack(change);
    } catch (ForklineException.Refused refused) {
      terminal.note(
          "%s has changed, and could not be put back: %s"
              .formatted(StoredDefinitions.label(change.document()), refused.getMessage()));
      return false;
    } catch (ForklineException.Unavailable lost) {
      if (lost.inDoubt()) {
        changes.remove(change);
        terminal.note(StoredDefinitions.label(change.document()) + " may or may not be put back.");
      }
      throw lost;
    }
  }

  private boolean putBack(Change change) throws InterruptedException {
    Document document = change.document();
    String label = StoredDefinitions.label(document);
    Request route = stored.route(document);
    // An older node stores the keys sorted.
    List<String> own =
        List.of(document.source().digest(), Json.of(document.source().tree()).digest());
    if (!own.contains(cluster.send(route).path("digest").asText())) {
      terminal.note(label + " is left as it is, since someone else has changed it meanwhile.");
      changes.remove(change);
      return false;
    }
    JsonNode before = change.before();
    if (before == null) {
      cluster.send(route.delete());
    } else {
      cluster.send(route.with("allow_unused_args", true).put(before));
    }
    terminal.note(label + (before == null ? " is deleted again." : " is put back as it was."));
    changes.remove(change);
    return true;
  }
}
