package dev.forkline.core.shard.workflow;

import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.shard.keys.LockMail;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.model.RunbookLock;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the locks of a leader's workflows, parked ones too, and passes the answers on to them.
 */
public final class LockBids {
  private final Context context;
  private final LockMail mail;
  private final Runs runs;

  /** Of each workflow with a lock, until its end is committed. */
  private final Map<WorkflowKey, LockMessage.Wants> wishes = new LinkedHashMap<>();

  /** The winners from before a lost majority whose line has yet to say that they hold the lock. */
  private final Set<WorkflowKey> unconfirmed = new HashSet<>();

  LockBids(LockMail mail, Runs runs) {
    this.mail = mail;
    this.runs = runs;
    context = mail.context();
  }

  /** {@code lock} is null if its runbook cannot be loaded. It then joins no line. */
  void open(Submission workflow, LockStanding standing, @Nullable RunbookLock lock) {
    var bid = new LockBid(workflow.key(), workflow.nonce(), standing.key());
    boolean skips =
        standing.wonAt() == null
            && workflow.resumedFrom() == null
            && (lock == null || lock.skips());
    boolean beforeALoss = context.hasLostAMajority() && !context.isCleared(standing.wonAfter());
    var wish = new LockMessage.Wants(bid, skips, beforeALoss ? standing.wonAt() : null);
    if (wish.wonAt() != null) {
      unconfirmed.add(workflow.key());
    }
    wishes.put(workflow.key(), wish);
    mail.toLine(wish);
  }

  void onEndCommitted(WorkflowKey workflow) {
    LockMessage.Wants wish = wishes.isEmpty() ? null : wishes.remove(workflow);
    if (wish != null) {
      unconfirmed.remove(workflow);
      mail.toLineAtOnce(new LockMessage.Leaves(wish.bid()));
    }
  }

  public void on(LockMessage.Awarded award) {
    LockBid bid = award.bid();
    ProgressLog log = unended(bid);
    if (log == null) {
      mail.toLine(new LockMessage.Leaves(bid));
      return;
    }
    unconfirmed.remove(bid.workflow());
    if (log.progress().awaitsLock()) {
      log.winLock();
      // Until then, a later leader could take an older Busy, and skip a workflow that had made
      // calls.
      context.pendingFacts.then(
          bid.workflow().namespace(),
          () -> Optional.ofNullable(runs.get(bid.workflow())).ifPresent(Run::heedLock));
    }
    if (award.question() != null) {
      mail.toLine(new LockMessage.Stays(bid, award.question()));
    }
  }

  public void on(LockMessage.InLine place) {
    ProgressLog log = unended(place.bid());
    if (log != null && log.progress().awaitsPlace()) {
      log.enter(new Phase.Locking(place.bid().key()));
    }
  }

  public void on(LockMessage.Busy refusal) {
    ProgressLog log = unended(refusal.bid());
    Run run = runs.get(refusal.bid().workflow());
    if (log != null && run != null && log.progress().awaitsPlace()) {
      run.skipFor(refusal.holder());
    }
  }

  /** Only its end was lost, or it has missed its time. So it must send nothing more. */
  public void on(LockMessage.Superseded news) {
    WorkflowKey key = news.bid().workflow();
    ProgressLog log = unended(news.bid());
    if (log == null || log.progress().wasCancelledPlainly()) {
      return;
    }
    log.passLockTo(news.successor());
    String by = "recovery";
    Optional.ofNullable(runs.lifecycle(key)).ifPresent(it -> it.stop(by, false));
  }

  /** Whether another workflow may hold the lock under which this one would write. */
  public boolean mayHaveLostItsLock(WorkflowKey key) {
    ProgressLog log = unconfirmed.contains(key) ? runs.progressLog(key) : null;
    return log != null && !log.isCleared() && !log.progress().wasCancelledPlainly();
  }

  private @Nullable ProgressLog unended(LockBid bid) {
    LockMessage.Wants wish = wishes.get(bid.workflow());
    ProgressLog log =
        wish != null && wish.bid().equals(bid) ? runs.progressLog(bid.workflow()) : null;
    return log == null || log.progress().status().isEnded() ? null : log;
  }

  public void onNewLeader(int shard) {
    wishes.values().stream()
        .filter(wish -> wish.bid().lock().shard(context.seat.shards()) == shard)
        .forEach(mail::toLine);
  }
}
