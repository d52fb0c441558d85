package dev.forkline.core.room;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteBudgetTest {
  private static final int CAPACITY = 9_000;
  private static final ByteBudget.Line HEAVY = new ByteBudget.Line("heavy", "logs");

  private final ByteBudget room = new ByteBudget(CAPACITY);
  private final Queue<ByteBudget.Reservation> granted = new ArrayDeque<>();

  /** Asks for so many portions, and returns those that did not have to wait. */
  private List<ByteBudget.Reservation> ask(ByteBudget.Line line, int count, int bytes) {
    var atOnce = new ArrayList<ByteBudget.Reservation>();
    for (int i = 0; i < count; i++) {
      ByteBudget.Reservation portion = room.portion(line);
      if (portion.growTo(bytes, () -> granted.add(portion))) {
        atOnce.add(portion);
      }
    }
    return atOnce;
  }

  @Test
  void aFullLineLeavesRoomForItsNamespacesOtherLinesItsWritesAndOtherNamespaces() {
    assertThat(ask(HEAVY, 1_000, 100)).as("two thirds, and one that overdraws").hasSize(61);
    assertThat(room.use("heavy")).isEqualTo(new ByteBudget.Use(6_100, 939));

    assertThat(ask(new ByteBudget.Line("heavy", "metrics"), 5, 100)).hasSize(5);
    assertThat(ask(new ByteBudget.Line("heavy", "logs", true), 5, 100)).hasSize(5);
    assertThat(ask(new ByteBudget.Line("quiet", "logs"), 10, 100)).hasSize(10);
  }

  @Test
  void busyNamespacesTendToEqualShares() {
    granted.addAll(ask(HEAVY, 5_000, 100));
    granted.addAll(ask(new ByteBudget.Line("late", "logs"), 5_000, 100));
    for (int i = 0; i < 1_000; i++) {
      granted.remove().close();
    }
    assertThat(room.use("late").heldBytes()).isBetween(3_300L, 3_900L);
    assertThat(room.use("heavy").heldBytes()).isBetween(3_300L, 3_900L);
  }

  @Test
  void oneNamespacesOverdraftCostsOthersNothing() {
    assertThat(ask(HEAVY, 2, 10 * CAPACITY)).hasSize(1);
    assertThat(ask(new ByteBudget.Line("heavy", "metrics"), 1, 1)).isEmpty();
    assertThat(ask(new ByteBudget.Line("quiet", "logs"), 10, 100)).hasSize(10);
  }

  @Test
  void spareRoomRunsOutFirst() {
    ask(HEAVY, 40, 100);
    assertThat(room.portion(HEAVY).tryGrowTo(100, ByteBudget.Need.SPARE)).isFalse();
    assertThat(room.portion(HEAVY).tryGrowTo(100, ByteBudget.Need.MODEST)).isTrue();
    ask(HEAVY, 5, 100);
    assertThat(room.portion(HEAVY).tryGrowTo(100, ByteBudget.Need.MODEST)).isFalse();
    assertThat(ask(HEAVY, 40, 100)).hasSize(15);
    assertThat(room.portion(HEAVY).tryGrowTo(100, ByteBudget.Need.PRESSING)).isTrue();
  }

  @Test
  void portionsThatGrowBitByBitAllFinishWithinTheBound() {
    int largest = 4_000;
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var running = new ArrayList<Growing>();
      for (int i = 0; i < 200; i++) {
        var line =
            new ByteBudget.Line("n" + random.nextInt(1 + seed % 20), "t" + random.nextInt(4));
        running.add(new Growing(room.portion(line), 1 + random.nextInt(largest)));
      }
      int finished = 0;
      while (!running.isEmpty()) {
        Growing next = running.remove(random.nextInt(running.size()));
        if (next.bytes == next.whole) {
          next.portion.close();
          finished++;
          continue;
        }
        next.bytes = Math.min(next.whole, next.bytes + 1 + random.nextInt(300));
        if (next.portion.growTo(next.bytes, () -> running.add(next))) {
          running.add(next);
        }
        assertThat(room.heldBytes()).as("seed %d", seed).isLessThan(2L * (CAPACITY + largest));
      }
      assertThat(finished).as("seed %d", seed).isEqualTo(200);
      assertThat(room.heldBytes()).isZero();
    }
  }

  private static final class Growing {
    final ByteBudget.Reservation portion;
    final int whole;
    int bytes;

    Growing(ByteBudget.Reservation portion, int whole) {
      this.portion = portion;
      this.whole = whole;
    }
  }
}
