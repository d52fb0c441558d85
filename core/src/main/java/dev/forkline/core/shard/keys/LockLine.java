package dev.forkline.core.shard.keys;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockTicket;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One lock's holder, and those that wait for it. Only the holder's own shard frees it, by saying
 * that the holder has ended. No time-out does.
 *
 * <p>That word may be on its way while clients already see the end. So nobody is told that the lock
 * is taken until its holder has answered a question that was put after they asked.
 *
 * <p>After a lost majority, a workflow may have won the lock although the line does not know. It
 * goes to the head, so the lock passes to no other while it runs. Such winners speak up when their
 * shards resume, so nobody else is awarded the lock until the restore's hold is released. Of
 * several winners only the last goes on, since a lock passes only from one that has ended.
 */
final class LockLine {
  private static final int MAX_SHOWN = 100;

  /** For a win since the loss, which follows all before it whatever the clocks say. */
  private static final long SINCE_THE_LOSS = Long.MAX_VALUE;

  private final Context context;
  private final LockMail mail;
  private final SequencedMap<LockBid, LockTicket> waiting = new LinkedHashMap<>();

  /** Those whose answer rests on the open question. */
  private SequencedSet<LockBid> covered = new LinkedHashSet<>();

  /**
   * Those who have asked since it was put. Neither set is logged, since they ask each new leader.
   */
  private SequencedSet<LockBid> later = new LinkedHashSet<>();

  /** After a lost majority, when each has won that is known to be live. It is not logged either. */
  private final Map<LockBid, Long> winners = new LinkedHashMap<>();

  private @Nullable LockBid holder;

  /** When the holder was awarded the lock. A loss can take that from the holder's own log. */
  private long awardedAt;

  private @Nullable String question;

  LockLine(LockMail mail) {
    this.mail = mail;
    context = mail.context();
  }

  /** In the order of their numbers. */
  void load(LockTicket ticket) {
    LockTicket.Award award = ticket.award();
    if (award != null) {
      holder = ticket.bid();
      awardedAt = context.isCleared(award.after()) ? SINCE_THE_LOSS : award.at();
    } else {
      waiting.put(ticket.bid(), ticket);
    }
  }

  @Nullable LockBid holder() {
    return holder;
  }

  boolean isUnused() {
    return holder == null && waiting.isEmpty() && later.isEmpty();
  }

  void onWants(LockBid bid, boolean skips, @Nullable Long wonAt) {
    if (wonAt != null || bid.equals(holder)) {
      noteWinner(bid, requireNonNullElse(wonAt, awardedAt));
    }
    if (bid.equals(holder)) {
      askHolder();
    } else if (wonAt != null) {
      putFirst(bid);
    } else if (isUnused() && !awaitsWinners()) {
      award(bid);
    } else {
      if (!skips && !waiting.containsKey(bid)) {
        long last = waiting.isEmpty() ? 0 : waiting.lastEntry().getValue().number();
        waiting.put(bid, log(new LockTicket(bid, Math.max(last, 0) + 1, null)));
      }
      if (!covered.contains(bid) && later.add(bid) && question == null && holder != null) {
        askHolder();
      }
      if (holder == null && !skips) {
        mail.toWorkflow(new LockMessage.InLine(bid));
      }
    }
    fill();
  }

  private void noteWinner(LockBid winner, long wonAt) {
    if (context.hasLostAMajority()) {
      winners.merge(winner, wonAt, Math::min);
      LockBid last = Collections.max(winners.entrySet(), Map.Entry.comparingByValue()).getKey();
      winners.keySet().stream()
          .filter(bid -> !bid.equals(last))
          .forEach(bid -> mail.toWorkflow(new LockMessage.Superseded(bid, last.workflow().id())));
    }
  }

  private void putFirst(LockBid winner) {
    waiting.putFirst(winner, log(new LockTicket(winner, Math.min(firstNumber(), 0) - 1, null)));
  }

  private long firstNumber() {
    return waiting.isEmpty() ? 0 : waiting.firstEntry().getValue().number();
  }

  private boolean awaitsWinners() {
    return context.hasLostAMajority() && context.node.catalog().isHeldByRestore();
  }

  void onLeaves(LockBid bid) {
    winners.remove(bid);
    covered.remove(bid);
    later.remove(bid);
    if (waiting.remove(bid) != null || bid.equals(holder)) {
      context.pendingFacts.record(
          bid.workflow().namespace(), bid, new Fact.LockLeft(bid), bid.key().length());
    }
    if (bid.equals(holder)) {
      passOn();
    }
  }

  private void passOn() {
    holder = null;
    question = null;
    covered.addAll(later);
    later = covered;
    covered = new LinkedHashSet<>();
    fill();
  }

  /** Awards the lock if it is free, and anyone may have it. */
  void fill() {
    if (holder != null || (awaitsWinners() && firstNumber() >= 0)) {
      return;
    }
    if (!waiting.isEmpty()) {
      award(waiting.pollFirstEntry().getKey());
    } else if (!later.isEmpty()) {
      award(later.getFirst());
    }
  }

  private void award(LockBid bid) {
    holder = bid;
    later.remove(bid);
    awardedAt = SINCE_THE_LOSS;
    noteWinner(bid, awardedAt);
    log(new LockTicket(bid, 0, new LockTicket.Award(context.now(), context.restoreId())));
    askHolder();
  }

  /** Tells the holder that it is that. It answers if it has ended, or if there is a question. */
  void askHolder() {
    if (question == null && !later.isEmpty()) {
      question = context.nextName();
      covered = later;
      later = new LinkedHashSet<>();
    }
    mail.toWorkflow(new LockMessage.Awarded(requireNonNull(holder), question));
  }

  void onStays(LockBid bid, String answered) {
    if (!bid.equals(holder) || !answered.equals(question)) {
      return;
    }
    // Their tickets were committed before the question left.
    for (LockBid other : covered) {
      mail.toWorkflowAtOnce(
          waiting.containsKey(other)
              ? new LockMessage.InLine(other)
              : new LockMessage.Busy(other, bid.workflow().id()));
    }
    covered.clear();
    question = null;
    if (!later.isEmpty()) {
      askHolder();
    }
  }

  private LockTicket log(LockTicket ticket) {
    LockBid bid = ticket.bid();
    context.pendingFacts.record(
        bid.workflow().namespace(), bid, new Fact.LockChanged(ticket), bid.key().length());
    return ticket;
  }

  Reply.Lineup describe() {
    return new Reply.Lineup(
        holder == null ? null : holder.workflow().id(),
        waiting.size(),
        waiting.keySet().stream().limit(MAX_SHOWN).map(bid -> bid.workflow().id()).toList());
  }
}
