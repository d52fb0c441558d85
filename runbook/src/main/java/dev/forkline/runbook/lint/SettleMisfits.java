package dev.forkline.runbook.lint;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Wording;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.document.Field;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong between a valid write tool and the read that its {@code settle} names. */
public final class SettleMisfits {
  private SettleMisfits() {}

  public static List<Mistake> in(
      Json writeTool, KnownTools known, Function<String, @Nullable Tool> tools) {
    var mistakes = new ArrayList<Mistake>();
    Field root = Field.root(writeTool.tree(), "a tool", mistakes);
    Field settle = root.get("settle");
    Field name = settle.get("tool");
    if (!name.present()) {
      return mistakes;
    }
    String check = name.node().asText();
    Tool read = tools.apply(check);
    if (known.complete() && !known.names().contains(check)) {
      name.reject(
          "no tool is named " + Wording.quote(check) + ".",
          Wording.fix(check, known.names(), "Define it first, or with this one."));
    } else if (known.effects().get(check) == ToolEffect.WRITE
        || check.equals(root.get("name").node().asText())) {
      name.reject(
          "a check only reads, but " + Wording.quote(check) + " is a write.", "Name a read tool.");
    } else if (read != null) {
      UnusedArgs.inCheck(settle.get("args"), read);
    }
    return mistakes;
  }
}
