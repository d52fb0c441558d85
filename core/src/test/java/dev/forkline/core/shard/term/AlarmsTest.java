package dev.forkline.core.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlarmsTest {
  private static final int COUNT = 200;

  @Test
  void theyRingByTimeAndThenInTheOrderOfTheirMaking() {
    var random = new Random(1);
    var alarms = new Alarms();
    var rung = new ArrayList<Integer>();
    var all = IntStream.range(0, COUNT).mapToObj(i -> alarms.make(() -> rung.add(i))).toList();
    var due = new long[COUNT];
    Arrays.fill(due, Alarms.NEVER);
    for (int now = 0; now < 2_000; now++) {
      for (int i : random.ints(10, 0, COUNT).toArray()) {
        if (random.nextInt(3) == 0) {
          all.get(i).clear();
          due[i] = Alarms.NEVER;
        } else {
          long time = now + random.nextLong(50);
          all.get(i).ringBy(time);
          due[i] = Math.min(due[i], time);
        }
      }
      assertThat(alarms.nextAt()).isEqualTo(Arrays.stream(due).min().orElseThrow());
      if (now % 5 == 0) {
        rung.clear();
        alarms.takeDue(now).forEach(Runnable::run);
        assertThat(rung).isEqualTo(dueBy(now, due));
        rung.forEach(i -> due[i] = Alarms.NEVER);
      }
    }
  }

  private static List<Integer> dueBy(long now, long[] due) {
    return IntStream.range(0, COUNT)
        .filter(i -> due[i] <= now)
        .boxed()
        .sorted(Comparator.comparingLong(i -> due[i]))
        .toList();
  }
}
