package dev.forkline.core.shard.reads;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.shard.progress.Prefix;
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
      List<Want> wants, WorkflowReads reads, Prefix prefix, CallGate gate) {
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

  private static boolean sharesALimit(Tool limited, Tool other, CallGate gate) {
    return limited.name().equals(other.name())
        || (gate.countsExactly(other)
            && ToolAddress.of(limited).server().equals(ToolAddress.of(other).server()));
  }
}
