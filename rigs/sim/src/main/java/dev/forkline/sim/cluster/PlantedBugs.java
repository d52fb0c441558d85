package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.shard.Quarantine;
import dev.forkline.core.shard.WorkflowBug;
import dev.forkline.core.state.WriteId;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Throws at one node's leaders in the middle of their work for a workflow: now and then, and every
 * time that one namespace uses one tool. Some time after the other faults, an upgrade mends it.
 */
final class PlantedBugs {
  static final long MENDED_AFTER_CALM_MILLIS = 20_000;

  private static final class PlantedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Cluster cluster;
  private final World world;
  private final Map<Integer, Quarantine> suspects = new HashMap<>();

  /**
   * The notices that threw while a leader loaded. The next one has its term and its millisecond, as
   * on no real node, and so can give the same name to a notice of its own.
   */
  private final Set<WriteId> unlogged = new HashSet<>();

  PlantedBugs(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  /** Any exception that was not planted fails the seed. */
  Quarantine suspectsOf(int shard) {
    if (isMended()) {
      return Quarantine.none();
    }
    return suspects.computeIfAbsent(
        shard, _ -> new Quarantine(thrown -> !(thrown instanceof PlantedException), _ -> {}));
  }

  private boolean isMended() {
    return !world.mix().has(Fault.WORKFLOW_BUG)
        || world.now() >= world.calmAt() + MENDED_AFTER_CALM_MILLIS;
  }

  /** {@code tool} is a namespace and a name, if the leader asks for a definition. */
  void maybeThrow(@Nullable String tool) {
    if (!isMended()
        && ((tool != null && tool.equals(cluster.brokenTool)) || world.strikes(Fault.WORKFLOW_BUG))
        && isInAMove()) {
      cluster.oracle.leaderThrew();
      throw new PlantedException();
    }
  }

  /** A leader's other work has no workflow to blame. A planner's exceptions have their own rule. */
  private static boolean isInAMove() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .takeWhile(name -> !name.endsWith("RationedLookahead"))
                    .anyMatch(Quarantine.class.getName()::equals));
  }

  /** A leader has given up. Each such term must bring its node nearer to serving. */
  void met(WorkflowBug bug) {
    world.reachedIf(true, Race.MOVE_THROWS);
    boolean namesake = unlogged.remove(bug.write);
    require(bug.isAvoidable() || namesake, "a workflow that throws stops no other", bug);
  }

  void metWhileLoading(WorkflowBug bug) {
    met(bug);
    if (bug.isAvoidable() && bug.write != null && bug.write.isNotice()) {
      unlogged.add(bug.write);
    }
  }
}
