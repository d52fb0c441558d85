package dev.forkline.coordinator.catalog;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.port.RunbookVersion;
import dev.forkline.core.shard.term.ToolChoice;
import dev.forkline.core.state.Program;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.arguments.LostParameters;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Links an older version of a runbook for a new workflow. It must be one that could be applied
 * today, and it makes the same requests as that version's open workflows do.
 */
final class OlderVersions {
  private OlderVersions() {}

  /** {@code beside} gives the tools that stood beside it last, as far as they are known. */
  static RunbookVersion link(
      Definition version, Namespace in, Function<String, @Nullable Tool> beside) {
    Json source = version.source();
    var tools = new HashMap<String, Json>();
    for (String name : Runbook.of(source).tools()) {
      Tool now = in.tool(name);
      if (now == null) {
        return unfit("tool \"" + name + "\" has been deleted.");
      }
      Tool then = requireNonNullElse(beside.apply(name), now);
      if ((then.effect() == ToolEffect.WRITE) != (now.effect() == ToolEffect.WRITE)) {
        return unfit("tool \"" + name + "\" has become a " + now.effect().word() + ".");
      }
      tools.put(name, ToolChoice.of(now, then, now).source());
    }
    var known = new KnownTools(in.effects(), in.tools().keySet(), true);
    var mistakes = new ArrayList<>(Runbook.check(source.tree(), known));
    mistakes.removeIf(Mistake::isFlaw);
    mistakes.addAll(UnusedArgs.in(source, in::tool));
    mistakes.addAll(LostParameters.in(source, beside, in::tool));
    return mistakes.isEmpty()
        ? new RunbookVersion.Fit(version.version(), Program.of(source, tools))
        : unfit("at " + mistakes.getFirst().at() + ", " + mistakes.getFirst().cause());
  }

  private static RunbookVersion unfit(String cause) {
    return new RunbookVersion.Unfit("no longer fits its tools: " + cause);
  }
}
