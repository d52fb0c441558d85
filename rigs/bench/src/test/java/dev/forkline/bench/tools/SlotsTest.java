package dev.forkline.bench.tools;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.workload.WorkloadFiles;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotsTest {
  private static Slots server(String fields) {
    var servers = Slots.byTool(WorkloadFiles.load("small", Map.of("server", fields)), Map.of(), 1);
    assertThat(servers.get("logs")).isSameAs(servers.get("metrics"));
    return requireNonNull(servers.get("logs"));
  }

  private static Slots.Stay take(Slots server, long now, long length) {
    return requireNonNull(server.take(now, length));
  }

  @Test
  void aSharedProcessorSlowsTheCallsThatAreAlreadyOpen() {
    Slots server = server("{slots: 1, full: shares}");
    var first = take(server, 0, 100);
    var second = take(server, 50, 20);

    assertThat(second.end().applyAsLong(80)).isEqualTo(85);
    assertThat(second.end().applyAsLong(90)).isEqualTo(90);
    assertThat(first.end().applyAsLong(100)).isEqualTo(120);
  }

  @ParameterizedTest
  @ValueSource(strings = {"throttles", "fails", "drops"})
  void aServerWithNoQueueTakesNoCallWhileItIsFull(String full) {
    Slots server = server("{slots: 1, full: " + full + "}");
    take(server, 0, 100);

    assertThat(server.take(99, 100)).isNull();
    assertThat(take(server, 100, 100).started()).isEqualTo(100);
  }

  @Test
  void aServerThatHasShrunkQueuesWhatItUsedToStart() {
    Slots server = server("{slots: 2, shrinks: {at: 1, to: 1}}");
    take(server, 0, 100);
    assertThat(take(server, 0, 100).started()).isZero();

    take(server, 1_000_000, 100);
    assertThat(take(server, 1_000_000, 100).started()).isEqualTo(1_000_100);
  }
}
