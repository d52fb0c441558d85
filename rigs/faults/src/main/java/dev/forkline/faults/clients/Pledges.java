package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Pledge;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Takes ids and shared keys all through a run, and asks for each of them again at its end. */
public final class Pledges {
  private static final int MOST = 600;
  private static final long LEAST_GAP_MILLIS = 500;

  private final Api api;
  private final String workflows;
  private final Recorder recorder;
  private final AtomicInteger made = new AtomicInteger();

  public Pledges(Api api, String namespace, Recorder recorder) {
    this.api = api;
    this.workflows = "/v1/namespaces/" + namespace + "/workflows/";
    this.recorder = recorder;
  }

  public void make(Duration duration) {
    long end = Clock.now() + Clock.micros(duration);
    while (Clock.now() < end) {
      String id = idOf(made.get());
      JsonNode state = api.runToEnd(workflows + id, Pledge.submission(made.getAndIncrement()));
      recorder.probe(Rule.ALL_FINISH, state.has("output"), id);
      Clock.sleep(Math.max(LEAST_GAP_MILLIS, duration.toMillis() / MOST));
    }
  }

  public void claim() {
    for (int key = 0; key < made.get(); key++) {
      String id = idOf(key);
      // 410 is right too, if the history has had to go.
      int repeat = api.settle("PUT", workflows + id, Pledge.submission(key)).status();
      int conflict = api.settle("PUT", workflows + id, Pledge.submission(-1)).status();
      recorder.probe(
          Rule.ID_STAYS_TAKEN,
          (repeat == 200 || repeat == 410) && (conflict == 409 || conflict == 410),
          "%s got %d for a repeat, and %d for a conflict".formatted(id, repeat, conflict));
      JsonNode state = api.runToEnd(workflows + id + "-again", Pledge.submission(key));
      recorder.probe(
          Rule.SHARED_KEY_LASTS, state.path("output").equals(Pledge.reply(id)), state.toString());
    }
  }

  private static String idOf(int key) {
    return Pledge.NAME + "-" + key;
  }
}
