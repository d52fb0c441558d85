package dev.forkline.core.growth;

import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gives each child the programs of its workflows, once. A history outlasts its program, which the
 * parent may store again at any time before its seal.
 */
final class ProgramExport {
  private record Need(int child, String digest) {}

  private final Store store;
  private final Crates crates;
  private final Set<Need> sent = new HashSet<>();

  /** With the start of a workflow that has the need. */
  private final Map<Need, Long> unmet = new LinkedHashMap<>();

  ProgramExport(Store store, Crates crates) {
    this.store = store;
    this.crates = crates;
  }

  void addFor(Submission workflow, int child) {
    var need = new Need(child, workflow.program());
    if (!meet(need, workflow.startedAt())) {
      unmet.put(need, workflow.startedAt());
    }
  }

  /** A leader that finds a lost program stores it without starting a workflow. */
  void addFoundSince() {
    unmet.entrySet().removeIf(each -> meet(each.getKey(), each.getValue()));
  }

  private boolean meet(Need need, long usedAt) {
    Program program = sent.contains(need) ? null : store.program(need.digest());
    if (program != null) {
      crates.add(need.child(), new Fact.ProgramKept(program, usedAt), program.bytes());
      sent.add(need);
    }
    return sent.contains(need);
  }
}
