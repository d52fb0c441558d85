package dev.forkline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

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

  private static int askAnotherJvm() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process other = new ProcessBuilder(java, "-cp", classes, FreePortsTest.class.getName()).start();
    return Integer.parseInt(new String(other.getInputStream().readAllBytes(), UTF_8));
  }
}
