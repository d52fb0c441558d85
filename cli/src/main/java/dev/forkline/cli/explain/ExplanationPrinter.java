package dev.forkline.cli.explain;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.cli.terminal.Terminal;
import dev.forkline.core.explain.CriticalPath;
import dev.forkline.core.explain.Explanation;
import dev.forkline.core.explain.Suggestion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Prints an explanation for a person. */
final class ExplanationPrinter {
  private ExplanationPrinter() {}

  static void print(Explanation it, Terminal terminal) {
    var table = new ArrayList<List<String>>();
    table.add(List.of("STEP", "KIND", "TOOL", "READS", "AFTER", "TAKES", "GUESSED"));
    for (Explanation.Row row : it.steps()) {
      table.add(
          List.of(
              row.id(),
              row.kind(),
              requireNonNullElse(row.tool(), "-"),
              row.reads().isEmpty() ? "-" : String.join(", ", row.reads()),
              requireNonNullElse(row.after(), "-"),
              row.millis() == null ? "-" : row.millis() + " ms",
              row.accuracy() == null ? "-" : Math.round(100 * row.accuracy()) + "%"));
    }
    terminal.table(table);
    terminal.line("");
    terminal.line(
        "Critical path, if no step is skipped or retried, and without waits and approvals:");
    terminal.table(
        List.of(
            line(it.unit(), "one step at a time", it.serial()),
            line(it.unit(), "without guesses", it.parallel()),
            line(it.unit(), "every guess right", it.speculative())));
    if (!it.unmeasured().isEmpty()) {
      terminal.line(
          "Counted as one call, though each may make many: " + String.join(", ", it.unmeasured()));
    }
    terminal.line("");
    terminal.line(
        it.brakes().isEmpty()
            ? "With right guesses, every read starts at once. A write waits for all steps before it."
            : "What keeps it from going faster:");
    it.brakes().forEach(brake -> terminal.line("  - " + brake));
    if (!it.advice().isEmpty()) {
      terminal.line("");
      terminal.line("What to change, and what each change saves by itself:");
      it.advice().forEach(advice -> terminal.line("  - " + saving(advice) + advice.text()));
    }
    it.sharing().lines().forEach(terminal::line);
    if (!it.safety().isEmpty()) {
      terminal.line("");
      it.safety().forEach(terminal::line);
    }
  }

  private static String saving(Suggestion advice) {
    Long millis = advice.savesMillis();
    Long calls = advice.savesCalls();
    if (millis != null) {
      return String.format(Locale.ROOT, "%.1f s: ", millis / 1e3);
    }
    return calls == null ? "" : calls + (calls == 1 ? " call's time: " : " calls' time: ");
  }

  private static List<String> line(String unit, String label, CriticalPath schedule) {
    return List.of("  " + label, schedule.time() + " " + unit, String.join(" > ", schedule.path()));
  }
}
