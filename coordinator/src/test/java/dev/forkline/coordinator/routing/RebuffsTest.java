package dev.forkline.coordinator.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RebuffsTest {
  private static final Rebuffs.Flow STORM = new Rebuffs.Flow("c0", "storm", "triage");
  private static final Reply BUSY = new Reply.Refused(Reply.Cause.OVERLOADED, "Too many.");
  private static final Reply TAKEN = new Reply.Expired(Status.COMPLETED);

  private long now;
  private final Rebuffs rebuffs = new Rebuffs(() -> now);

  @Test
  void aLeaderThatRefusesIsSentATrickleAndTheRestGetItsWords() {
    rebuffs.answered(STORM, BUSY);
    assertThat(sent(STORM)).isEqualTo(10);
    assertThat(rebuffs.refusal(STORM)).isEqualTo(BUSY);

    now += 500;
    assertThat(sent(STORM)).isEqualTo(5);
  }

  @Test
  void itIsSentTwiceWhatItTakes() {
    rebuffs.answered(STORM, BUSY);
    sent(STORM);
    for (int i = 0; i < 7; i++) {
      rebuffs.answered(STORM, TAKEN);
    }

    assertThat(sent(STORM)).isEqualTo(14);
  }

  @Test
  void otherLeadersNamespacesAndRunbooksAreNotTouched() {
    rebuffs.answered(STORM, BUSY);

    assertThat(sent(new Rebuffs.Flow("c1", "storm", "triage"))).isEqualTo(1_000);
    assertThat(sent(new Rebuffs.Flow("c0", "calm", "triage"))).isEqualTo(1_000);
    assertThat(sent(new Rebuffs.Flow("c0", "storm", "other"))).isEqualTo(1_000);
  }

  @Test
  void aRefusalIsRepeatedForASecondAtMost() {
    rebuffs.answered(STORM, BUSY);
    now += 999;
    assertThat(sent(STORM)).isLessThan(1_000);

    now++;
    assertThat(sent(STORM)).isEqualTo(1_000);
  }

  @Test
  void onlyOverloadIsRepeated() {
    rebuffs.answered(STORM, new Reply.Refused(Reply.Cause.CONFLICT, "The id is taken."));

    assertThat(sent(STORM)).isEqualTo(1_000);
  }

  private long sent(Rebuffs.Flow flow) {
    return IntStream.range(0, 1_000).filter(_ -> rebuffs.refusal(flow) == null).count();
  }
}
