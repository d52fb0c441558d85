package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.sim.script.Script;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.World;
import java.util.Map;
import java.util.function.Consumer;

/** Prepares some workflows: as a client does by their ids, or as the watch for alerts does. */
final class Forewarnings {
  /** A little over a preparation's life. */
  private static final long MAX_LEAD_MILLIS = 75_000;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final FrontDesk desk;
  private final double share;

  Forewarnings(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    dice = world.dice();
    desk = new FrontDesk(cluster);
    share = dice.oneOf(0.0, 0.3, 0.9);
  }

  /** Calls {@code submitter} once, now or after a preparation. */
  void precede(Request.Submit submit, Consumer<Request.Submit> submitter) {
    boolean optedIn =
        cluster.setting.scripts().stream()
            .filter(Script::prepares)
            .anyMatch(script -> script.name().equals(submit.runbook()));
    if (!optedIn || !dice.chance(share)) {
      submitter.accept(submit);
      return;
    }
    long lead = dice.chance(0.1) ? dice.between(55_000, 65_000) : dice.millis(20, 5_000);
    boolean alert = dice.chance(0.35);
    // Few names, so that alerts meet each other's preparations.
    var key = alert ? new WorkflowKey(submit.key().namespace(), "pending") : submit.key();
    Map<String, String> labels = alert ? Map.of("pod", dice.oneOf("x", "y")) : Map.of();
    Json input = dice.chance(0.1) ? Clients.input("d") : submit.input();
    Mode mode = dice.chance(0.5) ? submit.mode() : Mode.SPECULATIVE;
    var prepare = new Request.Prepare(key, submit.runbook(), input, mode, labels, alert ? lead : 0);
    desk.ask(prepare, _ -> {});
    if (dice.chance(0.2)) {
      world.after(dice.millis(20, MAX_LEAD_MILLIS), () -> desk.ask(prepare, _ -> {}));
    }
    world.after(
        lead, alert ? () -> fire(prepare, submit, submitter) : () -> submitter.accept(submit));
  }

  private void fire(Request.Prepare pending, Request.Submit submit, Consumer<Request.Submit> next) {
    desk.ask(
        new Request.ClaimPreparation(pending.key(), pending.labels(), submit.key().id()),
        reply -> {
          Request.Submit laden =
              reply instanceof Reply.Prepared(var handover)
                  ? submit.withHandover(handover)
                  : submit;
          // The coordinator that holds the results may be paused.
          long delay = dice.chance(0.15) ? dice.millis(1_000, MAX_LEAD_MILLIS) : 0;
          world.after(delay, () -> next.accept(laden));
        });
  }
}
