package dev.forkline.core.shard.reads;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.Quota;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.speculation.Planner.Want;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolAddress;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps a sure read from taking the place or the token that an earlier step has yet to ask for. A
 * call cannot be taken back, and a deadline runs on while that step waits.
 */
public final class EarlyReads {
  private EarlyReads() {}

  public static List<Want> harmless(
      List<Want> wants, WorkflowReads reads, Prefix prefix, CallGate gate, Catalog catalog) {
    if (!reads.hasDeadline() || wants.isEmpty()) {
      return wants;
    }
    var sure = new BitSet();
    wants.stream().filter(Want::sure).forEach(want -> sure.set(want.version().step()));
    var asked = (BitSet) sure.clone();
    for (ReadCall call : reads.calls()) {
      if (call.output() != null && !call.wasGuessed()) {
        asked.set(call.version().step());
      }
    }
    var held = new BitSet();
    sure.stream().filter(step -> overtakes(step, asked, prefix, gate)).forEach(held::set);
    sure.stream().filter(step -> starves(step, wants, prefix, gate, catalog)).forEach(held::set);
    return wants.stream().filter(want -> !held.get(want.version().step())).toList();
  }

  private static boolean overtakes(int read, BitSet asked, Prefix prefix, CallGate gate) {
    List<Step> steps = prefix.runbook().steps();
    Tool tool = prefix.tool(steps.get(read));
    if (tool.maxRate() == 0 && !gate.countsExactly(tool)) {
      return false;
    }
    for (int index = prefix.length() + 1; index < read; index++) {
      Step earlier = steps.get(index);
      if (!asked.get(index)
          && earlier.tool() != null
          && sharesALimit(tool, prefix.tool(earlier), gate)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether it would take most of a limit that may be needed again: for a retry or a further item
   * of an earlier step, or by itself once its reply is too old.
   */
  private static boolean starves(
      int read, List<Want> wants, Prefix prefix, CallGate gate, Catalog catalog) {
    List<Step> steps = prefix.runbook().steps();
    Tool tool = prefix.tool(steps.get(read));
    if (read <= prefix.length() || (tool.maxRate() == 0 && !gate.countsExactly(tool))) {
      return false;
    }
    var sharers = new BitSet();
    steps.subList(prefix.length(), read + 1).stream()
        .filter(step -> step.tool() != null && sharesALimit(tool, prefix.tool(step), gate))
        .forEach(step -> sharers.set(step.index()));
    long calls = wants.stream().filter(it -> it.sure() && sharers.get(it.version().step())).count();
    if (2 * calls <= roomAt(tool, catalog)) {
      return false;
    }
    long deadline = prefix.runbook().deadlineMillis();
    return sharers.cardinality() > 1
        || (tool.maxRate() > 0
            && tool.freshForMillis() < deadline
            && 1_000 * calls / tool.maxRate() > Backoff.patientUntil(0, deadline));
  }

  private static double roomAt(Tool tool, Catalog catalog) {
    double room =
        catalog.serverLimits().getOrDefault(ToolAddress.of(tool).server(), Integer.MAX_VALUE);
    room = tool.maxConcurrency() > 0 ? Math.min(room, tool.maxConcurrency()) : room;
    return tool.maxRate() > 0 ? Math.min(room, Quota.of(tool).burst()) : room;
  }

  private static boolean sharesALimit(Tool limited, Tool other, CallGate gate) {
    return limited.name().equals(other.name())
        || (gate.countsExactly(other)
            && ToolAddress.of(limited).server().equals(ToolAddress.of(other).server()));
  }
}
