package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Outcome;
import org.junit.jupiter.api.Test;

/** A person must not read the refusal of a resend as proof that nothing happened. */
class DoubtReasonTest {
  private final Story story = new Story("steps: [{id: act, tool: ticket}]");

  @Test
  void aRejectedResendSaysThatTheWriteMayHaveBeenApplied() {
    loseTheFirstReply();

    story.endWrite(new Outcome.Rejected("HTTP 404", false));

    assertThat(story.doubt("a").reason())
        .isEqualTo("HTTP 404; an earlier attempt may have been applied");
  }

  @Test
  void aResendThatIsPutOffPastTheWindowSaysSoToo() {
    loseTheFirstReply();

    story.endWrite(new Outcome.NotApplied("HTTP 429", 1_000, true));
    story.stage.holding = true;
    story.passUnnoticed(48 * 3_600_000L);
    story.pass(1_000);

    assertThat(story.doubt("a").reason())
        .isEqualTo("HTTP 429; an earlier attempt may have been applied");
  }

  private void loseTheFirstReply() {
    story.submit("a");
    story.endWrite(new Outcome.Unknown("the connection broke", 0));
    story.pass(1_000);
    assertThat(story.writes).hasSize(2);
  }
}
