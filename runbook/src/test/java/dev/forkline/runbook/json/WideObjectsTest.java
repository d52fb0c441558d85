package dev.forkline.runbook.json;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.testkit.SmallJvm;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each leader's thread may read a call's arguments at once, outside every room. */
@Tag("long")
class WideObjectsTest {
  private static final int THREADS = 16;
  private static final int MEMBERS = 380_000;

  @Test
  void manyThreadsDoNotFillASmallHeapWithThem() throws IOException {
    assertThat(SmallJvm.run(256, WideObjectsTest.class)).contains("All have been read.");
  }

  static void main() throws Exception {
    Json wide =
        Json.parse(
            IntStream.range(0, MEMBERS)
                .mapToObj(i -> "\"" + Integer.toString(i, 36) + "\":1")
                .collect(joining(",", "{", "}")));
    List<Callable<Integer>> readers =
        Stream.<Callable<Integer>>generate(() -> () -> wide.view().size()).limit(THREADS).toList();
    try (var threads = Executors.newFixedThreadPool(THREADS)) {
      for (var size : threads.invokeAll(readers)) {
        assertThat(size.get()).isEqualTo(MEMBERS);
      }
    }
    System.out.println("All have been read.");
  }
}
