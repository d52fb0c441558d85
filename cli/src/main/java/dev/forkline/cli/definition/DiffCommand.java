package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.YamlText;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "diff",
    description = {
      "Show what apply would change, and change nothing. It needs only the role read.",
      "It exits with 0 if nothing would change, with 1 if anything would, and with more on an error."
    },
    exitCodeOnExecutionException = Exit.USAGE)
public final class DiffCommand extends ApplyingCommand {
  private static final int DIFFERS = 1;
  private static final int CONTEXT_LINES = 3;

  /** Comparing takes time by the square of the lines that differ. */
  private static final int MAX_COMPARED_LINES = 40_000;

  @Override
  boolean isDryRun() {
    return true;
  }

  @Override
  int report(Cluster cluster, List<Document> documents, JsonNode answer)
      throws InterruptedException {
    boolean same = answer.path("changes").isEmpty() && answer.path("adopted").isEmpty();
    if (json) {
      terminal.json(answer);
    } else if (same) {
      terminal.note("Nothing would change.");
    } else {
      print(cluster, documents, answer);
    }
    return same ? Exit.OK : DIFFERS;
  }

  private void print(Cluster cluster, List<Document> documents, JsonNode answer)
      throws InterruptedException {
    Map<DefinitionId, Json> sources =
        documents.stream().collect(Collectors.toMap(Document::id, Document::source));
    for (JsonNode change : answer.path("changes")) {
      DefinitionId id = idOf(change);
      String fate = change.path("change").asText();
      terminal.line(id + " would be " + fate);
      Json stored =
          fate.equals("created")
              ? null
              : StoredDefinitions.sourceIn(cluster.send(route(id.kind().plural(), id.name())));
      compare(stored, sources.get(id));
    }
    for (JsonNode adopted : answer.path("adopted")) {
      String from = adopted.has("from") ? " from " + adopted.path("from").asText() : "";
      terminal.line(idOf(adopted) + " would pass" + from + " to " + owner);
    }
  }

  private void compare(@Nullable Json stored, @Nullable Json given) {
    boolean both = stored != null && given != null;
    List<String> before = linesOf(stored, both);
    List<String> after = linesOf(given, both);
    if (both && before.size() + after.size() > MAX_COMPARED_LINES) {
      terminal.line("It is too long to compare line by line.");
      return;
    }
    UnifiedDiffUtils.generateUnifiedDiff(
            "", "", before, DiffUtils.diff(before, after), CONTEXT_LINES)
        .stream()
        .skip(2) // The names of two files.
        .forEach(terminal::line);
  }

  /** A runbook may change only in its copies of those that it includes. */
  private static List<String> linesOf(@Nullable Json source, boolean withCopies) {
    return source == null
        ? List.of()
        : YamlText.of(withCopies ? source : Includes.written(source)).lines().toList();
  }
}
