package dev.forkline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimCommandTest {
  private final StringWriter out = new StringWriter();

  private int sim(String... args) {
    var writer = new PrintWriter(out);
    return new CommandLine(new SimCommand()).setOut(writer).setErr(writer).execute(args);
  }

  @Test
  void replayTellsOneSeedsStory() {
    assertThat(sim("--replay", "7")).isZero();
    assertThat(out.toString())
        .contains("seed 7", "leads shard 0", "commits Started", "the faults stop");
  }

  @Test
  void campaignThatMissesARaceFails() {
    assertThat(sim("--seeds", "2")).isOne();
    assertThat(out.toString()).contains("2 seeds from 0", "0 failed", "Never reached");
  }

  @Test
  void campaignOfNoSeedsIsRefused() {
    assertThat(sim("--seeds", "0")).isEqualTo(2);
  }
}
