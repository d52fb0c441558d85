package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.worker.pool.GatewayContact;
import org.junit.jupiter.api.Test;

/** An order may be stuck in a gateway. Only its worker can say that it was never sent. */
class PoolDrainTest {
  private static final long BEGAN_AT = 100_000;

  private final GatewayContact contact = new GatewayContact();

  @Test
  void itTakesThreeSecondsOnALinkThatAnswers() {
    contact.linked(0);
    contact.heard(102_900);
    assertThat(contact.mayLeave(BEGAN_AT, 102_900)).isFalse();

    contact.heard(103_000);
    assertThat(contact.mayLeave(BEGAN_AT, 103_000)).isTrue();
  }

  @Test
  void pastASilentGatewayTheyBeginWithTheNextLink() {
    contact.linked(0);
    contact.heard(BEGAN_AT);
    assertThat(contact.mayLeave(BEGAN_AT, 105_000)).isFalse();

    contact.linked(105_000);
    contact.heard(107_000);
    assertThat(contact.mayLeave(BEGAN_AT, 107_000)).isFalse();

    contact.heard(108_000);
    assertThat(contact.mayLeave(BEGAN_AT, 108_000)).isTrue();
  }

  @Test
  void withNoAnswerItEndsAllTheSame() {
    assertThat(contact.mayLeave(BEGAN_AT, BEGAN_AT)).isTrue();

    contact.linked(BEGAN_AT);
    assertThat(contact.mayLeave(BEGAN_AT, 114_000)).isFalse();
    assertThat(contact.mayLeave(BEGAN_AT, 115_000)).isTrue();
  }

  @Test
  void andSoItDoesIfNoLinkLasts() {
    contact.linked(129_000);

    assertThat(contact.mayLeave(BEGAN_AT, 130_000)).isTrue();
  }
}
