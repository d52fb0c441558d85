package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class ReplyIntakeTest {
  /** A room that is overdrawn holds twice its size. The node's other rooms come on top. */
  @Test
  @KnownBug("rooms")
  void itsRoomsFitTheHeapTogether() {
    var intake = new ReplyIntake();
    long sizes =
        intake.reads.capacityBytes() + intake.arriving.capacityBytes() + ReplyIntake.MESSAGE_BYTES;

    assertThat(2 * sizes).isLessThan(Runtime.getRuntime().maxMemory());
  }
}
