package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.sim.script.ScriptStep;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** After a restore, whatever the old cluster could have written waits for a person's word. */
final class RestoreRules {
  private final World world;
  private final Set<Deed> decided = new HashSet<>();
  private final Set<WorkflowKey> sentOn = new HashSet<>();

  /** The batch of the write whose word first said so. That word covers none that left beside it. */
  private final Map<WorkflowKey, List<Integer>> saidAt = new HashMap<>();

  private Set<Deed> backedUp = Set.of();
  private long restoredAt = Long.MIN_VALUE;

  RestoreRules(World world) {
    this.world = world;
  }

  void restored(History history) {
    restoredAt = world.now();
    backedUp = new HashSet<>(history.deeds.values());
    decided.clear();
    sentOn.clear();
    saidAt.clear();
  }

  void resolving(Deed deed, Request.Resolve word) {
    decided.add(deed);
    if (word.sendRest() != null && word.key().equals(deed.order.id().workflow())) {
      if (!sentOn.contains(word.key()) && !deed.isNotice()) {
        saidAt.put(word.key(), batchOf(deed));
      }
      sendingRest(word.key());
    }
  }

  /** A sharer's word counts only once the key's holder has accepted it. */
  void sendingRest(WorkflowKey workflow) {
    sentOn.add(workflow);
  }

  void checkRelease(Deed deed) {
    // A doubt that arises after the restore is news, which the old cluster cannot have told.
    boolean news = deed.isNotice() && deed.order.args().toString().contains("on_doubt");
    boolean beside =
        deed.course.startedAt < restoredAt
            && batchOf(deed).equals(saidAt.get(deed.order.id().workflow()));
    if (backedUp.contains(deed) || beside || (!news && isFromBefore(deed.course))) {
      require(decided.contains(deed), "after a restore, a person decides before a write", deed);
      world.reachedIf(true, Race.DECIDED_AFTER_RESTORE);
    }
  }

  private static List<Integer> batchOf(Deed deed) {
    return deed.course
        .script
        .groups()
        .batchOf(ScriptStep.indexOf(deed.purpose.step()), deed.purpose.item());
  }

  private boolean isFromBefore(Course course) {
    return !sentOn.contains(course.submission.key())
        && (course.startedAt < restoredAt
            || (course.parent != null && isFromBefore(course.parent)));
  }
}
