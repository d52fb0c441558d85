package dev.forkline.runbook.lint;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.NewerFields;
import dev.forkline.runbook.model.Runbook;
import java.util.Optional;

/**
 * Finds what a node of an older format could not load in a valid definition. Every node parses the
 * source for itself, so such a definition must wait for the end of an upgrade.
 */
public final class NewerSyntax {
  private NewerSyntax() {}

  /** The name of a field that a node of format 5 could not load. */
  public static Optional<String> in(Json definition) {
    return NewerFields.in(definition)
        .or(() -> Optional.of("workflow.url").filter(_ -> readsUrl(definition)));
  }

  private static boolean readsUrl(Json definition) {
    String text = definition.toString();
    return definition.tree().has("steps")
        && text.contains("workflow")
        && text.contains("url")
        && Runbook.of(definition).readsUrl();
  }
}
