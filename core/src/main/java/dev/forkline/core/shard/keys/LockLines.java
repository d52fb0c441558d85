package dev.forkline.core.shard.keys;

import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.WorkflowKey;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps the line of each runbook's lock that hashes to this shard, for as long as it is held. */
public final class LockLines {
  private final Context context;
  private final LockMail mail;
  private final Map<WorkflowKey, LockLine> lines = new LinkedHashMap<>();

  /** Set while a line has no holder, since nothing tells of a hold's release. */
  private final Alarms.Alarm recheck;

  public LockLines(LockMail mail) {
    this.mail = mail;
    context = mail.context();
    recheck = context.alarms.make(this::fillAll);
    context.store.lockTickets().stream()
        .sorted(Comparator.comparingLong(LockTicket::number))
        .forEach(ticket -> lineOf(ticket.bid()).load(ticket));
    lines.values().stream().filter(line -> line.holder() != null).forEach(LockLine::askHolder);
    fillAll();
  }

  private void fillAll() {
    for (LockLine line : lines.values()) {
      line.fill();
      recheckIfFree(line);
    }
  }

  private void recheckIfFree(LockLine line) {
    if (line.holder() == null) {
      recheck.ringBy(context.now() + Backoff.RECHECK_MILLIS);
    }
  }

  private LockLine lineOf(LockBid bid) {
    return lines.computeIfAbsent(bid.lock(), _ -> new LockLine(mail));
  }

  public void on(LockMessage.Wants wish) {
    LockLine line = lineOf(wish.bid());
    line.onWants(wish.bid(), wish.skips(), wish.wonAt());
    recheckIfFree(line);
  }

  public void on(LockMessage.Leaves news) {
    LockLine line = lineOf(news.bid());
    line.onLeaves(news.bid());
    if (line.isUnused()) {
      lines.remove(news.bid().lock());
    } else {
      recheckIfFree(line);
    }
  }

  public void on(LockMessage.Stays answer) {
    LockLine line = lines.get(answer.bid().lock());
    if (line != null) {
      line.onStays(answer.bid(), answer.question());
    }
  }

  /** The last leader of that shard may have ended a holder, and been lost before it said so. */
  public void onNewLeader(int shard) {
    for (LockLine line : lines.values()) {
      LockBid holder = line.holder();
      if (holder != null && holder.workflow().shard(context.seat.shards()) == shard) {
        line.askHolder();
      }
    }
  }

  public void answer(long id, Request.ReadLock request) {
    Reply reply = lines.getOrDefault(request.key(), new LockLine(mail)).describe();
    context.pendingFacts.then(
        request.key().namespace(), () -> context.emit(new Effect.Answer(id, reply)));
  }

  public int count() {
    return lines.size();
  }
}
