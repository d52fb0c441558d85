package dev.forkline.runbook.file;

import dev.forkline.runbook.Json;
import java.util.Locale;

/**
 * A tool or a runbook with no mistakes.
 *
 * @param source canonical, and ready for {@code Tool.of} or {@code Runbook.of}. A runbook's has
 *     those that it includes.
 */
public record Document(Kind kind, String name, Json source, String file, int line) {
  public enum Kind {
    TOOL,
    RUNBOOK;

    /** The kind as a document spells it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
