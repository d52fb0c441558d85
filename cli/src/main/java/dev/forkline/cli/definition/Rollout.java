package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.runbook.file.Document;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Sends an {@code apply}'s documents, and leaves as few as it can half way if one is stopped. */
final class Rollout {
  private final Cluster cluster;
  private final StoredDefinitions stored;
  private final Terminal terminal;
  private final BiConsumer<Document, JsonNode> onApplied;
  private final Undo undo;
  private final Set<String> runbooks;

  /** Those that have not been tried, tools first. */
  private final List<Document> waiting;

  /** Those that differ from what was stored, and are not known to be applied. */
  private final List<Document> unapplied;

  Rollout(
      Cluster cluster,
      StoredDefinitions stored,
      Terminal terminal,
      List<Document> documents,
      BiConsumer<Document, JsonNode> onApplied) {
    this.cluster = cluster;
    this.stored = stored;
    this.terminal = terminal;
    this.onApplied = onApplied;
    undo = new Undo(cluster, stored, terminal);
    runbooks =
        documents.stream()
            .filter(document -> document.kind() == Document.Kind.RUNBOOK)
            .map(Document::name)
            .collect(Collectors.toSet());
    waiting = new ArrayList<>(documents);
    waiting.sort(Comparator.comparing(Document::kind));
    unapplied = new ArrayList<>(waiting);
    unapplied.removeIf(stored::has);
  }

  void run() throws InterruptedException {
    while (!waiting.isEmpty()) {
      Document document = waiting.getFirst();
      try {
        apply(document);
      } catch (ForklineException e) {
        if (isInDoubt(e)) {
          noteDoubt(document);
        } else if (!undo.isEmpty()) {
          retreat(document);
        }
        noteWhatStays();
        terminal.note(
            "%s:%d: stopped at %s:"
                .formatted(document.file(), document.line(), StoredDefinitions.label(document)));
        throw e;
      }
    }
  }

  private void apply(Document document) throws InterruptedException {
    waiting.remove(document);
    JsonNode before = stored.documentUnlike(document);
    JsonNode applied = send(stored.route(document).put(document.source().tree()));
    if (unapplied.remove(document)) {
      undo.add(document, before);
    }
    onApplied.accept(document, applied);
  }

  /** A tool may stop using an argument if the runbooks that pass it are about to be replaced. */
  private JsonNode send(Request put) throws InterruptedException {
    try {
      return cluster.send(put);
    } catch (ForklineException.Refused refused) {
      List<String> callers =
          refused.problem().path("runbooks").valueStream().map(JsonNode::asText).toList();
      if (callers.isEmpty() || !runbooks.containsAll(callers)) {
        throw refused;
      }
      return cluster.send(put.with("allow_unused_args", true));
    }
  }

  private void retreat(Document stoppedAt) throws InterruptedException {
    undo.addRefused(stoppedAt);
    try {
      // A runbook can be sent only once all the tools are in.
      if (stoppedAt.kind() == Document.Kind.TOOL || applyCallersOfWhatStays()) {
        undo.run();
      }
    } catch (ForklineException e) {
      terminal.note("Nothing more could be put back: " + e.getMessage());
    }
  }

  /** They would otherwise be old runbooks on new tools. False if one has ended in doubt. */
  private boolean applyCallersOfWhatStays() throws InterruptedException {
    for (var next = nextCaller(); next.isPresent(); next = nextCaller()) {
      try {
        apply(next.get());
      } catch (ForklineException e) {
        if (isInDoubt(e)) {
          noteDoubt(next.get());
          return false;
        }
        undo.addRefused(next.get());
        terminal.note(StoredDefinitions.label(next.get()) + " is stopped too: " + e.getMessage());
      }
    }
    return true;
  }

  private Optional<Document> nextCaller() throws InterruptedException {
    Ties ties = undo.ties();
    return waiting.stream()
        .filter(document -> !stored.has(document) && ties.bind(StoredDefinitions.label(document)))
        .findFirst();
  }

  private static boolean isInDoubt(ForklineException failure) {
    return failure instanceof ForklineException.Unavailable lost && lost.inDoubt();
  }

  /** It may yet take effect, and a new runbook on an old tool can send what nobody wrote. */
  private void noteDoubt(Document document) {
    unapplied.remove(document);
    terminal.note(
        StoredDefinitions.label(document)
            + " may or may not be applied, so nothing is put back. Apply the files again.");
  }

  private void noteWhatStays() {
    if (undo.isEmpty()) {
      return;
    }
    terminal.note("The files are applied only in part. Applied: " + labels(undo.documents()) + ".");
    if (!unapplied.isEmpty()) {
      terminal.note("Not applied: " + labels(unapplied) + ".");
    }
    terminal.note(
        "An old runbook that calls a new tool can send what neither means. Hold its writes until"
            + " the files are applied in full.");
  }

  private static String labels(List<Document> documents) {
    return documents.stream().map(StoredDefinitions::label).collect(Collectors.joining(", "));
  }
}
