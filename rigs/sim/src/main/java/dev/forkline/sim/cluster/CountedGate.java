package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.Quota;
import dev.forkline.core.guard.SeatLog;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that leaders end each permit once, and settle each speculative one once. */
final class CountedGate implements CallGate {
  private final World world;
  private final CallGate gate;
  private final @Nullable GateRules rules;
  private final Runnable onSpeculation;
  private final Runnable onUnjudged;
  private final Consumer<Target> onHedge;
  private final Set<Target> shed = new HashSet<>();
  private int outstanding;

  /** {@code onHedge} runs as a hedge's order leaves its leader. */
  CountedGate(
      World world,
      CallGate gate,
      @Nullable GateRules rules,
      Runnable onSpeculation,
      Runnable onUnjudged,
      Consumer<Target> onHedge) {
    this.onHedge = onHedge;
    this.onSpeculation = onSpeculation;
    this.onUnjudged = onUnjudged;
    this.world = world;
    this.gate = gate;
    this.rules = rules;
  }

  int outstanding() {
    return outstanding;
  }

  @Override
  public double busyness(String namespace, Tool tool, long now) {
    return gate.busyness(namespace, tool, now);
  }

  @Override
  public boolean countsExactly(Tool tool) {
    return gate.countsExactly(tool);
  }

  @Override
  public Permit confirmed(Target target, long workflowStartedAt, Runnable onGrant, long now) {
    world.reachedIf(shed.contains(target), Race.SHED_THEN_CONFIRMED);
    var counted =
        new Counted(
            target.tool().name(), gate.confirmed(target, workflowStartedAt, onGrant, now), false);
    if (rules != null) {
      rules.checkConfirmed(target, counted, now);
    }
    return counted;
  }

  @Override
  public @Nullable Permit extra(Target target, Bid bid, long now) {
    Permit permit = world.strikes(Fault.GUESS_SHED) ? null : gate.extra(target, bid, now);
    if (permit == null) {
      shed.add(target);
      return null;
    }
    if (rules != null) {
      rules.checkExtra(target, now);
    }
    onSpeculation.run();
    var counted = new Counted(target.tool().name(), permit, !bid.early());
    counted.hedged = bid.hedge() ? target : null;
    return counted;
  }

  @Override
  public boolean takesRetry(Target target, boolean rested, long now) {
    return gate.takesRetry(target, rested, now);
  }

  @Override
  public boolean sharedItsLimitWithExtraCalls(Target target, long since) {
    return gate.sharedItsLimitWithExtraCalls(target, since);
  }

  @Override
  public void creditHint(Target target, long now) {
    gate.creditHint(target, now);
  }

  @Override
  public boolean expectsRoom(Target target) {
    return gate.expectsRoom(target);
  }

  @Override
  public Permit adopted(ToolId tool, Quota quota, long now) {
    return new Counted(tool.name(), gate.adopted(tool, quota, now), false);
  }

  @Override
  public void seated(int shard, long term, SeatLog log, long now) {
    gate.seated(shard, term, log, now);
  }

  @Override
  public void heardOf(int shard, long term) {
    gate.heardOf(shard, term);
  }

  @Override
  public void tookOver(int shard, long now) {
    gate.tookOver(shard, now);
  }

  @Override
  public void resigned(int shard, long now) {
    gate.resigned(shard, now);
  }

  @Override
  public @Nullable String refusal(
      String namespace, Set<String> tools, Priority priority, long now) {
    return gate.refusal(namespace, tools, priority, now);
  }

  private final class Counted implements Permit {
    private final String tool;
    private final Permit permit;
    private boolean unsettled;
    private boolean ended;
    private @Nullable Target hedged;

    Counted(String tool, Permit permit, boolean speculative) {
      this.tool = tool;
      this.permit = permit;
      unsettled = speculative;
      outstanding += speculative ? 2 : 1;
    }

    @Override
    public boolean isGranted() {
      return permit.isGranted();
    }

    @Override
    public void dispatched() {
      permit.dispatched();
      if (hedged != null) {
        onHedge.accept(hedged);
      }
    }

    @Override
    public boolean lacksOnlyAPlace() {
      return permit.lacksOnlyAPlace();
    }

    @Override
    public boolean wasCrowdedOut() {
      return permit.wasCrowdedOut();
    }

    @Override
    public boolean isUnjudged() {
      boolean unjudged = permit.isUnjudged();
      if (unjudged) {
        onUnjudged.run();
      }
      return unjudged;
    }

    @Override
    public void blameGuesses(long now) {
      permit.blameGuesses(now);
    }

    @Override
    public void settle(boolean needed, long now) {
      require(unsettled, "a speculative permit is settled once", tool);
      unsettled = false;
      outstanding--;
      permit.settle(needed, now);
    }

    @Override
    public void end(@Nullable Outcome outcome, long tookMillis, long now) {
      require(!ended, "a permit is ended once", tool);
      ended = true;
      outstanding--;
      permit.end(outcome, tookMillis, now);
    }
  }
}
