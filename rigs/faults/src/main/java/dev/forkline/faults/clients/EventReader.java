package dev.forkline.faults.clients;

import dev.forkline.faults.record.Ask;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Exchange;
import dev.forkline.faults.record.Json;
import dev.forkline.faults.record.Recorder;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Flow;

/** Records the server-sent events of one connection. */
final class EventReader implements Flow.Subscriber<String> {
  private final String workflow;
  private final String node;
  private final Recorder recorder;
  private final long asked = Clock.now();
  private final Map<String, String> fields = new HashMap<>();
  private volatile int lastId;
  private volatile boolean sawEnd;

  EventReader(String workflow, String node, int lastId, Recorder recorder) {
    this.workflow = workflow;
    this.node = node;
    this.lastId = lastId;
    this.recorder = recorder;
  }

  int lastId() {
    return lastId;
  }

  boolean sawEnd() {
    return sawEnd;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(String line) {
    int colon = line.indexOf(':');
    if (colon > 0) {
      fields.put(line.substring(0, colon), line.substring(colon + 1).strip());
    } else if (line.isEmpty()) {
      dispatch(fields.getOrDefault("event", ""), Integer.parseInt(fields.getOrDefault("id", "0")));
      fields.clear();
    }
  }

  private void dispatch(String event, int id) {
    if (!event.equals("step") && !event.equals("end")) {
      return;
    }
    Ask ask = event.equals("end") ? Ask.END_EVENT : Ask.STEP_EVENT;
    var position = Json.object().put("previous", lastId).put("id", id);
    recorder.add(
        new Exchange(
            workflow,
            ask,
            node,
            position,
            asked,
            Clock.now(),
            200,
            false,
            Json.parse(fields.getOrDefault("data", ""))));
    lastId = Math.max(lastId, id);
    sawEnd = ask == Ask.END_EVENT;
  }

  @Override
  public void onError(Throwable broken) {
    // Streams break when nodes die. The watcher goes on at another node.
  }

  @Override
  public void onComplete() {}
}
