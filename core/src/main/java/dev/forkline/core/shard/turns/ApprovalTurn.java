package dev.forkline.core.shard.turns;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.Deciders;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Runbook;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** An {@code approval} step. A refusal or a time-out fails it. */
final class ApprovalTurn implements Turn {
  private final TurnHost host;
  private final StepRecorder entry;
  private final Phase.Approving phase;
  private final long endsAt;
  private @Nullable StepRecord decided;

  ApprovalTurn(TurnHost host, StepRecorder entry, Demand.Approval demand) {
    this.host = host;
    long until =
        demand.timeoutMillis() == 0 ? Alarms.NEVER : entry.turnAt() + demand.timeoutMillis();
    phase =
        host.progress().phase() instanceof Phase.Approving logged
            ? logged
            : new Phase.Approving(
                entry.step().id(),
                demand.message(),
                entry.turnAt(),
                until,
                host.prefix().deadlineBefore(until),
                Deciders.of(Runbook.termsOf(entry.step()), host.prefix().submission()));
    endsAt = entry.context().endOf(phase.since(), phase.until());
    this.entry = entry.since(phase.since());
  }

  @Override
  public boolean take(Request request) {
    return request instanceof Request.Decide word
        && word.objectionAt(phase) == null
        && decide(word.step(), word.approved(), word.by(), word.comment());
  }

  /** Takes a person's word, unless it is about another step or comes too late. */
  private boolean decide(String step, boolean approved, String by, String comment) {
    if (!step.equals(phase.step()) || entry.context().now() >= endsAt) {
      return false;
    }
    long timeOfDay = entry.context().now() - entry.context().node.clockLeadMillis().getAsLong();
    Json output =
        Json.of(
            JsonNodeFactory.instance
                .objectNode()
                .put("approved", approved)
                .put("by", by)
                .put("at", Instant.ofEpochMilli(timeOfDay).toString())
                .put("comment", comment));
    decided =
        approved
            ? entry.completed(null, output, entry.timing())
            : entry.of(
                StepRecord.Result.FAILED,
                null,
                output,
                "refused by " + by,
                null,
                null,
                entry.timing());
    host.wake();
    return true;
  }

  @Override
  public Nature nature() {
    return Nature.AWAITS_WORD;
  }

  @Override
  public Verdict poll() {
    if (decided == null && host.prefix().submission().dryRun()) {
      // A dry run sends nothing, so it goes on to show the write that the approval guards.
      decide(phase.step(), true, "dry-run", "");
    }
    if (decided != null) {
      return new Verdict.Confirmed(decided);
    }
    if (entry.context().now() >= endsAt) {
      return new Verdict.Confirmed(entry.failed(null, "nobody approved in time", entry.timing()));
    }
    host.wakeAt(endsAt);
    // Its notice is logged with the phase, so a leader that finds the phase sends none.
    Phase shown = host.progress().phase();
    return new Verdict.Pending(
        shown instanceof Phase.Approving || host.noticeApproval(phase.step()) ? phase : shown);
  }
}
