package dev.forkline.runbook.file;

import dev.forkline.runbook.Json;
import java.util.Locale;

/**
 * A definition with no mistakes.
 *
 * @param source canonical, and ready for {@code Tool.of}, {@code Runbook.of} or {@code Trigger.of}.
 *     A runbook's has those that it includes.
 * @param written canonical too, with only what its author wrote
 */
public record Document(Kind kind, String name, Json source, Json written, String file, int line) {
  /** In the order in which they depend on each other. */
  public enum Kind {
    TOOL,
    RUNBOOK,
    ROUTE;

    /** The kind as a document spells it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Its path in the API, and the name of its lists there. */
    public String plural() {
      return word() + "s";
    }

    /** Whether it is a {@link dev.forkline.runbook.route.Trigger}. */
    public boolean isTrigger() {
      return this != TOOL && this != RUNBOOK;
    }
  }

  public DefinitionId id() {
    return new DefinitionId(kind, name);
  }
}
