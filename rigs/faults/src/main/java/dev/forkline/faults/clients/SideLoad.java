package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;

/** Starts the workflows of one small runbook all through a run, in a namespace of its own. */
record SideLoad(Api api, String home, Recorder recorder) {
  private static final int NEEDED_FORMAT = 6;
  private static final int MOST = 2_000;
  private static final long LEAST_GAP_MILLIS = 300;

  /** During an upgrade it begins late, since its documents must wait. */
  void run(JsonNode documents, Duration duration, IntConsumer follow) {
    long end = Clock.now() + Clock.micros(duration);
    api.insist("PUT", home, Json.object());
    while (Clock.now() < end + Clock.micros(Duration.ofMinutes(3))
        && api.get(api.anyNode(), "/v1/cluster").json().path("format").asInt() < NEEDED_FORMAT) {
      Clock.sleep(LEAST_GAP_MILLIS);
    }
    api.insist("POST", home + "/apply", documents);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0; Clock.now() < end || count < 2; count++) {
        int number = count;
        threads.execute(() -> recorder.expectAnswers(() -> follow.accept(number)));
        Clock.sleep(Math.max(LEAST_GAP_MILLIS, duration.toMillis() / MOST));
      }
    }
  }
}
