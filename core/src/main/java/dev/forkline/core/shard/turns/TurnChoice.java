package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Phase;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import org.jspecify.annotations.Nullable;

/** Chooses the kind of {@link Turn} for a workflow's next step. Nothing else names the kinds. */
public record TurnChoice(Context context, TurnHost host, Writes writes, ShardMail mail) {
  /**
   * What an earlier leader logged of a wait, an approval, a signal or a single write needs no
   * evaluation.
   */
  public @Nullable Demand loggedDemand() {
    BegunWrites logged = begunWrites();
    if (logged != null) {
      return logged.needsNoEvaluation() ? logged.demand() : null;
    }
    return switch (host.progress().phase()) {
      case Phase.Sleeping wait -> new Demand.Wait(wait.until() - wait.since());
      case Phase.Approving approval -> new Demand.Approval(approval.message(), 0);
      case Phase.Listening _ -> new Demand.Listen(0);
      default -> null;
    };
  }

  /** Whether the log has a write of the next step. */
  public boolean hasLoggedWrite() {
    return begunWrites() != null;
  }

  private @Nullable BegunWrites begunWrites() {
    return BegunWrites.of(host.prefix(), host.progress(), writes);
  }

  /** The value with which this demand ends its workflow: an output, or a dry run's arguments. */
  public @Nullable Json endingValue(@Nullable Demand demand) {
    if (demand instanceof Demand.Finish(Json output)) {
      return output;
    }
    Demand calls = demand instanceof Demand.Group group ? group.calls() : demand;
    Prefix prefix = host.prefix();
    return prefix.submission().dryRun()
            && calls instanceof Demand.Calls(var items, _, _)
            && !items.isEmpty()
            && !prefix.isRead(prefix.next())
        ? items.getFirst().args()
        : null;
  }

  /** The turn that follows the last step's, in a workflow that takes back its writes. */
  public Turn undoing(LogRoom room) {
    return new UndoTurn(new TurnParts(context, host, writes, mail), room);
  }

  /** Null unless a person must say whether its writes still stand, after its last step. */
  public @Nullable Turn afterARestore() {
    return RestoreQuestion.beforeTheEnd(context, host);
  }

  /** {@code kept} has the calls of a read, and is null for any other step. */
  public Turn turnFor(Demand demand, @Nullable KeptCalls kept) {
    Prefix prefix = host.prefix();
    var entry = new StepRecorder(context, prefix);
    Step step = entry.step();
    var parts = new TurnParts(context, host, writes, mail);
    BegunWrites logged = begunWrites();
    if (logged != null) {
      return new WriteTurn(parts, entry, demand, logged);
    }
    return switch (demand) {
      case Demand.Pass(int end) -> new PassingTurn(end);
      case Demand.BlockFails failure -> () -> new Turn.Verdict.BlockFailed(failure);
      case Demand.Skip() -> () -> new Turn.Verdict.Confirmed(entry.skipped());
      case Demand.Invalid(String error) ->
          () -> new Turn.Verdict.Confirmed(entry.failed(null, error, entry.timing()));
      case Demand.Finish(Json output) ->
          () -> new Turn.Verdict.Confirmed(entry.completed(null, output, entry.timing()));
      case Demand.Wait wait -> new WaitTurn(host, entry, wait);
      case Demand.Listen listen -> new SignalTurn(host, entry, listen);
      case Demand.Approval approval -> new ApprovalTurn(host, entry, approval);
      case Demand.Calls calls when prefix.isRead(step) ->
          new ReadTurn(host, entry, calls, requireNonNull(kept));
      case Demand.Calls calls when prefix.submission().dryRun() && !calls.items().isEmpty() ->
          () -> new Turn.Verdict.WouldWrite(step, calls.items().getFirst().args());
      case Demand.Group all when prefix.submission().dryRun() && !all.calls().items().isEmpty() ->
          () ->
              new Turn.Verdict.WouldWrite(
                  requireNonNull(prefix.runbook().groupOf(step)).stepAt(all.firstCalled()),
                  all.calls().items().getFirst().args());
      case Demand.Calls _, Demand.Group _ -> new WriteTurn(parts, entry, demand, null);
    };
  }
}
