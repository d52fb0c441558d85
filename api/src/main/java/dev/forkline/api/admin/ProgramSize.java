package dev.forkline.api.admin;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.util.Collection;
import java.util.Objects;

/** Refuses a definition after which a runbook would be too large to start. */
final class ProgramSize {
  private ProgramSize() {}

  static void checkRunbook(Namespace in, Json source, Collection<String> tools) {
    if (bytes(in, source, tools) > Limits.MAX_PROGRAM_BYTES) {
      throw ProblemException.invalid("This runbook and its tools hold more than 16 MiB together.");
    }
  }

  /** A tool that does not grow is never refused, so that a runbook can be brought back within. */
  static void checkTool(Namespace in, String name, Json source) {
    Namespace.ToolEntry old = in.tools().get(name);
    long growth = old == null ? 0 : source.size() - old.current().source().size();
    in.runbooks()
        .forEach(
            (caller, runbook) -> {
              if (growth > 0
                  && runbook.tools().contains(name)
                  && bytes(in, runbook.current().source(), runbook.tools()) + growth
                      > Limits.MAX_PROGRAM_BYTES) {
                throw new ProblemException(
                    409,
                    "Runbook %s and its tools would hold more than 16 MiB together."
                        .formatted(caller));
              }
            });
  }

  private static long bytes(Namespace in, Json runbook, Collection<String> tools) {
    return runbook.size()
        + tools.stream()
            .map(in.tools()::get)
            .filter(Objects::nonNull)
            .mapToLong(tool -> tool.current().source().size())
            .sum();
  }
}
