package dev.forkline.worker.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ReplyRoomTest {
  private static final int MIB = 1 << 20;

  @Test
  void whenItIsFullOneReplyAtATimeGoesOn() {
    var room = new ReplyRoom(MIB);
    var woken = new ArrayList<String>();
    var first = room.portion(8 * MIB);
    var second = room.portion(8 * MIB);
    var third = room.portion(8 * MIB);

    assertThat(first.growTo(2 * MIB, () -> woken.add("first"))).isTrue();
    assertThat(second.growTo(MIB, () -> woken.add("second"))).isFalse();
    assertThat(third.growTo(MIB / 2, () -> woken.add("third"))).isFalse();
    assertThat(room.portion(MIB).growTo(ReplyRoom.FREE_BYTES, () -> {})).isTrue();

    first.close();
    assertThat(woken).containsExactly("second");
    assertThat(second.growTo(8 * MIB, () -> {})).isTrue();
    second.close();
    second.close();
    assertThat(woken).containsExactly("second", "third");
  }
}
