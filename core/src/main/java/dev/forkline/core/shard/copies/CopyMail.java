package dev.forkline.core.shard.copies;

import com.google.common.collect.Lists;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.CopyMessage;
import dev.forkline.core.protocol.CopyMessage.Answer;
import dev.forkline.core.protocol.CopyMessage.Question;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries a leader's questions about copies to the other shards, and answers theirs. A question is
 * repeated until it is settled, so nothing else need be kept when a message or a leader is lost.
 */
public final class CopyMail {
  /** In a storm of failures, the questions of so long share a message and a round of the log. */
  private static final long GATHER_MILLIS = 20;

  private static final int MOST_IN_A_MESSAGE = 500;

  private final Context context;
  private final CopyLedger ledger;
  private final Map<Long, CopyInquiry> inquiries = new LinkedHashMap<>();
  private final Alarms.Alarm posting;
  private long postedAt;

  public CopyMail(Context context, CopyLedger ledger) {
    this.context = context;
    this.ledger = ledger;
    posting = context.alarms.make(this::post);
  }

  /** {@code onNews} runs when the other shards have all had their say. */
  public CopyInquiry open(Runnable onNews) {
    return new CopyInquiry(context, ledger, this, shardsToAsk(), onNews);
  }

  private int shardsToAsk() {
    return context.hasFormat(Formats.SIXTH) ? context.seat.shards() : 0;
  }

  void asks(CopyInquiry inquiry, long earlierNumber, long number) {
    forget(earlierNumber);
    inquiries.put(number, inquiry);
    inquiry.dueAt = context.now();
    inquiry.barredAt = context.now();
    posting.ringBy(Math.max(context.now(), postedAt + GATHER_MILLIS));
  }

  void forget(long number) {
    inquiries.remove(number);
  }

  private void post() {
    long now = context.now();
    postedAt = now;
    var due = new ArrayList<CopyInquiry>();
    var retried = new ArrayList<Long>();
    for (CopyInquiry inquiry : inquiries.values()) {
      if (inquiry.dueAt <= now) {
        inquiry.dueAt = now + Backoff.RECHECK_MILLIS;
        due.add(inquiry);
        if (now - inquiry.barredAt >= CopyLedger.BAR_MILLIS / 3) {
          inquiry.barredAt = now;
          retried.add(inquiry.request());
        }
      }
      posting.ringBy(Math.max(inquiry.dueAt, now + GATHER_MILLIS));
    }
    retried.forEach(ledger::bar);
    for (int shard = 0; shard < shardsToAsk(); shard++) {
      if (shard != context.seat.shard()) {
        post(shard, due, retried);
      }
    }
  }

  private void post(int shard, List<CopyInquiry> due, List<Long> retried) {
    var questions = new ArrayList<Question>();
    for (CopyInquiry inquiry : due) {
      Question question = inquiry.questionFor(shard);
      if (question != null) {
        questions.add(question);
      }
    }
    Lists.partition(questions, MOST_IN_A_MESSAGE).forEach(some -> send(shard, some, List.of()));
    Lists.partition(retried, MOST_IN_A_MESSAGE).forEach(some -> send(shard, List.of(), some));
  }

  private void send(int shard, List<Question> questions, List<Long> retried) {
    ShardTerm seat = context.seat;
    var message =
        new CopyMessage.Questions(
            seat.shard(), seat.term(), seat.shards(), List.copyOf(questions), List.copyOf(retried));
    context.emit(new Effect.Consult(shard, message));
  }

  public void on(CopyMessage message) {
    switch (message) {
      // After a growth, some of its reads are those of shards that the asker does not know.
      case CopyMessage.Questions asked when asked.shards() != context.seat.shards() -> {}
      case CopyMessage.Questions asked -> answer(asked);
      case CopyMessage.Answers told when told.askersTerm() != context.seat.term() -> {}
      case CopyMessage.Answers told -> {
        for (Answer answer : told.answers()) {
          CopyInquiry inquiry = inquiries.get(answer.number());
          if (inquiry != null) {
            inquiry.onAnswer(told.from(), answer);
          }
        }
      }
    }
  }

  private void answer(CopyMessage.Questions asked) {
    asked.retried().forEach(ledger::bar);
    List<Answer> answers =
        asked.questions().stream().map(it -> ledger.answer(it, context.seat.skewMillis())).toList();
    if (!answers.isEmpty()) {
      var told = new CopyMessage.Answers(context.seat.shard(), asked.term(), answers);
      context.pendingFacts.then(
          PendingFacts.SHARD, () -> context.emit(new Effect.Consult(asked.from(), told)));
    }
  }
}
