package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.port.Catalog.Guessing;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A read takes one of three answers, which are equally likely, and so too dear to guess at. */
class IdleToolTest {
  private static Drill drill(double busyness) {
    var random = new SplittableRandom(1);
    var drill =
        new Drill(
            """
            steps: [{id: a, tool: logs}, {id: b, tool: logs, args: {of: "${{ steps.a.name }}"}}]
            """);
    drill.busyness = busyness;
    return drill.answers("a", _ -> "{'name':'n%d'}".formatted(random.nextInt(3)));
  }

  private static int callsOf(Drill drill) {
    return drill.train(300).callsOf(100);
  }

  @Test
  void anIdleServerGetsMoreGuesses() {
    assertThat(callsOf(drill(0))).isGreaterThan(callsOf(drill(1)) + 50);
  }

  @Test
  void butNotAToolWithARate() {
    String tool =
        "{'kind':'tool','name':'logs','effect':'read','url':'http://127.0.0.1/','max_rate':9}";
    Drill idle = drill(0);
    idle.redefine(tool);

    assertThat(callsOf(idle)).isEqualTo(callsOf(drill(1)));
  }

  @Test
  void norOneWithABudget() {
    Drill idle = drill(0);
    idle.guessing = new Guessing(true, Guessing.DEFAULT_BUDGET, false);

    assertThat(callsOf(idle)).isEqualTo(callsOf(drill(1)));
  }
}
