package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.tools.CallbackTools;
import dev.forkline.faults.workload.Callback;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs {@link Callback} all through a run, with two senders that race for each signal. */
public final class Callbacks {

  private final Api api;
  private final String home;
  private final CallbackTools tools;
  private final Recorder recorder;
  private final Queue<String> ended = new ConcurrentLinkedQueue<>();

  public Callbacks(Api api, String namespace, CallbackTools tools, Recorder recorder) {
    this.api = api;
    this.home = "/v1/namespaces/" + namespace + "-" + Callback.NAME;
    this.tools = tools;
    this.recorder = recorder;
  }

  public void run(String toolServer, Duration duration) {
    new SideLoad(api, home, recorder)
        .run(
            Callback.documents(toolServer),
            duration,
            number -> follow(Callback.NAME + "-" + number, number % 3 * 400L));
  }

  private void follow(String id, long delayMillis) {
    String path = home + "/workflows/" + id;
    JsonNode submission = Json.object().put("runbook", Callback.NAME);
    JsonNode small = Json.object().put("from", id);
    JsonNode large = Json.object().put("from", id.repeat(100));
    api.insist("PUT", path, submission);
    Clock.sleep(delayMillis);
    var rival =
        CompletableFuture.supplyAsync(() -> signal(path, large), Thread::startVirtualThread);
    int own = signal(path, small);
    int rivals = rival.join();
    JsonNode winner = own == 200 ? small : large;
    JsonNode state = api.runToEnd(path, submission);
    int repeat = signal(path, winner);
    recorder.probe(
        Rule.SIGNAL_COUNTS_ONCE,
        own + rivals == 200 + 409 && repeat == 200 && state.path("output").equals(winner),
        "signals got %d and %d, and a repeat %d: %s".formatted(own, rivals, repeat, state));
    int orders = tools.ordersOf(id).size();
    recorder.probe(
        Rule.ARRIVED_WRITE_SETTLES,
        orders == (state.at("/steps/0/status").asText().equals("completed") ? 1 : 0),
        orders + " orders arrived: " + state);
    ended.add(id);
  }

  private int signal(String workflow, JsonNode body) {
    return api.settle("POST", workflow + "/signals/done", body).status();
  }

  /** Once the cluster is idle. */
  public void checkNotices() {
    for (String id : ended) {
      var ends = tools.endsOf(id);
      recorder.probe(
          Rule.END_IS_TOLD_ONCE,
          ends.size() == 1 && ends.getFirst().contains("completed"),
          id + ": " + ends);
    }
  }
}
