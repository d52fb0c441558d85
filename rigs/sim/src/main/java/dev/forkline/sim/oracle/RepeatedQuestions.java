package dev.forkline.sim.oracle;

import dev.forkline.core.protocol.CopyMessage;
import dev.forkline.core.shard.term.Backoff;
import java.util.HashMap;
import java.util.Map;

/** For how long leaders have asked about refusals whose retries went on meanwhile. */
final class RepeatedQuestions {
  private record Name(int shard, long term, long number) {}

  private record Span(long firstAt, long lastAt) {}

  private final Map<Name, Span> spans = new HashMap<>();

  void note(CopyMessage.Questions asked, long now) {
    for (CopyMessage.Question question : asked.questions()) {
      if (question.failure().extraOnly()) {
        spans.merge(
            new Name(asked.from(), asked.term(), question.number()),
            new Span(now, now),
            (known, _) -> new Span(known.firstAt, now));
      }
    }
  }

  /** Whether its leader had one that stayed open for a whole time-out, around its failure. */
  boolean hadOneUnsettledAt(Exchange failed, long slackMillis) {
    long timeout = failed.tool.timeoutMillis();
    return spans.entrySet().stream()
        .filter(it -> it.getKey().shard == failed.call.id().shard())
        .filter(it -> it.getKey().term == failed.call.id().term())
        .map(Map.Entry::getValue)
        .filter(it -> it.lastAt + Backoff.RECHECK_MILLIS - it.firstAt >= timeout)
        .anyMatch(
            it ->
                failed.endedAt >= it.firstAt - slackMillis
                    && failed.endedAt <= it.lastAt + Backoff.RECHECK_MILLIS);
  }
}
