package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageTest {
  @Test
  void leaderThatIsKnownToBeDeposedCoversNothing() {
    var seats = new LedShards(1);
    seats.seated(0, 3, SeatLog.UNCONTESTED);
    seats.tookOver(0);
    var tool = new ToolId("default", "logs");
    var quota = new Quota(1, 0, 0, 1000);
    var deposed =
        new Holder(
            "c0",
            seats.sender(),
            new ToolGate(tool, quota, seats, () -> {}).report(null, seats.sender(), 0),
            0);
    for (long knownTerm : List.of(3L, 8L)) {
      var coverage = new Coverage(1, _ -> knownTerm);
      coverage.heard(seats.sender());
      assertThat(coverage.isComplete(List.of(deposed))).isEqualTo(knownTerm == 3);
    }
  }
}
