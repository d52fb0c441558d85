package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.LockMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.LockBid;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a lost majority, a lock's shard and its workflows' are from different moments. */
class LocksAfterALossTest {
  private static final String RUNBOOK =
      "lock: {key: k, if_busy: %s}\nsteps: [{id: look, tool: logs}, {id: fix, tool: page}]";

  private Story story = new Story(RUNBOOK.formatted("wait"));

  private LockBid bid(String id) {
    return new LockBid(Story.key(id), story.get(id).submission().nonce(), "k");
  }

  private List<String> lookers() {
    return story.readsOf("look").stream().map(it -> it.call().workflow().id()).distinct().toList();
  }

  private void cancel(String id) {
    story.ask(new Request.Cancel(Story.key(id), "test"));
    story.pass(1000);
  }

  private Fact awardTo(String id, long at) {
    return new Fact.LockChanged(new LockTicket(bid(id), 0, new LockTicket.Award(at, null)));
  }

  /** The line hears from no shard until {@link #release}. */
  private void lose(Fact... ofLine) {
    story.stage.holding = true;
    story.deliveringKeyMail = false;
    story.loseAllBut(story.batches.size(), ofLine);
  }

  /** As from a shard that resumes before the winner's. */
  private void wishFirst(String id, boolean skips) {
    story.on(new Event.Told(new KeyMessage.OfLock(new LockMessage.Wants(bid(id), skips, null))));
  }

  private void release() {
    story.deliveringKeyMail = true;
    story.pass(1000);
    story.stage.holding = false;
    story.pass(1000);
  }

  @Test
  void aWinnerWhoseAwardIsLostKeepsItsLock() {
    story.submit("a");
    story.submit("b");

    lose(new Fact.LockLeft(bid("a")), new Fact.LockLeft(bid("b")));
    wishFirst("b", false);
    release();

    assertThat(lookers()).containsExactly("a");
    cancel("a");
    assertThat(lookers()).containsExactly("a", "b");
  }

  @Test
  void oneThatSkipsDoesSoForThatWinner() {
    story = new Story(RUNBOOK.formatted("skip"));
    story.submit("a");

    lose(new Fact.LockLeft(bid("a")));
    story.send(Story.submission("b", "{}"));
    wishFirst("b", true);
    release();

    assertThat(story.get("b").progress().lock()).isEqualTo(new LockStanding("k", null, "a"));
  }

  @Test
  void aWinnerWhoseEndIsLostGivesWayToItsSuccessor() {
    story.submit("a");
    story.submit("b");
    story.submit("c");
    story.pass(1000);

    lose(new Fact.LockLeft(bid("a")), awardTo("b", story.now()));
    release();
    story.submit("d");
    story.failOver();

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(lookers()).containsExactly("a", "b");
    cancel("b");
    assertThat(lookers()).containsExactly("a", "b", "c");
    cancel("c");
    assertThat(lookers()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void anAwardThatOnlyTheLineRemembersDoesNotOutrankALaterWin() {
    story.submit("last");
    story.submit("earlier");
    long wonAt = requireNonNull(requireNonNull(story.get("last").progress().lock()).wonAt());

    lose(new Fact.LockLeft(bid("last")), awardTo("earlier", wonAt - 1000));
    release();

    assertThat(story.status("last")).isEqualTo(Status.RUNNING);
    assertThat(story.status("earlier")).isEqualTo(Status.CANCELLED);
    assertThat(((Phase.Ended) story.get("earlier").progress().phase()).error())
        .contains("passed to last");
  }

  /** Both have won by their own logs, and the line is back at the first. */
  private void loseTheFirstWinnersEnd() {
    story.submit("a");
    story.submit("b");
    Progress b = story.get("b").progress();
    story.pass(1000);
    Progress won = b.withLock(new LockStanding("k", story.now(), null)).withPhase(Phase.RUNNING);
    lose(new Fact.Advanced(Story.key("b"), "story", story.get("b").submission().startedAt(), won));
  }

  @Test
  void andSoItDoesIfTheLineHasLostThatToo() {
    loseTheFirstWinnersEnd();

    release();

    assertThat(story.status("a")).isEqualTo(Status.CANCELLED);
    assertThat(((Phase.Ended) story.get("a").progress().phase()).error()).contains("passed to b");
    assertThat(story.status("b")).isEqualTo(Status.RUNNING);
  }

  @Test
  void noWinnersWriteIsSentUntilItsLineHasSpoken() {
    loseTheFirstWinnersEnd();
    story.stage.holding = false;
    story.reply("look", "{}");
    assertThat(story.readsOf("look").getLast().call().workflow().id()).isEqualTo("b");

    assertThat(story.resolve("b", "fix", 1, null, true)).isInstanceOf(Reply.Refused.class);
    assertThat(story.writes).isEmpty();

    release();
    story.resolve("b", "fix", 1, null, true);
    assertThat(story.writes).hasSize(1);
  }

  @Test
  void aFreeLockIsAwardedInOrderOnceTheHoldIsReleased() {
    story.stage.holding = true;
    story.loseAllBut(0);
    story.submit("gone");
    story.submit("z");
    story.submit("a");
    cancel("gone");
    story.failOver();
    assertThat(story.get("z").progress().phase()).isEqualTo(new Phase.Locking("k"));

    story.stage.holding = false;
    story.pass(1000);

    assertThat(lookers()).containsExactly("z");
  }
}
