package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.sim.oracle.Oracle;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Those on call. They approve, refuse, resolve and stop undoings, slowly and more than once. They
 * never lie about what a tool has done, but they do not wait for a write's sender to stop.
 */
final class People {
  static final String NAME = "oncall";

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Oracle oracle;
  private final FrontDesk desk;
  private final Set<Object> attended = new HashSet<>();

  People(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    dice = world.dice();
    oracle = cluster.oracle;
    desk = new FrontDesk(cluster);
  }

  void onCommit(Batch batch) {
    for (Fact fact : batch.facts()) {
      if (fact instanceof Fact.Advanced advanced && needsPerson(advanced.progress().phase())) {
        attend(advanced.key(), () -> lookAt(advanced.key()));
      } else if (fact instanceof Fact.Advanced advanced && isUndoing(advanced.progress())) {
        if (dice.chance(0.2)) {
          var cancel = new Request.Cancel(advanced.key(), NAME);
          world.after(dice.millis(30, 2_000), () -> desk.ask(cancel, _ -> {}));
        }
      } else if (fact instanceof Fact.WriteChanged(var write) && write.state().detached()) {
        attend(write.order().id(), () -> lookAt(write.order().id()));
      }
    }
  }

  private static boolean isUndoing(Progress progress) {
    return progress.undoing() != null && !progress.status().isEnded();
  }

  private static boolean needsPerson(Phase phase) {
    return phase instanceof Phase.Approving
        || phase instanceof Phase.Listening
        || phase instanceof Phase.Doubting;
  }

  /** Comes back to a subject for as long as {@code look} finds something to do. */
  private void attend(Object subject, BooleanSupplier look) {
    if (attended.add(subject)) {
      world.after(
          dice.millis(30, 8_000),
          () -> {
            attended.remove(subject);
            if (look.getAsBoolean()) {
              attend(subject, look);
            }
          });
    }
  }

  private boolean lookAt(WorkflowKey key) {
    Progress progress = requireNonNull(cluster.logOf(key).committed().progress(key));
    Phase phase = progress.phase();
    if (phase instanceof Phase.Approving approving) {
      desk.ask(new Request.Decide(key, approving.step(), dice.chance(0.85), "", NAME), _ -> {});
    } else if (phase instanceof Phase.Listening listening) {
      new Signallers(cluster).send(key, listening.step());
    } else if (phase instanceof Phase.Doubting) {
      ShownDoubt shown = dice.among(progress.doubts());
      resolve(key, shown.step(), shown.index(), shown.doubt().attempt(), shown.ofWrite());
    }
    return needsPerson(phase);
  }

  /** A step that carried on in doubt still holds its shared key. */
  private boolean lookAt(WriteId id) {
    for (Write write : cluster.logOf(id.workflow()).committed().writes()) {
      Doubt doubt = write.doubt(false);
      if (write.order().id().equals(id) && doubt != null) {
        resolve(id.workflow(), id.step(), oracle.indexOf(id), doubt.attemptOnceCarriedOn(), doubt);
        return true;
      }
    }
    return false;
  }

  private void resolve(
      WorkflowKey shownBy, String step, @Nullable Integer index, int number, Doubt doubt) {
    WriteId write = doubt.write();
    Json effect = oracle.effectOf(write);
    if (effect == null && oracle.isAtTool(write)) {
      return;
    }
    // Long after the last fault, a sender that is still silent is surely gone.
    boolean force = world.strikes(Fault.FORCED_RESOLVE) || world.now() > world.calmAt() + 40_000;
    Boolean sendRest = (doubt.restored() != null && dice.chance(0.3)) ? true : null;
    Boolean newKey = (effect == null && dice.chance(0.3)) ? true : null;
    var word =
        new Request.Resolve(shownBy, step, number, effect, force, NAME, sendRest, index, newKey);
    desk.ask(word, request -> arrives(request, doubt, word), _ -> {});
  }

  private boolean arrives(Request part, Doubt doubt, Request.Resolve word) {
    if (part instanceof Request.SendRest) {
      oracle.sendingRest(part.key());
      return true;
    }
    return part instanceof Request.Get || isStillTrue(doubt, word);
  }

  /** A word that was final when spoken always arrives. A hasty one is taken back if it must be. */
  private boolean isStillTrue(Doubt doubt, Request.Resolve word) {
    WriteId write = doubt.write();
    if (word.output() == null
        && !doubt.senderStopped()
        && (oracle.isAtTool(write) || oracle.effectOf(write) != null)) {
      return false;
    }
    oracle.resolving(write, doubt.attempt(), word);
    return true;
  }
}
