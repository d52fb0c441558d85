package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader goes on with a read's retries and a poll's rounds where the last one left off. */
class InheritedRetriesTest {
  private static final Outcome ERROR = new Outcome.Unknown("HTTP 500", 0);

  private static Story started(String step) {
    var story = new Story("steps: [{id: look, " + step + "}]");
    story.stage.planning = false;
    story.submit("a");
    return story;
  }

  /** The tool answers each call at once, with a new leader every so often, until the step ends. */
  private static long millisUntilItEnds(Story story, Outcome answer, long termMillis) {
    long start = story.now();
    int answered = 0;
    while (story.status("a") == Status.RUNNING && story.now() - start < 60_000) {
      story.pass(1);
      if ((story.now() - start) % termMillis == 0) {
        story.failOver();
      }
      for (; answered < story.reads.size(); answered++) {
        story.end(story.reads.get(answered), answer);
      }
    }
    return story.now() - start;
  }

  @Test
  void retryForDoesNotStartOver() {
    var story = started("tool: logs, retry_for: 10s");
    story.skewMillis = 500;

    assertThat(millisUntilItEnds(story, ERROR, 1_500)).isBetween(10_000L, 10_800L);
  }

  @Test
  void itsErrorCountsTheAttemptsOfEveryLeader() {
    var story = started("tool: logs, retry_for: 10s");

    millisUntilItEnds(story, ERROR, 1_500);

    assertThat(story.get("a").steps().getFirst().error())
        .endsWith("(gave up after " + story.reads.size() + " attempts)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPollKeepsTheTimeForWhichGuessesCrowdedItOut(boolean inThatRound) {
    var story = started("tool: owners, until: output.ok, every: 1s, for: 10s");
    story.permits.crowded = true;
    long start = story.now();
    for (int sent = 1; story.now() < start + 15_000; sent++) {
      story.end(story.reads.getLast(), ERROR);
      while (story.reads.size() == sent) {
        story.pass(100);
      }
    }
    story.permits.crowded = false;
    if (!inThatRound) {
      story.reply("look", "{'ok': false}");
    }
    story.failOver();
    story.pass(1_000);

    story.reply("look", "{'ok': false}");

    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aPollKeepsItsForAndItsEvery() {
    var story = started("tool: logs, until: output.ok, every: 3s, for: 10s");

    assertThat(millisUntilItEnds(story, Story.success("{'ok': false}"), 800))
        .isBetween(9_000L, 9_010L);
    assertThat(story.reads).hasSize(4);
    assertThat(story.get("a").steps().getFirst().error()).endsWith("after 4 tries");
  }

  @Test
  void aRetryAfterIsKept() {
    var story = started("tool: owners");
    story.end(story.reads.getLast(), new Outcome.NotApplied("HTTP 429", 300_000, true));
    story.pass(200_000);
    story.failOver();

    story.pass(99_999);
    assertThat(story.reads).hasSize(1);
    story.pass(1);
    assertThat(story.reads).hasSize(2);
  }

  @Test
  void aLeaderThatComesAfterTheEndStillMakesOneAttempt() {
    var story = started("tool: logs");
    story.end(story.reads.getLast(), ERROR);
    story.passUnnoticed(60_000);
    story.failOver();
    story.reply("look", "1");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aToolThatWasMendedMeanwhileGetsItsWholeTime() {
    var story = started("tool: logs");
    story.end(story.reads.getLast(), ERROR);
    story.passUnnoticed(60_000);
    story.stage.redefine("logs", "url", "http://127.0.0.1/mended");
    story.failOver();

    story.end(story.reads.getLast(), ERROR);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void aWaitThatDoesNotCountIsLeftOutThoughItsLeaderNeverSawItsEnd() {
    var story = started("tool: owners, on_error: continue");
    story.permits.full = true;
    story.end(story.reads.getLast(), ERROR);
    story.pass(25_000);
    story.permits.full = false;
    story.failOver();

    story.end(story.reads.getLast(), ERROR);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
  }

  @Test
  void noItemFailsOnAnothersTime() {
    var story = started("tool: logs, for_each: [1, 2], args: {n: '${{ item }}'}");
    story.end(story.reads.getFirst(), ERROR);
    story.passUnnoticed(60_000);
    story.failOver();
    story.end(story.reads.get(2), Story.success("1"));
    story.end(story.reads.get(3), ERROR);
    story.pass(1_000);
    story.reply("look", "2");

    assertThat(story.status("a")).isEqualTo(Status.COMPLETED);
  }

  @Test
  void aRetryDoesNotWaitBehindTheAttemptThatAnEarlierLeaderGaveUpOn() {
    var story = started("tool: owners, timeout: 1s, retry_for: 3s");
    ToWorker.Read hung = story.reads.getFirst();
    story.permits.full = true;
    story.pass(1_000);
    story.report(new FromWorker.ReadOverdue(hung.call().id()));
    story.pass(1_000);
    story.elect();
    story.reportOpen(hung);
    story.pass(999);
    assertThat(story.status("a")).isEqualTo(Status.RUNNING);
    story.pass(300);

    assertThat(story.get("a").steps().getFirst().error()).startsWith("no reply within 1000 ms");
  }
}
