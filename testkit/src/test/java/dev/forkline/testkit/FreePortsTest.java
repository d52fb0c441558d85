package dev.forkline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FreePortsTest {
  static void main() {
    IO.print(FreePorts.one());
  }

  @Test
  void aPortThatNobodyListensOnYetGoesToNoOtherTestInThisJvmOrAnother() throws IOException {
    int first = FreePorts.inARow(3);

    assertThat(FreePorts.one()).isGreaterThan(first + 2);
    assertThat(askAnotherJvm()).isNotIn(first, first + 1, first + 2);
  }

  @Test
  void aPortWithAListenerIsNotFree() throws IOException {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(FreePorts.isFree(listener.getLocalPort())).isFalse();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void lookingAtAPortLeavesItFreeThoughProcessesStartMeanwhile() throws Exception {
    int port = FreePorts.one();
    var starts =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 100; i++) {
                new ProcessBuilder("true").start().waitFor();
              }
              return true;
            });
    Thread.ofPlatform().start(starts);

    while (!starts.isDone()) {
      assertThat(FreePorts.isFree(port)).isTrue();
    }
    assertThat(starts.get()).isTrue();
  }

  private static int askAnotherJvm() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process other = new ProcessBuilder(java, "-cp", classes, FreePortsTest.class.getName()).start();
    return Integer.parseInt(new String(other.getInputStream().readAllBytes(), UTF_8));
  }
}
