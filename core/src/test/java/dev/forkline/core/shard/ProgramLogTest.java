package dev.forkline.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Fact;
import dev.forkline.core.state.Program;
import org.junit.jupiter.api.Test;

/** A store drops a program that has not been logged for a day, so a leader trusts only itself. */
class ProgramLogTest {
  private final Story story = new Story("steps: [{id: ok, approval: {message: Go on}}]");

  @Test
  void aLeaderLogsAProgramOnceAnHourWhileItIsUsed() {
    story.stage.planning = false;
    story.submit("first");
    story.submit("second");
    assertThat(timesLogged()).isOne();

    story.pass(Program.RELOG_MILLIS + 1);
    story.submit("third");
    assertThat(timesLogged()).isEqualTo(2);
  }

  @Test
  void aNewLeaderLogsItAgain() {
    story.submit("first");
    story.failOver();
    story.submit("second");

    assertThat(timesLogged()).isEqualTo(2);
  }

  private long timesLogged() {
    return story.batches.stream()
        .flatMap(batch -> batch.facts().stream())
        .filter(Fact.ProgramLogged.class::isInstance)
        .count();
  }
}
