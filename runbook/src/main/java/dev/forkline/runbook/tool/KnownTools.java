package dev.forkline.runbook.tool;

import java.util.Map;
import java.util.Set;

/**
 * The tools that a runbook is checked against.
 *
 * @param effects of those tools whose effect is known
 * @param complete whether there are no others, so that any other name is a mistake
 */
public record KnownTools(Map<String, ToolEffect> effects, Set<String> names, boolean complete) {
  /** Takes every tool on trust. */
  public static final KnownTools OPEN = new KnownTools(Map.of(), Set.of(), false);
}
