package dev.forkline.sim.oracle;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.HashSet;
import java.util.Set;

/**
 * What a pool's line may cost while it moves bytes and nothing else is wrong: only time. The other
 * rules see to it that no step fails unsent and no write goes in doubt.
 */
public final class LineRules {
  /** For an order that passes every payload. */
  private static final long PASSING_MILLIS = 1_000;

  private final World world;
  private final History history;
  private final boolean applies;
  private final Set<CallId> outputs = new HashSet<>();
  private final Set<CallId> unwanted = new HashSet<>();

  LineRules(World world, History history, boolean applies) {
    this.world = world;
    this.history = history;
    this.applies = applies;
  }

  /** An order is put on the line. */
  public void ordered(ToWorker order) {
    if (!applies) {
      return;
    }
    switch (order) {
      case ToWorker.Read read -> checkRead(read);
      case ToWorker.StageRead staged -> checkRead(staged.read());
      case ToWorker.Release release -> checkWrite(release.write());
      case ToWorker.StageWrite staged -> checkWrite(staged.write());
      case ToWorker.Forget(var calls) -> unwanted.addAll(calls);
      case ToWorker.Withdraw(var call) -> unwanted.add(call);
      default -> {}
    }
  }

  /**
   * An early read may grow too old. A hedge is a second copy, and under a rate is not known yet.
   */
  private void checkRead(ToWorker.Read read) {
    ToolCall call = read.call();
    boolean hedged =
        Tool.of(call.tool()).maxRate() > 0
            || history.hedges.stream().anyMatch(hedge -> hedge.args().equals(call.args()));
    if (!call.isEarly() && !hedged) {
      require(
          !history.readsOnLines.containsValue(read.version()),
          "no read crosses its line twice",
          call);
      history.readsOnLines.put(call.id(), read.version());
    }
  }

  private void checkWrite(WriteId write) {
    Deed deed = history.deeds.get(write);
    int crossings = history.crossings.merge(write, 1, Integer::sum);
    require(
        crossings <= 1 + (deed == null ? 0 : deed.sent.size()),
        "a write crosses its line once for each time that it is sent",
        write);
  }

  public void arrived(ToWorker order, long queuedAt) {
    world.reachedIf(order instanceof ToWorker.GoRead, Race.LATE_READ_GOES_AHEAD);
    require(
        !applies || order.released() == null || world.now() - queuedAt <= PASSING_MILLIS,
        "no write waits for its line after its leader's last look",
        order);
  }

  /** A report is put on the line. */
  public void reported(FromWorker report) {
    if (!applies) {
      return;
    }
    switch (report) {
      case FromWorker.ReadEnded(var call, Outcome.NotSent _, _) ->
          require(unwanted.contains(call), "no read expires on its way", call);
      case FromWorker.ReadEnded(var call, Outcome.Succeeded _, _) ->
          require(outputs.add(call), "no output crosses its line twice", call);
      case FromWorker.WriteEnded(var call, _, Outcome.Succeeded _, _, _) ->
          require(outputs.add(call), "no output crosses its line twice", call);
      default -> {}
    }
  }

  public void arrived(FromWorker report) {
    if (report instanceof FromWorker.ReadEnded
        || report instanceof FromWorker.ReadDropped
        || report instanceof FromWorker.ReadOverdue) {
      report.subjects().forEach(history.readsOnLines::remove);
    }
  }
}
