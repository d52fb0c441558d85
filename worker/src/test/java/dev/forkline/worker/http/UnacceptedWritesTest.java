package dev.forkline.worker.http;

import static dev.forkline.worker.http.UnacceptedWrites.STUCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class UnacceptedWritesTest {
  private static final Origin TOOL = Origin.of(URI.create("http://tool.example"), null);
  private static final Origin OTHER = Origin.of(URI.create("http://other.example"), null);

  private final UnacceptedWrites backlogs = new UnacceptedWrites();

  @Test
  void onlyAWriteIsStuckAndOnlyAtItsOwnTool() {
    backlogs.joined(OTHER, false, 0);
    long write = backlogs.joined(TOOL, true, 0);
    assertThat(backlogs.hasStuckWrite(TOOL, STUCK_MILLIS - 1)).isFalse();
    assertThat(backlogs.hasStuckWrite(TOOL, STUCK_MILLIS)).isTrue();
    assertThat(backlogs.hasStuckWrite(OTHER, STUCK_MILLIS)).isFalse();

    backlogs.left(TOOL, write, false);
    assertThat(backlogs.hasStuckWrite(TOOL, STUCK_MILLIS)).isFalse();
  }

  @Test
  void onlyAReplyOnALaterConnectionShowsThatAWriteIsMerelySlow() {
    long earlier = backlogs.joined(TOOL, false, 0);
    backlogs.joined(TOOL, true, 0);
    long broken = backlogs.joined(TOOL, false, 0);
    long later = backlogs.joined(TOOL, false, 0);

    backlogs.left(TOOL, earlier, true);
    backlogs.left(TOOL, broken, false);
    assertThat(backlogs.hasStuckWrite(TOOL, STUCK_MILLIS)).isTrue();
    backlogs.left(TOOL, later, true);
    assertThat(backlogs.hasStuckWrite(TOOL, STUCK_MILLIS)).isFalse();
  }
}
