package dev.forkline.worker.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.transport.Address;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ReplyRoomTest {
  private static final int MIB = 1 << 20;
  private static final Address TOOL = Address.parse("1");

  @Test
  void whenItIsFullOneReplyAtATimeGoesOn() {
    var room = new ReplyRoom(MIB);
    var woken = new ArrayList<String>();
    var first = room.portion(8 * MIB);
    var second = room.portion(8 * MIB);
    var third = room.portion(8 * MIB);

    assertThat(first.growTo(2 * MIB, TOOL, () -> woken.add("first"))).isTrue();
    assertThat(second.growTo(MIB, TOOL, () -> woken.add("second"))).isFalse();
    assertThat(third.growTo(MIB / 2, TOOL, () -> woken.add("third"))).isFalse();
    assertThat(room.portion(MIB).growTo(ReplyRoom.FREE_BYTES, TOOL, () -> {})).isTrue();

    first.close();
    assertThat(woken).containsExactly("second");
    assertThat(second.growTo(8 * MIB, TOOL, () -> {})).isTrue();
    second.close();
    second.close();
    assertThat(woken).containsExactly("second", "third");
  }

  @Test
  void aToolThatStallsHoldsUpNoOrdinaryReplyOfAnother() {
    var room = new ReplyRoom(MIB);
    var other = room.portion(8 * MIB);
    assertThat(room.portion(8 * MIB).growTo(5 * MIB, TOOL, () -> {})).isTrue();

    assertThat(other.growTo(4 * MIB, Address.parse("2"), () -> {})).isTrue();
    assertThat(other.growTo(5 * MIB, Address.parse("2"), () -> {})).isFalse();
  }
}
